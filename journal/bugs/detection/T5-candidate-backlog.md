# T5: a burst of episodes makes proof handling quadratic
- Class: H
- State: fixed
- Found by: the stress tester, a model
- Test: `tests/system/storm.rs`: `a_storm_of_alerts_ashore_delays_no_alert_of_another_rule`
- Rerun: `candidate_backlog` already passed on 0.2: 40,000 of 40,000 alerts in 41 s
- Cost: none known

In 0.1 each proof reply scanned every candidate. Release 0.2 had fixed it: it finds the candidate by the request's id, and limits a
storm's open requests. One linear scan remains in each reconciliation, for requests whose server has changed.
