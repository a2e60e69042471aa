# V99: a site whose servers are unreachable counts as live, and neither its other nodes nor its mirrors are used
- Class: P
- State: fixed
- Found by: an independent test
- Test: `a_console_lists_the_alerts_of_a_port_whose_servers_it_does_not_reach`, `a_console_lists_the_alerts_of_a_vessel_whose_mirrors_it_does_not_reach`, `two_ports_detect_together_while_their_servers_do_not_reach_each_other`, `a_port_is_served_after_the_inbound_ports_of_its_servers_are_closed`, and the simulator's `reachability.rs`
- Cost: a leaf that is used as a substitute becomes a holder

A console that reached six nodes of a port, but not its three servers, listed none of its alerts. Two ports whose servers did not reach each other detected nothing together.
Any node's message kept the site live, and only the announced servers of a live site were dialled. The same followed when a server's inbound port was closed after its first dial.

The nodes that answer now serve as [substitutes](../../design/substitute-servers.md).
