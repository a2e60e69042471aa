# U3: the limit on a storm's open proof requests had run only in the simulator
- Class: P
- State: fixed
- Found by: a model that read the note of the refused work
- Test: `tests/system/storm.rs`: `a_storm_of_alerts_ashore_delays_no_alert_of_another_rule`
- Rerun: `alert_storm` passes on 0.2, on real processes
- Cost: none known

This was a gap in testing, and no defect is known. The test raises 100,000 alerts on real processes, and runs in CI.
[Production at scale](../../measurements/production-at-scale.md) records that ten copies of it passed with the limit, and five failed without. The limit has
not run in a fleet of 1,000 nodes or more.
