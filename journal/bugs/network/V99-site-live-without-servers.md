# V99: a site whose servers are unreachable counts as live, and neither its other nodes nor its mirrors are used
- Class: P
- State: fixed
- Found by: an independent test
- Test: `two_ports_detect_together_while_their_servers_do_not_reach_each_other`, `the_archives_of_two_ports_may_not_reach_each_other`
- Cost: a leaf that is used as a substitute becomes a holder

A console that reached six nodes of a port, but not its three servers, listed none of its alerts. Two ports whose servers did not reach each other detected nothing together.
Any node's message kept the site live, and only the announced servers of a live site were dialled. The same followed when a server's inbound port was closed after its first dial.

The nodes that answer now serve as [substitutes](../../design/substitute-servers.md).

The tests of the console's cuts and of closed inbound ports in `reachability.rs` also pass with substitutes disabled. A console has a second fallback, `require_relay`, which was added at the same time.
