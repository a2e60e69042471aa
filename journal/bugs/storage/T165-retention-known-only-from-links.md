# T165: ports with a short `retention_days` lose the vessels' older episodes
- Class: L
- State: fixed
- Found by: the tester of the ring and role fixes, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `ports_with_a_short_retention_period_evaluate_the_backlogs_of_two_vessels`
- Rerun: `short_retention_owner` failed before and passes now
- Cost: 5 more bytes in a site status

T17's fix learned a site's period only over a direct link, and a vessel has links only to its mirrors. An owner that mirrored fewer than two vessels kept its own short period: 11 of 100 alerts.

The period is now part of the site status, which reaches every mirror and, with the feeds, every ring owner.
