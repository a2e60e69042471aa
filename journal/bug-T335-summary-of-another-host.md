# T335: a repeat summary is matched with another host's events
- Class: W
- State: partly fixed
- Found by: a tester of the input and counting fixes, a model
- Test: `crates/hmesh-correlate/tests/correlate/repeats.rs`: `a_repeat_summary_with_an_ambiguous_host_needs_a_copy_of_its_first_line`, `a_later_repeat_summary_with_an_ambiguous_host_needs_that_copy_too`, `a_repeat_summary_takes_no_events_of_another_host_of_its_node`, `a_repeat_summary_matches_the_full_copies_of_its_host_in_any_spelling`; `tests/system/node/identity.rs`: `a_repeat_summary_takes_no_events_of_a_host_in_another_domain`; expected to fail: `repeats.rs`: `a_repeat_summary_takes_no_events_of_another_host_whose_first_line_shares_its_second`
- Rerun: `summary_of_other_host` failed for the tester and passes now
- Cost: if the host name is missing or has a domain, and the node with the full copies lacks the first line, the repeats count twice, as in 0.2.0. So they do if two paths to one node give one host two domains. A node has a table of 512 KiB, and hashes the host name of each matched message that has a domain
- Remaining: two hosts with one first label, or none, that log an equal message in one interval still lose up to the summary's count. On one node, that needs a name without a domain, or a restart or an eviction from the table since the other host's lines. On two nodes, it needs their first lines to share a second, or the summary to arrive apart from its first line. Release 0.2.0 counted them in full

The fix of [T88](bug-T88-repeat-summary-beside-full-copy.md) compared hosts as the evidence has them: by first label, or not at all. So the summary of `ftp.ot.example` was logged as copies of
the events of `ftp.dmz.example`.

A path with full copies also carries the summary's first line. If the host is ambiguous, only the events of a node that has that line now count as copies.
In 0.2.1 that held only for the first summary after the line. It now holds for those that follow it too.

A node also caches the whole host names of the messages that it has matched, in 65,536 slots. An event that it knows to be from another domain is no copy.
That only excludes candidates, so each repeat is still a copy of a stored event or an entry that 0.2.0 would log.

No fix exists for the rest without inflation. Take any lines with which a summary takes the events of another host. The same bytes reach the same nodes
if one host logs on two paths, of which one reduces repeats, and a relay omits the host name, shortens it, or writes the name from its own DNS.
The first execution needs both counted, and the second once.
T88's fix stays, since its false alert needs only one host.
