# T28: a retired or isolated node replaces its site's servers
- Class: L
- State: fixed
- Found by: the ring tester and the operator tester, both models
- Test: `crates/hmesh-proto/src/tests/split_sites.rs`: `a_node_that_has_lost_its_site_hides_no_alert_of_the_others`, `a_retired_node_that_still_runs_delivers_its_events_and_hides_no_others`
- Rerun: `retired_node`, `retired_node_running` and `isolated_node` failed before and pass now, as does `retired_node:restarted`
- Cost: one more byte in a server list. While only a minority of a site answers, each delegate and console dials one more of its addresses every 1.5 s
- Upgrade: a retired node that still runs now stays a member of its site, without counting toward the majority

The console listed 0 of 20 alerts of a port while one of its nodes was retired and running, or had lost its LAN but not its WAN.

Other sites took a site's servers from whichever node had announced a list last. A node that saw nobody announced only itself. A retired
node always saw nobody, because its peers refused its probes. The events that it acknowledged went nowhere.

A server list now says whether its sender reaches most of its site. A minority's list is used only while no link leads to the majority, and
the receiver then searches the site's other addresses. Feeds leave a minority's node at once. A minority uploads its logs to the mirrors, so
that the verdicts it decides as a ring owner still arrive. Its site report does not replace one that the majority keeps repeating.

A retired node stays a member while it answers, and is dropped once it is dead. Refusing it everywhere was the other option, but it would still
acknowledge events, and those would be lost.

Ranking lists by their number of live members was rejected: a dead server's last list has the larger number, which would delay every failover.

The new timing showed a wrong assumption in the helper `wait_for_source` of `tests/backlogs.rs`. It waited until all other holders had been told to
omit the backlog, but some may subscribe only after the transfer has ended. It now considers the holders that have subscribed.
