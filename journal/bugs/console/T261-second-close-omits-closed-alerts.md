# T261: a refill reopens an incident whose second close omitted the closed alerts
- Class: W
- State: fixed
- Found by: the list of leads, after T184
- Test: `crates/hmesh-alerts/src/tests/triage.rs`: `a_second_close_covers_an_alert_that_outlives_the_anchor_of_the_first`
- Rerun: reproduced in the store's tests only
- Cost: each close stores the id of every alert of the incident, 35 bytes each before compression
- Upgrade: a close that 0.2.0 recorded keeps its omissions

A close applies through one alert, the latest. Verdicts expire by chunk, so an older alert can outlive it. A refilled console then had that alert, without the first
close, and the second did not list it. Each close now lists all alerts.
