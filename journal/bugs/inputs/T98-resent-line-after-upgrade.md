# T98: a line that is sent again after the upgrade counts twice if 0.2 reads another time in it
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/time.rs`: `a_fortigate_line_and_a_bind_lookup_have_one_time_on_every_node`; `crates/hmesh-correlate/tests/correlate/former_identities.rs`: `a_line_that_release_0_1_dated_differently_counts_once`
- Cost: about 40 bytes and one more indexed fact for each such line whose two times are in different seconds

Every node now dates a line from the line alone, so two nodes of 0.3 cannot disagree. The entry also has a [mark](../../design/marks.md) with the time that 0.1 read, and is paired with one event of 0.1
in that second with the same rule and value. That release has other fingerprints, so that event may be another line: as within one second, the lower count is taken. A copy that 0.3.1 or an earlier release logged has no mark.

## Before 0.3

The releases' events are paired within one second. Release 0.2 dates FortiGate's CEF lines by `eventtime` and not by the syslog header,
and BIND's later lines of a lookup by its first line. So a line that was sent again got another time, and counted twice.

The first start on a directory of 0.1 now records when that release last wrote it, rounded up to an hour so that a site's nodes agree.
The parser dates earlier lines as 0.1 did. A comparison of both releases' `hmesh parse` on the public corpus showed one other line with
another time, which has two headers with different years. It was left as it is.

No dating is right on a node with a new disk that has reached no peer, and such a node must acknowledge. Take a line whose header and `eventtime` are over a second apart, and that another node has already logged.
In one execution that node ran 0.1, and signed the header's time. In the other it always ran 0.2, and signed `eventtime`. The new node gets the same input in both, and its entry has one time, so it counts the line twice in one of them.

This does not cover a node that first learns `upgrade-time` from its peers, or an entry with both times. Each needs a new message or format, and neither was tried.
