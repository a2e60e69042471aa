# T666: a new rule raises false alerts before the origin has thinned its withheld events again
- Class: W
- State: partly fixed
- Found by: a tester of 0.2.2, a model
- Test: `crates/hmesh-proto/src/tests/thinning_passes.rs`: `a_new_rule_waits_for_the_withheld_original_of_a_copy`, `the_wait_for_a_pass_ends`, `events_after_the_publication_do_not_wait_for_a_pass`; expected to fail: `a_new_rule_waits_for_a_long_pass`
- Rerun: `new_rule_before_withheld` fails on 0.2.2 and passes now. It watched for 25 s, which is shorter than the new wait, so a copy that watches for 60 s was run
- Cost: in the first 30 s of a new rule, an alert waits if its evidence names one host, begins before the pack's arrival, and is of one site with a recent flood. A real episode that used to be decided ahead of a long pass can now be hidden by that pass, as it always was by a short one (T667)
- Remaining: the false alert, if the origin reaches the events over 30 s after the decider got the pack, as with a very long flood or an origin that is down. Also if the decider restarts in that time or runs 0.2.2, or if the collectors are in two sites

A node withheld events under a rule by address, and a second collector had copies of some. A new rule by user has no flood entry of that node until its pass over
the withheld logs reaches those events. Meanwhile the copies passed for a second source.

A node now records when it starts to derive a rule. For 30 s, the limit of its other waits for copies, it decides no witness that such a pass could refute (`must_await_thinning`).
An earliest witness of two hosts, without a host, or wholly after the publication does not wait. The ring leaves such a witness to its site, or for a vessel already waits 30 s after old evidence has arrived.

A pass has no bound, and a longer wait would delay real alerts after every new rule, so no timeout fixes the rest. The decider cannot infer the end of a pass from the flood log, which does not
advance while the pass reads events that the new rule does not need either. A wait on the origin alone is useless, because the next decider follows after 300 ms. The full fix is a new
message, in which each origin reports the pack that it has finished and its flood log's end at that time, and which reaches the ring too. It needs a rule for origins that are down or run
0.2.2, and was not built.
