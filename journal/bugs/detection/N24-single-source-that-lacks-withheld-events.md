# N24: a node that lacks only withheld events passes for the single source
- Class: L
- State: limit
- Found by: the simulator, in 2 or 3 of 300 seeds with copied floods
- Test: `crates/hmesh-proto/src/tests/withheld_copies.rs`: `two_flooded_collectors_that_each_lack_events_are_two_sources`, `a_collector_that_takes_over_the_end_of_a_flood_is_a_second_source_in_the_next_window`, `collectors_in_any_two_sites_are_two_sources_only_if_each_lacks_an_event`, `equal_floods_are_compared_by_one_digest_request_each_until_they_end`, `floods_are_compared_after_an_outage_of_a_collector_and_a_restart_of_all_deciders`, `the_floods_of_six_collectors_are_compared`, `the_floods_of_twenty_collectors_are_compared`, `floods_are_compared_although_one_collector_has_published_many_newer_events`, `floods_that_differ_among_many_events_of_one_millisecond_are_two_sources`
- Rerun: none; it has no check
- Cost: while a flood reaches two collectors, one request and answer for each every 6 s, and a read of its withheld events. Where the streams differ, their event ids cross the network
- Remaining: the episode is missed if a collector runs release 0.2

One host's flood goes to two collectors, and each misses some of it. If one had every event that the other had published, there was no alert, although no node had all the evidence.
A [request for copies](../../design/asking-for-copies.md) finds the events that a node has. Nothing looked for a withheld event that another node lacks, because the published facts then show no witness to ask about.
Release 0.2.3 missed these episodes too.

| option | objection |
| --- | --- |
| The flooded node publishes a sample of its withheld events | finds a gap of 10% with 64 events almost always, and one of 1% half the time. It would pass the simulator and leave the bug |
| It stops thinning a window once it lacks a peer's event | every redundant collector that restarts or loses a datagram in a flood then breaks P9 |
| It publishes its newest 65 events | fixes only the second test, and makes each release of a small set up to 20 times larger |
| Search when a witness is refuted | in the first two tests no witness exists |
| The decider compares digests of slices of time, and divides those that differ | chosen |

The index reports an episode whose condition holds on several nodes, one of which has every event. If a flooded node shares events with another, the first decider starts a comparison (`lookup/copies/comparison.rs`).

- A round compares only the events up to the newest of the former round, so a copy in transit is no difference.
- A node publishes an event only if it lacks one itself. A replay of a part of a flood therefore publishes nothing more.
- Only the oldest and the newest difference of a window can matter, since a timespan covers an end of each window that it touches.
- A round asks 16 nodes: a pivot, and the next 15 in rotation. The pivot is replaced once it lacks an event. With a fixed one, two nodes that each have more than it could stay in different groups.
- One read of the index has 16,384 facts, and hid the nodes that had only older ones. If there are more, a scan first finds every node of the key, one read in 0.5 s. The test has two collectors; none was run with hundreds.
- A millisecond is divided by fingerprint, because many logs date their events in whole seconds.
- The request for copies that follows asks every node that shares the flood, and not only 16.
- A round has at most 24 ranges, and skips the slices that it has compared completely. The next waits 6 s, and 1 s more for each 50,000 events.
- Summaries are not signed. A false one can hide this episode, or have authentic events published. The verdict still rests on proofs and on the request for copies.
- A comparison lasts until every node has answered, with a growing interval. Its key is stored, and a standby keeps it for 10 minutes.

A collector on release 0.2 cannot list its withheld events. Either it has withheld an event that the other lacks, or it has not, and it sends the same in both histories. No alert is raised.
