# T211: a vessel detects with only one side of a split shore
- Class: P
- State: fixed
- Found by: the tester of the last fixes, a model
- Test: `crates/hmesh-proto/src/tests/split_sites.rs`: `a_vessel_detects_with_every_side_of_a_split_shore`, `a_vessel_detects_with_both_sides_of_a_split_shore`, `a_vessel_uploads_twice_only_while_the_shore_is_split`
- Cost: while the shore is split, a vessel's uplink carries its evidence once for each side. While a port is down, every gateway dials it about once a minute
- Remaining: a side gets no upload while the link cannot carry it besides the first. A side that had failed two dials is tried again after a minute. Those episodes wait for that, or for the heal

A vessel had one uplink. Since T166 it goes to the side that has the console, so an attack on the vessel and the other side alerted only after the heal.

The gateway now also uploads to a mirror whose reported reach shows that it is on another side. It stops for 5 minutes if the first upload falls behind for 3 s.

Two mirrors that both reach a minority of four or more sites may be on one side, as when the other sites are down. A second upload could then double the
link's cost for weeks, so there is none.

## Release 0.3

The three grades of reach could not tell two halves from one half whose other half is down. A shore node now tells its vessels the set of sites that it reaches (`ReachedSites`), which settles that. The gateway uploads to one node of each side whose set is disjoint from those of its other uploads, and dials the sites that none of them reaches, so a side needs no mirror. A 0.2.3 vessel skips the message and behaves as before.
