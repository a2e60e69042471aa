# T593: a log that is created and compressed while the node is down or paused is lost
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/archives.rs`: `a_log_that_is_created_and_compressed_between_two_polls_is_read_once`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `dated_log_compressed:kill` and `:pause` failed for the tester and pass now
- Cost: none known
- Upgrade: a compressed file that is written after the node's first start is read if `path` matches its name without the suffix, as its uncompressed copy would be

With `path = "app-*.log"`, the scan took `app-20270102.log.gz` only for a rotation of `app.log`, which the pattern does not match. With a wider pattern and a
symbolic link `app.log`, that log was not missing, so its rotations were not searched either.

The name without the compression suffix is now a missing log itself, unless it is a rotation of a log that the pattern matches and that is no link.
