# T594: rotating 1,000 logs that are named by address stalls the file input
- Class: H
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/copies.rs`: `logs_with_one_header_or_one_first_line_do_not_share_their_zones`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `address_named_logs:address-1000` took 70 s for the tester, and takes 0.5 s now
- Cost: none known

`10.1.2.3.log` is named like a rotation of `10.log`. Since the fix of [T440](T440-unopened-empty-log.md), each new file was therefore compared with
65 checkpoints of every other device's log. No release had this.

Checkpoints beyond the length of an uncompressed file cannot match, and are now skipped before they are copied. Each new file's name is still compared with every open file's.
