# Lead: `retroactive` changes after a console's refill
- Class: W
- State: fixed
- Found by: a tester, a model, in 2 of 32 alerts of a vessel that had been cut off during rule changes
- Test: `crates/hmesh-alerts/src/tests/outputs.rs`: `an_episode_with_a_live_and_a_retroactive_verdict_is_live_in_either_order`
- Rerun: reproduced in the store's tests only. The tester's run was not repeated, so that this was its cause is inferred
- Cost: a listed alert can change from retroactive to live, with the score and the evidence of the live verdict

An episode can have two valid verdicts. A cut-off vessel signs a live one under its former pack, and after the heal the ring signs a retroactive one under the new pack. The console kept the first that it got, and a refill changes the order.
If the retroactive one came first, a real attack also reopened nothing and could reach no output.

A verified live verdict now replaces a retroactive one, as a verified one replaces an unverified one. The flag is then a function of the set of verdicts. An output gets the alert once.
