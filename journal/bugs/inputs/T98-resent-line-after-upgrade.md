# T98: a line that is sent again after the upgrade counts twice if 0.2 reads another time in it
- Class: W
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/time.rs`: `a_fortigate_line_and_a_bind_lookup_have_one_time_on_every_node`
- Cost: the workaround of 0.2.1 is deleted, with its file `upgrade-time`
- Remaining: a FortiGate CEF line or a later line of a BIND lookup that release 0.1 acknowledged counts twice if it is sent again to 0.3 within the retention period, and its two times are in different seconds
- Upgrade: when upgrading from 0.1, or within 21 days of that upgrade, let shippers empty their queues first

Every node now dates a line from the line alone, so two nodes of 0.3 cannot disagree. That gives up the agreement with 0.1, which only a node with its old disk had. No dating agrees with both:
another node may have logged the line under 0.1, or under 0.2. A file input resumes at its old offsets, and so sends nothing again.

## Before 0.3

The releases' events are paired within one second. Release 0.2 dates FortiGate's CEF lines by `eventtime` and not by the syslog header,
and BIND's later lines of a lookup by its first line. So a line that was sent again got another time, and counted twice.

The first start on a directory of 0.1 now records when that release last wrote it, rounded up to an hour so that a site's nodes agree.
The parser dates earlier lines as 0.1 did. A comparison of both releases' `hmesh parse` on the public corpus showed one other line with
another time, which has two headers with different years. It was left as it is.

No dating is right on a node with a new disk that has reached no peer, and such a node must acknowledge. Take a line whose header and `eventtime` are over a second apart, and that another node has already logged.
In one execution that node ran 0.1, and signed the header's time. In the other it always ran 0.2, and signed `eventtime`. The new node gets the same input in both, and its entry has one time, so it counts the line twice in one of them.

This does not cover a node that first learns `upgrade-time` from its peers, or an entry with both times. Each needs a new message or format, and neither was tried.
