# T530: after a rule change, live alerts from sources with slow clocks go to no output
- Class: L
- State: fixed
- Found by: a developer's reading, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `an_episode_after_a_change_is_not_retroactive_although_its_sources_clocks_are_slow`
- Rerun: reproduced in the protocol's tests only
- Cost: none known
- Upgrade: an alert that late events complete after a rule change is no longer `retroactive`, so it reopens its incident and goes to the outputs

An alert was `retroactive` if its event time preceded the change. So for as long as a source's clock was slow, or its shipper late, a new attack reopened nothing.
An alert with an entry that was acknowledged under the changed rule is now live ([T430](T430-slow-peers-outvote-the-console.md)).
