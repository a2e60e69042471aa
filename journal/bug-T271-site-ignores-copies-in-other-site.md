# T271: one host alerts if the node that has all its events is in another site
- Class: W
- State: open
- Found by: a tester of 0.2.0, a model
- Test: expected to fail: `crates/hmesh-proto/src/tests/partial_views.rs`: `a_collector_in_another_site_that_has_every_event_is_the_only_source`
- Rerun: not rerun; its check is `copy_in_other_site`
- Cost: none
- Remaining: one host alerts, without a fault, if two collectors of a site each get a part of its events and a collector in another site gets all. The score is right

A site decides from its own index, which has no other site's copies. The ring has them, but its silence does not stop the site.

While the site is cut off, [no fix exists](bug-U5b-copy-as-second-source.md).

One attempt for a connected site failed. A site that has a link to another shore site left a witness of one host to the ring, and the ring decided it. This bug's test then passed, but the ring
also decided from the partial evidence of an unreachable site: both tests `an_unreachable_sites_witness_of_one_host_hides_no_…` got a false alert. By reading, the episode would also wait for as long as
its owners run 0.2.0, which leaves that witness to the site.

Asking the ring was not tried. It needs a new request that every standby
decider of the site can make, with proofs of the copies; release 0.1's copy lookups were removed for their stalls.
