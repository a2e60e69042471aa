# T67: `HmeshNoEvents` never fires for a node that has had no event
- Class: W
- State: fixed
- Found by: the console tester, a model
- Test: `crates/hmesh-ingest/src/pipeline/statistics.rs`: `accepted_events_are_exported_before_the_first_one`
- Rerun: `no_events_rule` failed before. It passes now
- Cost: none known

An input's counters appeared with its first batch, so the rule had no series to evaluate. Those of the HTTP input, which every node has, now start at 0.
The row's other half, the long poll, has its own file.
