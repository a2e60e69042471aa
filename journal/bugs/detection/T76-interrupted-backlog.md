# T76: an interrupted backlog makes one host two sources
- Class: W
- State: fixed; a limit while a node is unreachable
- Found by: the core tester, a model
- Test: `crates/hmesh-proto/src/tests/partial_views.rs`: `an_episode_of_one_host_alerts_although_its_site_never_returns`, `an_upload_that_lacks_the_originals_of_one_host_raises_no_alert_ashore`, `an_upload_that_lacks_originals_without_a_host_raises_no_alert_ashore`; `crates/hmesh-proto/src/tests/single_source.rs`: `a_side_of_a_cut_alerts_and_the_alert_is_marked_if_the_absent_node_had_every_event`
- Cost: a witness by node costs the ring a request to each of its sites, and to a vessel itself during its backlog
- Remaining: if a site is cut off during an upload and never returns, an episode without two hosts of only that site's evidence has no alert ashore. After a complete upload it has one 30 s late, unless all its owners restart in that time

An unfinished upload is now one of the ring's [gaps](../../design/gaps.md), for shore sites and events without a host too. A witness that spans sites asks a vessel with a backlog for its copies. A site that was
cut off with nothing left to upload no longer keeps its episodes from the ring.

Two histories remain. A vessel uploads A's events 2 and 3 and B's event 1, and is never heard again. In one, its unsent backlog has A's event 1, and P1 forbids an alert. In the other it has not, and the episode
exists. The shore has the same inputs. It raises no alert, because the vessel has decided on board, and a link that fails twice is far more common than a vessel that never returns.
[U5](U5b-copy-as-second-source.md) has the histories of a node that is cut off from the start.

## Until 0.2.3

The shore had one collector's late events and another's early copies when the link failed again. After its bounded wait, the ring took
the copies for a second source.

The site that acknowledged all the events has every copy, and decides its own episodes. So the ring now leaves it a witness whose events
all name one host. A later witness with another site or host is decided as usual (T195).

That alone lost the episode of a vessel whose disks had been emptied. So the ring still decides for a connected vessel, once a later
report of it shows no backlog, and keeps the candidate until then (T197). The link in the test now fails again, as in the check.

If the events name no host, the ring waits until the vessel's last report shows no backlog. The waiting
candidate holds up no settlement. That report omits the bytes in flight. A mirror that raised it until its own subscription had caught up
closed the gap, but let a gateway that never ends its backlog delay the ring without bound, which
`a_ring_owner_waits_for_the_older_part_of_a_backlog` forbids. That change was undone.

Events without a host now get the same treatment as those of one host, if a vessel has them all. After a backlog the ring awaits a later report, and
without a fresh one it leaves the witness to the vessel. Awaiting the report without a backlog too failed `two_verdict_entries_at_one_position_cancel_nothing`,
where the ring must replace a vessel's suppressed verdict within 5 s.

Two runs of the promise check (production load, seed 1799487380000, busy host) had one and three such false alerts among about 3,150. The ring decided
each for a vessel, which it does only on a report of no backlog. Such a report omits what is queued on the link or between the mirrors. The harness showed a false
alert from that; the runs themselves were not traced. The ring now leaves a witness of one host to its vessel until it has seen no sign of a backlog for 30 s.
A shorter run with other faults then had none for a vessel, which proves little. It had one that a split port decided itself, 43 s after the heal; that was not traced.
[U5](U5b-copy-as-second-source.md) proves the part that has no fix.
