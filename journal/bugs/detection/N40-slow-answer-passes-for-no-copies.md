# N40: a slow answer passes for "no copies"
- Class: W
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/withheld_copies.rs`: `a_vessel_waits_for_copies_that_are_delayed_on_a_working_uplink`, `an_owner_that_knows_of_the_originals_requires_the_answer_of_their_site`
- Rerun: none; it has no check
- Cost: on a congested uplink, an alert by node waits for its answer
- Remaining: S8, if the uplink fails while requests are open

A port node had all events of 60 keys, and two nodes of a vessel then got half of the copies each. The answers to the [requests for copies](../../design/asking-for-copies.md) queued on the uplink, and a request to the key's owner
that timed out counted as answered. Without any fault, 14 keys alerted in one run, and all 60 in another on a loaded machine.

The timeout existed so that a vessel whose uplink has just failed still alerts within 5 s. It did not tell a failed link from a slow one.

| option | result |
| --- | --- |
| Require the answer, and repeat the request | not built: each repeat adds to the queue and discards the late answer, and a failed uplink delays alerts until it is noticed |
| Wait while the link works | chosen: 0 of 60 and 0 of 300 keys alert |

A link works if, since the request, it has delivered messages for longer than it has then been silent. A hop that extends its deadline tells its requester. A witness of two hosts is never delayed by this.
An owner whose index shows a node with every event now also requires the answer of that node's site.
