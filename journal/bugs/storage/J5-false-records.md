# J5: one compromised shore node records a false delivery or a false settlement
- Class: S
- State: fixed
- Found by: a reading of the journal, by a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `a_shore_node_cannot_record_a_delivery_without_a_receipt`; `crates/hmesh-proto/src/tests/handoffs.rs`: `a_false_settlement_of_one_shore_node_hides_no_late_episode`
- Rerun: it has no check
- Cost: as T15. A new ring owner loads the summaries of the whole retention period

A false delivery is fixed: every node checks the console's signature on a receipt before it lets a verdict expire (T15). A false settlement
deletes nothing either, because 0.2 no longer expires settled evidence early.

**The fix** was to [delete settlement](../../design/ring-switch.md). Such entries are now ignored. Before that, a false settlement kept owners from loading old evidence. Two designs were worked out, and neither was built. Owners' signatures in
each settlement would take one certificate and signature for each of several hundred delegates, every five minutes, on every vessel's
downlink. Requiring two writers from different sites, each with confirmations from two sites, doubles the rounds, voids all of 0.1's
settlements at the upgrade, and cannot protect a fleet with one port. Under both, the same node could still withhold that evidence as a feed
server (J6).

A third design was tried: a holder that has caught up takes every entry that arrives for unsettled, whatever the settlement logs say. The test then passes. It was
dropped, because by reading the next settlement entry undoes it, and the same node can write one at once. Nor can a holder tell new entries from settled ones that a peer relays
while that peer catches up, so every owner might load the whole retention period.

A fourth was tried: a synchronized holder applies a settlement only to the entries that it holds when that arrives. The test passed, also when the node repeated its settlement right after the evidence.
But with a restart between the settlement and the evidence, the episode was hidden again. The ledger is rebuilt from the logs, which do not say what was held at the time, and a new holder never knew it. By reading, the
compromised node can cause such a reload with an inventory. The change would have removed one test's failure and left the bug, so it was dropped.
