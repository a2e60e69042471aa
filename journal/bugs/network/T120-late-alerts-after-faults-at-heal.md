# T120: late alerts miss the promise check's deadline when a vessel's uplink fails during its backlog
- Class: P
- State: fixed
- Found by: the promise check
- Test: `crates/hmesh-sim/tests/simulation/heal.rs`: `a_gateway_that_resumes_does_not_repeat_the_upload_of_its_successor`; `crates/hmesh-bench/src/load/tests.rs`: `the_deadline_of_a_late_alert_includes_the_backlog_of_its_vessel`
- Rerun: `hmesh bench promises --topology 200 --duration-s 600 --seed 1799503255808` was not run on this build. Side by side on a saturated machine, ed030bc had 108 late alerts over 30 s (the last at 52.5 s) and 0.2.0 had 107 (58.3 s), so the 84 s were no regression
- Cost: none known

The check's cut lasts 300 s, and it injects a fault every 12 s. In the logs, the uplink's failures follow those faults. No timer of 30 s is involved: the delays are spread
evenly up to it.

The simulator showed one defect. A gateway that paused for up to 17 s kept its connection, and resumed with the backlog that it had. It sent again all that its successor had
uploaded meanwhile. With a backlog of about 20 s, the last alert took 51.6 s. A mirror that receives duplicates now tells the gateway what to omit, with a message that 0.2.0 knows,
and it takes 37.8 s. For a pause of 12 s this gained nothing (40.5 and 43.4 s), because the repeated entries were already in flight.

In 24 simulated heals with one to four faults of gateways, mirrors and owners, the last alert then took 27 to 40 s. That is within P6, which adds the backlog's time.

The check now adds that time too, for episodes with a source on a cut-off vessel: 32 bytes for each matching event of the cut and 3 kB for each episode, at the link's rate. Each change of gateway or mirror still repeats
what was in flight. The check was not run on real processes again.
