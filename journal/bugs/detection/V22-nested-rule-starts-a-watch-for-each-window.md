# V22: one address under a nested rule starts 10,000 watches
- Class: P
- State: fixed
- Found by: an independent test of the ring, by a model
- Test: `crates/hmesh-proto/src/tests/watches.rs`: `the_windows_of_a_nested_rule_share_watches_and_each_gets_its_alert`
- Cost: such a watch loads up to two horizons of facts, and a vessel previews them even if it has decided one of its episodes

Under "10 failures in a day, then a success within a minute", a week's log of one address put 48 million facts on the feeds, and delayed that rule's alerts by over 30 s.

The owner started a watch for each outer window, and each loaded the whole horizon of a day.

If a horizon has four windows or more, that many consecutive windows now share one watch, which ends when all of its candidates are decided.
