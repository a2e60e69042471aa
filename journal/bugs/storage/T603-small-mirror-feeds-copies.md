# T603: a ring owner raises false alerts from the feed of a mirror that has deleted history
- Class: W
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_small_mirror_feeds_the_ring_no_copy_whose_original_it_has_deleted`, `a_small_mirror_causes_no_false_alert_with_copies_that_name_one_host`
- Rerun: `small_mirror_false_alert` failed for the tester and passes now. `vessel_site_local_wipe` and `emptied_vessel_one_host` still pass
- Cost: while a site's mirror lacks the history that the ring asks for, only that site decides its episodes without two hosts. A feed of a site without evidence takes one more checkpoint

If only small nodes of a port can be dialled, they mirror vessels and delete their evidence to stay within the budget. A shipper on board then sent old events
again to a second node. A restarted ring owner got those copies without their originals, and took that node for a second source. The fix of T457 covered only a server's own site.

An owner now decides no witness that is all of one mirrored site and names no two hosts while that site's feed is partial, or has an unconfirmed load. The site has
every copy and decides. Such a server already marks each checkpoint as the first and leaves it empty, so the protocol is unchanged. The tests cover vessels, with and without a host, and no dial-out port.

The first attempt made the mirror withhold old facts without a host, as in T457. It passed the tester's check, but left copies of one host, and lost an episode of a port and a vessel,
because no archive serves a vessel instead. `a_small_mirror_feeds_the_ring_a_late_event_that_completes_an_episode_of_the_port` guards against that.
