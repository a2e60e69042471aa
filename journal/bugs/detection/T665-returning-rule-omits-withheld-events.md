# T665: a rule that returns is not evaluated on the floods of its absence
- Class: L
- State: fixed
- Found by: a tester of 0.2.2, a model
- Test: `crates/hmesh-proto/src/tests/withheld.rs`: `a_rule_that_returns_gets_the_withheld_events_of_its_absence`
- Rerun: `returning_rule_omits_withheld` failed for the tester and passes now
- Cost: at a rollback, an origin reads the withheld logs of up to three more days

An origin thinned only those withheld logs again that were closed within one horizon of the publication. A rule that returns within three days is evaluated from its removal on, and lacked the earlier floods.

For such a rule, the origin now goes back to one horizon before the removal.
