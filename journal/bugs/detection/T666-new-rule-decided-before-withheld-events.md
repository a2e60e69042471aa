# T666: a new rule raises false alerts before the origin has thinned its withheld events again
- Class: W
- State: fixed
- Found by: a tester of 0.2.2, a model
- Test: `crates/hmesh-proto/src/tests/thinning_passes.rs`: `a_new_rule_waits_for_a_long_pass`, `a_new_rule_waits_for_the_withheld_original_of_a_copy`
- Rerun: none
- Cost: for a witness by node with events from before its rule, and for 10 minutes after a pack brings the rule, up to 16 nodes with a flood log are asked in every site
- Remaining: if a site has more than 16 such nodes, those of the witness come first. A node outside both groups can have withheld every event unnoticed until its pass publishes one

The decider [asks the flooded node](../../design/asking-for-copies.md), which searches its withheld logs by time and does not depend on its pass. The 30 s wait is gone.

## Up to release 0.2.3

A node withheld events under a rule by address, and a second collector had copies of some. A new rule by user has no flood entry of that node until its pass over
the withheld logs reaches those events. Meanwhile the copies passed for a second source.

A node now records when it starts to derive a rule. For 30 s, the limit of its other waits for copies, it decides no witness that such a pass could refute (`must_await_thinning`).
An earliest witness of two hosts, without a host, or wholly after the publication does not wait. The ring leaves such a witness to its site, or for a vessel already waits 30 s after old evidence has arrived.

A pass has no bound, and a longer wait would delay real alerts after every new rule, so no timeout fixes the rest. The decider cannot infer the end of a pass from the flood log, which does not
advance while the pass reads events that the new rule does not need either. A wait on the origin alone is useless, because the next decider follows after 300 ms. The full fix is a new
message, in which each origin reports the pack that it has finished and its flood log's end at that time, and which reaches the ring too. It needs a rule for origins that are down or run
0.2.2, and was not built.
