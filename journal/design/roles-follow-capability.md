# Roles follow capability

Roles went to the first live nodes in hash order, so a node without a route or an inbound port could silence its site.
Of 30 simulator seeds each, 1 failed with firewalls, 4 with sites that only dial out, and 3 with unrouted nodes. With the
changes below, 100 seeds of each passed, and 500 with a random subset of those and full disks. The changes were measured only together.

- **Route tests.** A peer's open link does not prove a route, since links outlast a cut. So a node demotes itself only
  when two fresh successes of a member enclose its own failed probes to the same address.
- **Demotion reorders the tree.** Uplink reports and line requests rely on the gateway being the root.
- **The site announces its servers.** Letting each dialler find the open nodes would cost every new delegate several dial
  timeouts; that was not built. Dials use the listening port, so a dial from an address that the node has sent to may have
  passed a firewall as a reply, and proves nothing.
- **Mirrors still pull from open sites.** Only a site that no outsider has dialled uploads.
- **Settlement rounds enter a site through one server**, which relays them to delegates that may have no inbound port.
- **A restart forgets whom a node has dialled, and the firewall does not.** With a stateful firewall in the test harness, two
  restarted ports took each other's dials for inbound ports and announced closed servers: 0 of 80 alerts, for good. Storing
  the dialled addresses would miss a wiped disk, and a second source port would need a second socket. So at first, for 5 minutes after
  a start, only a dial by a vessel or console, or to a configured seed, counted.
- **That limit was wrong,** and every test was shorter than it. The peer's own dials keep a flow alive for ever. At 1,000 real
  processes, 303 s after their start, a plant announced servers, and a plant's verdicts were up to 20 s late. Tracking inbound
  packets too was not built: the console finds open delegates anyway, so the rule now applies at all times, with less code.
  A closed node that is listed as a seed can still be misled after a restart. A node whose port is closed later stays a
  server until it restarts, but diallers [replace it with a substitute](substitute-servers.md).
- **Two nodes that move together** each tried only the other's old address, and both became gateways. The namespace test hit
  this once, on a loaded machine. A node now asks its lazy peer for the addresses of its silent members.
- **Two levels of demotion.** With one, a node whose disk had recovered tied with one that had no route (seeds 103, 382).
- **A revoked node is sent its revocation**, signed, before the connection closes. It could not fetch it, and so stayed gateway.
- **Path MTU is named, not routed around.** Demoting the gateway for it would end its dials, and the report with them.

`hmesh bench promises` then kept every promise for 480 s on 104 processes, with three open nodes in each port and none in a plant.
One run each, on a virtual machine of 4 cores; medians and maxima:

| load | open nodes | their CPU, % of a core | their sent kbit/s | median node |
| --- | --- | --- | --- | --- |
| reference | 9 | 4.2, 5.7 | 1,050, 1,486 | 1.2%, 29 kbit/s |
| production | 6 | 7.4, 9.6 | 2,394, 3,796 | 1.8%, 32 kbit/s |
