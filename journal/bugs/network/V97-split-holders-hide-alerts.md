# V97: with two holders cut from the other three, attacks at connected leaves give no alert
- Class: W
- State: partly fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-proto/src/tests/leaves.rs`: `attacks_at_leaves_alert_while_two_groups_of_holders_do_not_reach_each_other`
- Cost: two leaves store the site's new entries while the cut lasts
- Remaining: the later root asks its first two leaves, whether or not they reach the other root. No problem is reported
- Expected failure: `attacks_at_leaves_alert_although_the_first_two_leaves_reach_one_group_of_holders`

Each group had its own root, and took itself for a complete majority. A leaf sent its entries to one group, and the console could follow only one. Scores and lookups are now incomplete while a holder does not reach a member directly.

The root that ranks later now asks two leaves to subscribe to both roots (`site/tree/bridge.rs`).
