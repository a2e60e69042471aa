# V8: a site takes a relay's name for a second host, although another site has the originals
- Class: W
- State: partly fixed
- Found by: an independent test of 0.3.3 on real processes
- Test: `crates/hmesh-proto/src/tests/aliases.rs`: `a_shore_site_asks_for_the_aliases_in_other_sites`, `the_alert_of_a_vessel_is_marked_if_its_hosts_are_aliases_and_until_it_has_a_second_host`, `an_alert_of_two_hosts_is_not_marked_although_one_node_has_all_events`, and the expected failure `a_vessel_raises_no_alert_from_the_aliases_of_one_host`
- Cost: a shore site's alert by host takes a round trip to the key's owner, and one more if another site has the key. A failed owner adds up to 1.25 s. The console checks each alert by host four times
- Remaining: a vessel still raises such an alert from its own evidence, and so does a shore site whose answer takes over a second, or 4 s if the delay is announced. The console then marks it. An alias that a flooded node has withheld is not found unless that node is in the witness, nor one that a lagging member has yet to replicate (seed 11 of `identities`)
- Workaround: none. The console marks the alert `single_source`

One port had all ten events of a host. Another got half of them through a relay that replaced the host name, and half unchanged. For a witness by host, a decider asked only its own flooded nodes, and the console checked nothing.

A shore site now asks the key's owner for the copies in the holders' indexes. The console asks the same about every alert by host, and marks it if one node has all events and the hosts are aliases. [Aliases and marks](../../design/aliases-and-marks.md) has the design.
