# T414: an empty log that is named like a rotation of another log loses its own rotation
- Class: L
- State: fixed
- Found by: a tester of the latest input fixes, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/rotations.rs`: `rotations_between_two_polls_lose_no_file`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `empty_numbered_log` failed for the tester and passes now
- Cost: none known

A matched file that was a prefix of an open log, and named like its rotation, stayed unopened, since `copytruncate` may be writing it. An empty `access_100234.log` beside
`access.log` is such a file. It had no checkpoint, so nothing searched for its rotations.

Release 0.2.1 searched the rotations of these files at each poll. They are now opened like any log: see [T440](T440-unopened-empty-log.md).
