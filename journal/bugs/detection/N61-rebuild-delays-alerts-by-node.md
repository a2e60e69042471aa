# N61: alerts by node wait for the end of an index's rebuild
- Class: P
- State: fixed
- Found by: reading the code
- Test: `crates/hmesh-proto/src/tests/rule_changes/derivation.rs`: `a_site_without_indexes_detects_while_it_rebuilds_them_newest_first`
- Cost: none

A holder's answer to a [request for copies](../../design/awaiting-copies.md) was partial until its whole index was [rebuilt](../../design/postings.md#the-rebuild), even if the witness's events were all new.
A rebuild derives about 100,000 entries a second. At that rate a port with 1.5 billion entries needs about four hours; no rebuild of that size was run.

The answer is now complete, and the decider's gap ends, once the rebuild has reached the start of the evidence that the episode can use.
