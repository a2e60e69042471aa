# K9: events sent again after a publication count twice
- Class: W
- State: fixed
- Found by: earlier testers of 0.1, models
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `events_sent_again_after_an_overlapping_detection_rule_count_once`
- Rerun: `replay_after_publish` already passed on 0.2
- Cost: none known

In 0.1 the second copy of an event differed from the first once another rule matched it. Release 0.2 had fixed it: an observation's
fingerprint does not depend on the rules.
