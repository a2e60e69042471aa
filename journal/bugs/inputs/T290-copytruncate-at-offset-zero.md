# T290: a `copytruncate` while the node is behind loses a rotation, if the file was empty before
- Class: L
- State: fixed
- Found by: the formats tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/copies.rs`: `lines_that_pass_through_an_empty_file_between_two_polls_are_read_from_its_rotation`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `copytruncate_at_offset_zero` and its `full_disk` variant failed for the tester and pass now
- Cost: one listing of the directory when an empty file gets its first line

A truncation shows as a change of the bytes before the offset, and offset 0 has none. If the file had new lines again, nobody looked for the copy.

When a file at offset 0 has changed, the next scan now reads every rotation since its previous modification time. That checkpoint is saved
until then.
