# V36: the TCP fallback leaves a console or plant offline unless the seeds are the port's servers
- Class: H
- State: partly fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/networks.rs`: `a_console_or_a_plant_that_reaches_only_a_seed_that_is_no_server_gets_and_delivers_alerts`
- Cost: the seed holds the relayed sites' logs meanwhile
- Remaining: the console's lookups, and its completion of sampled proofs, still need a server

With `tcp_listen` on the seeds and other open nodes with larger disks, the tunnel to a seed opened, but no alert used it.

A console subscribed, and a plant uploaded, only at the servers that the port announced.

When their dials fail, both now use a link to any node of that site, as a vessel's gateway does. That node exchanges the logs with a mirror, and takes its own site's verdicts even as a leaf.
Announcing only nodes with `tcp_listen` was rejected: it changes the members' status on the wire, moves the roles to small disks, and cannot see a firewall.

A scripted test did not reproduce the remainder: a console that reached only the last node of a port of five still got the answer to a lookup of evidence.
