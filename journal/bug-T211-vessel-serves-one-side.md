# T211: a vessel detects with only one side of a split shore
- Class: P
- State: partly fixed
- Found by: the tester of the last fixes, a model
- Test: `crates/hmesh-proto/src/tests/split_sites.rs`: `a_vessel_detects_with_both_sides_of_a_split_shore`, `a_vessel_uploads_twice_only_while_the_shore_is_split`; expected to fail: `known_bugs.rs`: `a_vessel_detects_with_both_halves_of_four_ports`
- Rerun: `vessel_and_majority` failed for the tester and passes now
- Cost: while the shore is split, a vessel's uplink carries its evidence twice
- Remaining: the second upload can take a minute to start, and pauses for seconds when the gateway changes mirrors. There is none if the other side has none of the vessel's mirrors, if neither side has most of four or more shore sites, or if the link cannot carry both. A third side gets none. Those episodes wait for the heal

A vessel had one uplink. Since T166 it goes to the side that has the console, so an attack on the vessel and the other side alerted only after the heal.

The gateway now also uploads to a mirror whose reported reach shows that it is on another side. It stops for 5 minutes if the first upload falls behind for 3 s.

Two mirrors that both reach a minority of four or more sites may be on one side, as when the other sites are down. A second upload could then double the
link's cost for weeks, so there is none.
