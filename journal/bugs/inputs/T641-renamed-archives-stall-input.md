# T641: renaming and compressing 1,000 logs of one directory stalls the file input
- Class: P
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/archives.rs`: `an_archive_of_known_lines_is_decompressed_once`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `many_renamed_archives` failed for the tester, with a delay of 20.7 s, and passes now. `renamed_archive` still passes
- Cost: none known

The fix of [T631](T631-renamed-archive-is-read-again.md) compared each such archive with up to 65 checkpoints of every log in its directory. For a log with an unrelated name it now
takes only the last one. The work is still quadratic in the number of logs. No release had this bug.
