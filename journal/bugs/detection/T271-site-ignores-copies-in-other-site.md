# T271: one host alerts if the node that has all its events is in another site
- Class: W
- State: fixed; a limit while that site is unreachable
- Found by: a tester of 0.2.0, a model
- Test: `crates/hmesh-proto/src/tests/partial_views.rs`: `a_collector_in_another_site_that_has_every_event_is_the_only_source`; `tests/system/detection.rs`: `a_collector_in_another_site_with_every_event_prevents_the_alert_or_marks_it_on_its_return`
- Cost: a site's alert without two hosts comes one round trip to the key's owner later: about 0.7 s on a vessel, and up to 2.5 s just after a link has failed
- Remaining: as [U5](U5b-copy-as-second-source.md)

A decider now asks the key's owner for copies, through its gateway or a delegate, and only in its turn ([gaps](../../design/gaps.md)). After a refutation it asks again only for new events, and no sooner than 1 s plus 16 times its wait by rank.
That bounds the requests that made the second attempt below too costly: about 12 a second for a steady stream in a site of 250 (computed).

## Until 0.2.3

A site decides from its own index, which has no other site's copies. The ring has them, but its silence does not stop the site.

While the site is cut off, [no fix exists](U5b-copy-as-second-source.md).

Two attempts for a connected site failed. In the first, a site that has a link to another shore site left a witness of one host to the ring, and the ring decided it. This bug's test then passed, but the ring
also decided from the partial evidence of an unreachable site: both tests `an_unreachable_sites_witness_of_one_host_hides_no_…` got a false alert. By reading, the episode would also wait for as long as
its owners run 0.2.0, which leaves that witness to the site.

In the second, a decider with a witness of one host asked every other shore site for the key's proven facts, with the request that consoles use and a timeout of 1 s.
It wrote no verdict if one node there had all of its site's events. This bug's test passed, with a site of three nodes. In sites of 5, 12 and 40 the false alert
still came: a veto leaves no verdict that cancels the standbys, and the first standby that is no delegate got no link to another site in time.

Relaying their requests through the delegates was not built. Each standby asks again at each later event: three nodes sent 33 requests to one site for one episode and 10 more events.
By extrapolation, that is 7,000 for each event in a site of 500 with 14 other shore sites, in exactly the deployment that has this bug. Asking the ring's owners needs the same relay.
A logged veto would avoid that, but it is a new kind of entry, which standbys of earlier releases ignore.
