# T562: the pages of an entity end early if a key's share of the budget is below `limit`
- Class: W
- State: fixed
- Found by: a rerun of an earlier tester's check, by a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_page_of_events_is_filled_beyond_the_limit_of_facts`
- Rerun: `entity_paging` failed before and passes now
- Cost: a holder may read up to 49,152 more facts of a key to fill a page. No format change

With 60 rules on one address, each key's share of the budget was 759 facts. A page of 1,000 then held 759 of 1,500 events and had no `next`. Many sites have the same effect.

The budget now limits only the counts and scores. A key is read further until the page is full of newer events.
