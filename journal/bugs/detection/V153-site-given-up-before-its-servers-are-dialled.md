# V153: a delegate gives a silent shore site up before it has dialled the site's servers
- Class: W
- State: fixed
- Found by: the simulator, seed 39 of the scenario `copies`, after aa58b0b7 had changed its timings
- Test: `crates/hmesh-sim/tests/simulation/false_alerts.rs`: `a_holder_pings_its_unreachable_members_after_a_heal`
- Cost: until a delegate's first dials to a silent site are overdue, its requests for copies probe that site, for at most the usual 2 s

A cut split a port at 51,974 ms. Node 9's only link to the port led beyond the cut, and failed only at 54,205 ms. At 54,485 ms, node 9 left the port out of a request for copies without a probe.
It reached the port's node 13, which had every event, at 54,690 ms, after the false alert.

`have_dials_failed` inferred failed dials from 2.4 s of silence. That presumes that a link fails after 0.9 s, which holds only for an active one. The servers are dialled only after that failure, one at a time.

A delegate now skips [the probe](../../design/awaiting-copies.md#round-trips-instead-of-deadlines) only if each server that it dials has a dial that failed during the silence, or one that is unanswered and no longer recent (350 ms), or if the site has been suspected for 6 s.
No timeout has changed. Other nodes than delegates still go by silence alone, and a route that takes over 2 s to find is [N160](N160-new-route-found-after-the-probe-timeout.md).
