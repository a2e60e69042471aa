# T98: a line that is sent again after the upgrade counts twice if 0.2 reads another time in it
- Class: W
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/time.rs`: `lines_from_before_an_upgrade_keep_the_time_that_release_0_1_read`; `crates/hmesh-node/src/upgrade_time.rs`: `only_a_directory_of_release_0_1_gets_the_hour_after_its_last_write`; expected to fail: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `a_fortigate_line_from_before_an_upgrade_has_one_time_on_a_new_disk`
- Rerun: `upgrade_resent_time` failed for the tester and passes now
- Cost: a new file, `upgrade-time`
- Remaining: a node with a new disk lacks that file, so it dates such a line as 0.2 does. If an upgraded node gets the same line, it counts twice
- Upgrade: FortiGate's CEF lines and BIND's lines keep the dating of 0.1 for events up to 65 minutes after the node was stopped

The releases' events are paired within one second. Release 0.2 dates FortiGate's CEF lines by `eventtime` and not by the syslog header,
and BIND's later lines of a lookup by its first line. So a line that was sent again got another time, and counted twice.

The first start on a directory of 0.1 now records when that release last wrote it, rounded up to an hour so that a site's nodes agree.
The parser dates earlier lines as 0.1 did. A comparison of both releases' `hmesh parse` on the public corpus showed one other line with
another time, which has two headers with different years. It was left as it is.

No dating is right on a node with a new disk that has reached no peer, and such a node must acknowledge. Take a line whose header and `eventtime` are over a second apart, and that another node has already logged.
In one execution that node ran 0.1, and signed the header's time. In the other it always ran 0.2, and signed `eventtime`. The new node gets the same input in both, and its entry has one time, so it counts the line twice in one of them.

This does not cover a node that first learns `upgrade-time` from its peers, or an entry with both times. Each needs a new message or format, and neither was tried.
