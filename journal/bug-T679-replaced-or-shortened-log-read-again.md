# T679: a log is read again after a replacement, the loss of its end, or a change of `path`
- Class: W
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `a_log_that_is_replaced_with_a_longer_copy_is_not_read_again`; expected failure: `a_log_that_has_lost_its_last_line_is_not_read_again`
- Rerun: `replaced_log_reread`: the case `replaced_while_running` passes now. `unsynced_tail_lost` and `wider_path` still fail
- Cost: a file that replaces an open log is compared with it, up to the first block that differs
- Remaining: a log is read again if it has lost its end, as in a power loss, or if its input's `path` changes. Its lines without a zone then count twice if the zone has changed

Reading a log again matters only for lines without a zone, after a change of zone. The fix of [T677](bug-T677-cut-line-of-replaced-file.md) covers a replacement with a copy.

The other two triggers were not attempted. A shortened log needs earlier signatures in the offsets file. A new `path` needs the offsets of another pattern, which may belong to an input that still runs.
