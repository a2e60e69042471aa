# T79: a flood hides an attack on another host with the same first label, or with an address
- Class: L
- State: partly fixed
- Found by: the core tester, a model
- Test: `crates/hmesh-correlate/tests/correlate/sources.rs`: `a_flood_hides_no_events_of_a_site_that_shares_none`, and in `contract.rs`, `a_flood_stands_for_no_later_event_of_another_site`; `crates/hmesh-proto/src/tests/own_flood.rs`: `a_flood_hides_no_other_host_of_its_site`, `a_new_event_counts_after_copies_of_withheld_ones`, `copies_of_published_or_withheld_events_are_no_second_source`, `a_copy_is_no_second_source_if_the_flooded_node_lags`, `a_copy_is_no_second_source_after_the_withheld_log_is_lost`. Expected to fail: `two_floods_of_one_site_are_two_sources`, and in `sources.rs`, `a_collector_that_joins_a_flood_in_another_site_is_no_second_source`
- Rerun: `flood_hides_other_site` failed before and passes now. `flood_mixed_versions`, with both hosts in one site, failed on 0.2.1 and passes now. `redundant_stream` still passes
- Cost: one lookup in a key's list of sites for each evaluated event; not measured. If one host logs to collectors in two sites, and the second starts to receive in the middle of a flood, that host now raises an alert, as it could in 0.1. A node that has been flooded reads up to 4,096 facts twice for each candidate that is no episode, at most every 12 s, and for a flooded key with a peer's events up to 262,144 withheld entries; not measured. One host now alerts if a second collector of its site gets under 65 events of its flood, and the flooded one lacks any of those 12 s later, as it would without a flood
- Remaining: a flood still hides a second host in its own site if that host has the same first label, or if only one of the two is named by its address, but only if both nodes are flooded, the flooded one has restarted or is down, the episode needs more of the flood than its first 64 events, or a read limit is exceeded. It does across sites if each of them shares an event with another site

100 events at `fw.rotterdam.example.com` and 3 at `fw.antwerp.example.com` raised no alert, although 60 and 3 did.

A flooded node withholds events, so the test by node assumes that it holds every event whose host may be one that it
reported. "May be" is wide: the first label is equal, or one host is a name and the other an address. Fleets repeat host
names in every site.

A node publishes its first 64 events of each window, so two collectors that receive one host's stream share events. The
assumption therefore no longer applies if the evidence spans sites and one of them shares no event with another. Adding the
domain to the host would not have helped hosts with equal short names, or addresses.

The published entries cannot decide the remaining cases. A collector that starts to receive during a flood publishes events
that the other has withheld, and a second host with the same name publishes the same. Within a site that is most likely the
redundant collector after a restart, and across sites a second host, so the test decides that way.

The flooded node has the exact answer in its withheld log, and its site's evidence. If no other node of the site has flood entries of the key, it now leaves out
each event of which it has a flood or withheld entry, and searches the rest. Every copy of those events is published, so two sources
among them are two sources of the whole evidence. A peer's event counts after 12 s, in which a lagging input delivers the flooded node's copy.
The witness has no flood entry, so consoles of 0.2.0 and 0.2.1 verify it. If its proof exceeds 12 KB, the alert stays unverified.

Two flooded nodes would have to compare their withheld logs, and a witness with flood entries would need a signed statement that earlier
releases neither give nor check. Neither was attempted.

Applying the rule for sites to nodes was tried. It found the second host, but failed `a_collector_that_joins_a_flood_in_its_site_is_no_second_source`.
The same false alert came with an address as the second collector's host. It was undone, as every restart of a redundant collector in a flood would alert.
