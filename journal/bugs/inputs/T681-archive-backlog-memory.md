# T681: catching up on compressed rotations takes 1.4 MiB for each
- Class: H
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/archives.rs`: `damaged_archives_keep_no_descriptor_and_are_reported_once`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `archive_backlog_memory` peaked at 1,386 MiB for the tester, and at 46 MiB now
- Cost: none known

Every archive was read at once, a block at a time, and kept its decoder and its block. An input now reads eight at a time, and a decoder is created by the first read.

An archive that resumes at a checkpoint keeps its decoder while it waits. There is usually one of those for each log.
