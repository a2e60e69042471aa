# V106: a console that reaches more nodes than the seeds makes them servers that no port can dial
- Class: L
- State: fixed
- Found by: an independent test
- Test: `ports_detect_together_if_only_the_console_reaches_more_than_their_seeds`, `firewalls_may_admit_only_the_console_to_nodes_that_are_no_seeds`
- Cost: with such firewalls, up to three more holders in each port, more mirrors, and a failed dial of each server every 15 s

With the manual's firewalls and a console that reached every node, 9 to 20% of the cross-site attacks raised no alert, and nothing was reported.
One dial by the console marked a node as open to everyone. Such nodes replaced the seeds as servers, and the other ports had no fallback.

A dialler now uses other nodes of the site, such as the seeds, in place of the servers that it cannot dial. [The design](../../design/substitute-servers.md) has the options.
