# N81: a vessel whose lag is not reported can hide a copy from the ring
- Class: W
- State: partly fixed
- Found by: reading the code. Seed 37 of the simulator's scenario `copies` then showed it for a port
- Test: `crates/hmesh-proto/src/tests/backlog_wait.rs`: `a_shore_site_that_reports_no_lag_is_asked`, and the expected failure `a_vessel_that_reports_no_lag_is_asked`
- Cost: each witness by node costs a request to each shore site, and there a round of pings at most once a second
- Remaining: a vessel is asked only if it is flooded or reports a lag. That takes up to 6 s, and a relay on board that silently drops entries can prevent it. Its mirror answers meanwhile
- Workaround: none. The console marks the alert `single_source`

An owner used to ask a site without any of the witness's events only if it reported a lag. A late link, an announced backlog and a missing parent are noticed within 3 s, and under saturation the report is late too. Entries that a relay acknowledges and drops
are noticed only when a node below it exchanges a probe with their origin, or by the tree's repair.

Owners now ask every shore site. If one shows no lag, its partial answer suffices, so that a site with full disks does not stop the fleet's alerts.
Asking every vessel would put each witness by node of the whole fleet on each satellite link, also on metered ones. A confirmation of log ends that all witnesses of one second share would be cheaper, and is not built.
