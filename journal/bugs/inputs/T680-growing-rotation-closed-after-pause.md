# T680: a renamed log that still grows is closed after a pause of 5 minutes
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/rotations.rs`: `a_renamed_file_is_read_until_its_writer_reopens`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `growing_rotation_closed` failed for the tester and passes now
- Cost: none known

The file was judged idle before its growth was noticed. Its length is now checked first.
