# N136: some evidence of an alert is not followed
- Class: L
- State: fixed
- Found by: the design of [`evidence-of`](../../design/evidence-of.md)
- Test: `crates/hmesh-proto/src/tests/alert_evidence.rs`: `every_event_of_a_large_witness_is_followed_in_and_between_sites`, `a_new_rule_follows_what_a_sample_omits_once_its_site_is_reachable`, `a_shore_site_follows_its_site_local_entities_despite_a_lost_notice_or_a_firewall`, `a_mirror_follows_the_alerts_of_a_vessel_of_release_0_2`
- Cost: for each sampled verdict of a followed rule, one node fetches the key's proofs, again after each start, pack and revocation. A shore site's notice is confirmed by one query

| case | fix |
| --- | --- |
| A decider proves only a sample of over 480 facts, and a verdict of over 12 KiB carries one | The site's first holder pages through the key's events of the witness's sites and period, as the console does, and logs what its index lacks. It tries again until it has seen as many as the verdict claims |
| A notice to a shore site was sent once, and only if the link ended in that site | It is repeated until the site or a mirror has logged it. A verdict's `sites` includes those of its followed events |
| A site on release 0.2 derives nothing from its verdicts | Its mirrors do, in their own sites' logs |

The first plan was that each site completes a sample from its own index when it gets the notice. That needs no requests, but a site logs no notice of an episode that it has decided itself, perhaps with another witness.
For the same reason, a site-local entity gets the events of the alert that its own site lists.
