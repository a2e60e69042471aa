# T452: `/v1/entity` reports "no events" as exact while a backlog arrives
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-proto/src/tests/backlogs.rs`: `lookups_are_partial_while_a_vessel_uploads_a_backlog`, `lookups_are_partial_while_a_backlog_of_the_own_site_arrives`; `crates/hmesh-alerts/src/tests/mesh_view.rs`: `replies_are_marked_as_incomplete_during_a_backlog`
- Rerun: `entity_during_backlog` failed before and passes now
- Cost: the watchlist sends each site one more, empty lookup. `lower_bound` stays true for about 3 s after a backlog. No format change

After a heal, a vessel counted as connected from its first report. For the 72 s of its upload the console answered 0 events, with
`lower_bound` false and no missing site. The watchlist and `rules backtest` had the same gap, as had a holder that was still copying.

A site that reports a backlog is now in `missing_sites`, and the backtest warns of it. That also works with holders of 0.2.1. A holder sets `is_partial` if,
when the lookup arrives, it is receiving a backlog, lacks announced evidence, or has not caught up with the other mirrors. The watchlist's answer has no
such flag, so it asks for it with a lookup of no keys.

With steady traffic on 14 nodes in 4 sites, none of 100 rounds of entity and watchlist requests was marked. The system test of an entity's pages first waits
for the backlogs of the cluster's start to end. It then sends its events, and asserts that the first reply with all of them is exact, as it did before the fix. It passed 40 of 40 runs,
five at a time on two cores of a saturated machine.
