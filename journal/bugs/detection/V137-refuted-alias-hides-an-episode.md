# V137: a refuted witness by host hides a true episode while the site with the originals is unreachable
- Class: W
- State: partly fixed
- Found by: an independent test on real processes, after the fix of [V8](V8-alias-in-another-site.md)
- Test: `crates/hmesh-proto/src/tests/aliases.rs`: `a_refuted_witness_hides_no_later_host_while_the_originals_are_unreachable`, and the expected failure `a_refuted_witness_hides_no_new_events_of_its_hosts_while_the_originals_are_unreachable`. No test skips more than one witness
- Cost: only after a witness by host is refuted. Each search of that episode then reads its facts again, up to six times, and each further host name takes one request for copies. A candidate stores up to 8 hashes of refuted witnesses instead of 2
- Remaining: the alert can still wait for the originals' site if the new events name only hosts of a refuted witness (a second host behind the same relay name, or further events of the same host), or if the episode has over six refuted witnesses by host
- Workaround: none. The ring raises the alert when that site is reachable again

One port had six logins of a host. Another got copies, half of them under a relay's name, and rightly raised no alert. After the first port was cut off or killed, a real second host logged five logins at the other. None of 18 such episodes alerted until the fault ended.

The search that follows a refutation removes only the test by node. So it found the same witness by host again and deferred the candidate. The ring normally decides such an episode from both sites' facts, but it masks an unreachable site, whose indexed copies still refuted the witness.

A search that meets a refuted witness by host now starts again with that witness's hosts as one host. It finds the earliest witness with a further host, whose copies are requested as usual. [Aliases and marks](../../design/aliases-and-marks.md#after-a-refutation) has the options.
