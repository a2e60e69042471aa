# T112: a minority that nobody can dial keeps its site live
- Class: L
- State: fixed
- Found by: the simulator (`extended`, seed 81)
- Test: `crates/hmesh-proto/src/tests/split_sites.rs`: `a_minority_without_an_open_node_is_served_by_its_mirrors`
- Rerun: seed 81 of `extended` failed before and passes now; its two late alerts (150 s and 13.5 s) are gone, and none takes over 415 ms
- Cost: none known

A site of two nodes lost the only one that its firewall admits. The other still uploaded its events to a mirror, but an alert that needed them and another
site's took 150 s.

The fix of T28 caused this, so no release had it. Since then a minority's server list does not clear a site's `is_open`, and any message from an open site
ended the suspicion of it. The survivor's own links therefore kept the site live, with no server to dial. Ring owners ask the mirrors only for a site that is
not live, so they had no feed of it. The site also kept its share of the ring's partitions and of the mirror roles.

A message on an accepted link now ends the suspicion only if its sender has not reported that its side of the site is closed. The flag is on the link, because
the site's last list may be the majority's when the site splits first and the majority fails later. The test covers both orders.

The harness's firewall admits a dial through an open flow, which hid the fault. The test turns that off, as in the simulator.
