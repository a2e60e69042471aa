# T335: a repeat summary is matched with another host's events
- Class: W
- State: limit
- Found by: a tester of the input and counting fixes, a model
- Test: `crates/hmesh-correlate/tests/correlate/repeats.rs`: `a_summary_that_may_be_a_copy_of_another_hosts_lines_gets_the_lower_count_unless_declared`
- Cost: a node has a table of 512 KiB of host names
- Remaining: with the default, two hosts with one first label, or none, that log an equal message in one interval can lose up to the summary's count. `repeat_summaries = "count"` counts them in full

The two histories: two hosts each logged the message, or one host logged it on two paths whose relays wrote different domains. The default takes the lower count, and an input can now declare `count`.
No report names such an input, since the node cannot tell it from one whose matching was right.

## Before 0.3

The fix of [T88](T88-repeat-summary-beside-full-copy.md) compared hosts as the evidence has them: by first label, or not at all. So the summary of `ftp.ot.example` was logged as copies of
the events of `ftp.dmz.example`.

A path with full copies also carries the summary's first line. If the host is ambiguous, only the events of a node that has that line now count as copies.
In 0.2.1 that held only for the first summary after the line. It now holds for those that follow it too.

A node also caches the whole host names of the messages that it has matched, in 65,536 slots. An event that it knows to be from another domain is no copy.
That only excludes candidates, so each repeat is still a copy of a stored event or an entry that 0.2.0 would log.

No fix exists for the rest without inflation. Take any lines with which a summary takes the events of another host. The same bytes reach the same nodes
if one host logs on two paths, of which one reduces repeats, and a relay omits the host name, shortens it, or writes the name from its own DNS.
The first execution needs both counted, and the second once.
T88's fix stays, since its false alert needs only one host.
