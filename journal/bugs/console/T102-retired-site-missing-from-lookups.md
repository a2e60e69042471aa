# T102: the entity page and the backtest omit a retired site's evidence
- Class: W
- State: fixed
- Found by: a tester of this round, a model
- Test: `tests/system/entities.rs`: `a_retired_sites_evidence_stays_in_lookups_and_backtests`
- Rerun: `retired_site_lookup` failed before (the tester's runs) and passes now
- Cost: `/v1/fleet` has a new field, `retired_sites`

After `retire --whole-site`, `/v1/entity` fell from 4 events to 2 and claimed to be complete, and a backtest found 0 of 5 alerts.

The list of the fleet view, which omits retired sites, was also the list of sites to ask. The entity page, the watchlist, the updates of incidents and the backtest now ask the retired sites' mirrors too,
and name such a site as missing if none answers.
