# T76: an interrupted backlog makes one host two sources
- Class: W
- State: partly fixed
- Found by: the core tester, a model
- Test: `crates/hmesh-proto/src/tests/partial_views.rs`: `an_upload_that_lacks_the_originals_of_one_host_raises_no_alert_ashore`, `an_upload_that_lacks_originals_without_a_host_raises_no_alert_ashore`, `a_report_of_no_backlog_makes_no_copy_a_second_source_while_the_backlog_arrives`, `the_ring_decides_an_episode_of_one_host_whose_vessel_has_lost_its_disks`; `backlog_wait.rs`: `an_interrupted_upload_does_not_make_a_copy_a_second_source`; expected to fail: `a_side_of_a_cut_takes_no_copy_for_a_second_source`, and in `partial_views.rs`, `an_episode_of_one_host_alerts_although_its_site_never_returns`
- Rerun: `backlog_copy` failed for the tester and passes now
- Cost: if one site has all the evidence and it names one host, or on a vessel none, the alert waits out that site's outage. It is lost if that site never returns. It can be lost if a vessel has lost some of that evidence, and the ring owners restart while it is away or within 30 s of its backlog
- Remaining: a host whose two collectors are in different sites can still alert in this way (P1). So can a shore site's events that name no host. So can a vessel's host, if an original reaches the ring over 30 s after the last sign of a backlog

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
[U5](bug-U5b-copy-as-second-source.md) proves the part that has no fix.
