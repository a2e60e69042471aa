# T79, T573, T574: a flood hides an attack on another host with the same first label, or with an address
- Class: L
- State: fixed
- Found by: the core tester, a model; T573 and T574 by the tester of the attempt below, a model
- Test: `crates/hmesh-proto/src/tests/withheld_copies.rs`: `a_flood_hides_no_event_of_another_node`, `copies_of_withheld_events_are_no_second_source`
- Rerun: both cases of `flood_sources` pass
- Cost: one round trip to the flooded node before the verdict

A flood no longer stands for any event. The decider [asks the flooded node](../../design/asking-for-copies.md) whether it has the second node's events, which tells a second host from a redundant collector.

## Up to release 0.2.3

100 events at `fw.rotterdam.example.com` and 3 at `fw.antwerp.example.com` raised no alert, although 60 and 3 did.

A flooded node withholds events, so the test by node assumes that it holds every event whose host may be one that it
reported. "May be" is wide: the first label is equal, or one host is a name and the other an address. Fleets repeat host
names in every site.

A node publishes its first 64 events of each window, so two collectors that receive one host's stream share events. The
assumption therefore no longer applies if the evidence spans sites and one of them shares no event with another. Adding the
domain to the host would not have helped hosts with equal short names, or addresses.

The published entries cannot decide the remaining cases. A collector that starts to receive during a flood publishes events
that the other has withheld, and a second host with the same name publishes the same. Within a site that is most likely the
redundant collector after a restart, and across sites a second host, so the test decides that way. An exact answer needs a
request to the flooded node for the event, which reaches a vessel only while its link is up. Across sites that was not attempted: it needs an index of
withheld events, and a signed answer that 0.2.0 nodes neither give nor check.

Applying the rule for sites to nodes was tried. It found the second host, but failed `a_collector_that_joins_a_flood_in_its_site_is_no_second_source`.
The same false alert came with an address as the second collector's host. It was undone, as every restart of a redundant collector in a flood would alert.

Letting the flooded node decide was tried (2e8d424), and undone before any release. If no other node of its site had flood entries of the key, it left
out each event of which it had a flood or withheld entry, and searched the rest, counting a peer's event after 12 s. That found the second host of
one site, also beside 0.2.1 nodes. A tester then showed three failures on real processes:

- [T570](../inputs/T570-summary-of-withheld-events.md) (`summary_of_withheld`): one host raised verified false alerts in plain use, for 5 of 5 addresses. The repeats of a
  summary get fingerprints of their own if their copies are withheld. So a fingerprint that the withheld log lacks does not show that the node lacks the event, which the attempt rested on.
- T573 (`flood_check_after_backup`): after two peers' restarts or a pause of 15 s, a holder publishes the flood's [backup](T270-disk-loss-during-a-flood.md).
  That is a second flood log of the origin, so the check no longer ran, and the second host was missed again.
- T574 (`flood_check_limits`): it missed the second host under a timespan of 10 s, and with events older than the timespan. Of 300 keys, 224 had alerted after 120 s.

A false alert without any fault is worse than this missed one. With the attempt undone, T573 and T574 are cases of T79.
