# T82: entities with alerts push a one-source attacker off the watchlist
- Class: W
- State: fixed
- Found by: a tester of release 0.2, a model
- Test: `tests/system/entities.rs`: `the_watchlist_lists_an_entity_behind_hundreds_that_have_alerts`
- Rerun: `watchlist_after_alerts` failed for the tester and passes now
- Cost: protocol: the lookup carries up to 5 bytes for each key of the 2,560 newest incidents

Each site cut its list before the server removed the keys with an incident. The lookup now names those keys, and the site omits them first.
The documented limit of 512 keys for each rule and site stays, and still counts keys with alerts.
