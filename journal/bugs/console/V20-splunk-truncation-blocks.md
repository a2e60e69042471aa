# V20: a Splunk output blocks the console's thread for up to 32 s
- Class: H
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-output/src/webhook_tests.rs`: `a_splunk_event_keeps_as_many_of_a_great_many_evidence_items_as_fit`
- Cost: none

To fit Splunk's 5,000 bytes, the output removed one item of `evidence` at a time, and serialized the whole event after each. It now measures the rest of the event once, and then only the items that fit.
