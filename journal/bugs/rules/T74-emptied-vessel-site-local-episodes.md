# T74: a vessel that loses every disk misses its site-local episodes
- Class: L
- State: fixed
- Found by: the core tester and, as T96, the operator tester, both models
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `a_vessel_that_loses_every_disk_keeps_its_site_local_episodes`; `read_errors.rs`: `a_vessel_that_loses_every_disk_serves_its_full_score_or_none`; `refill.rs`; `crates/hmesh-sim/tests/simulation/heal.rs`: `alerts_stay_timely_while_a_vessel_is_refilled`
- Rerun: `vessel_refill` passes, and the vessel now counts 6 of 6 events. `mixed_refill` runs 0.2.0 on either end of the uplink: nothing is refilled, and no alert is lost
- Cost: ring owners also index the facts of vessels' site-local keys. A refill sends the retention period's evidence and verdicts down the satellite link, and `/v1/score` answers 503 meanwhile. `RequestRefill` is a new message, which 0.2.0 skips
- Upgrade: a vessel that lost its disks within the retention period is refilled once its gateway and mirror are upgraded

An uplink carried evidence only upward, and feeds omitted site-local keys. After the loss of all of a vessel's disks, only its mirrors had both
halves of an attack by a private address, and no node evaluated them. Since 0.2.0, feeds carry a vessel's site-local keys. The vessel's own scores stayed too low.

A mirror now refills the vessel. That had been rejected, because each uplink would have to send the vessel's whole coverage. But the mirror's answer already shows the
gateway the difference, so it requests only that, and usually nothing. It does so only if it keeps the whole retention period, is in its site's majority and awaits nothing from the tree.
The mirror leaves out what the vessel has expired, and the gateway accepts only signed entries.

An emptied vessel that has not reached a mirror cannot be told from a new one, which must serve scores while it is cut off. So its scores lack the earlier evidence
until a mirror answers, and while that link is down (P4).
