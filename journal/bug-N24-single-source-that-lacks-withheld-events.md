# N24: a node that lacks only withheld events passes for the single source
- Class: L
- State: open
- Found by: the simulator, in 2 or 3 of 300 seeds with copied floods
- Test: expected to fail: `crates/hmesh-proto/src/tests/withheld_copies.rs`: `two_flooded_collectors_that_each_lack_events_are_two_sources`, `a_collector_that_takes_over_the_end_of_a_flood_is_a_second_source_in_the_next_window`; `crates/hmesh-sim/tests/promises.rs`: `two_floods_are_two_sources_if_each_has_an_event_that_the_other_lacks`
- Rerun: none; it has no check
- Cost: none
- Remaining: one host's flood goes to two collectors, and each misses some of it. If one of them has every event that the other has published, there is no alert, although no node has all the evidence. An attack on two named hosts is not affected

A [request for copies](asking-for-copies.md) finds the events that a node has. Nothing looks for a withheld event that another node lacks, because the published facts then show no witness to ask about.
Release 0.2.3 missed these episodes too. The guarantee exempts two floods that differ only in withheld events; here they also differ in a published one, or the second node is not flooded.

No fix was built. These were considered:

| option | objection |
| --- | --- |
| The flooded node publishes a sample of its withheld events | finds a gap of 10% with 64 events almost always, and one of 1% half the time. It would pass the simulator and leave the bug |
| It stops thinning a window once it lacks a peer's event | every redundant collector that restarts or loses a datagram in a flood then breaks P9 |
| It publishes its newest 65 events | fixes only the second test, and makes each release of a small set up to 20 times larger |
| The two nodes compare a digest of each second, and bisect | exact. Someone must drive it until the window ends and across sites, and each round reads the whole flood on both nodes |

The last is the fix, if these alerts are wanted: each is about a single host.

## An attempt that was not merged

The first decider compared digests of slices of time every 6 s, divided those that differed, and had the oldest and newest difference of each window published.
All three expected failures passed, and so did 300 seeds with floods, copies, shared ids and declared hosts. Default seed 42 then raised a false alert, 12 s after a vessel's link stopped flapping.
Its request for copies ended after 1 ms, so the vessel was not asked. That suggests an existing fault which the new timing exposed, but it was not traced.
