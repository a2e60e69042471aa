# N62: on a vessel with release 0.2.3, a flood hides a second node's event
- Class: L
- State: fixed for events after the flood; inside it, a limit
- Found by: a tester on real processes, a model
- Test: `crates/hmesh-proto/src/tests/withheld_copies.rs`: `the_ring_decides_an_event_that_follows_a_flood_and_its_replay_on_a_vessel_of_release_0_2`, `a_replay_of_the_start_of_a_running_flood_of_release_0_2_is_no_second_source`, `a_vessel_of_release_0_2_is_taken_to_have_every_event_of_the_time_of_its_flood`
- Cost: an event that follows the flood by at most 10.5 minutes alerts after 11 minutes
- Remaining: no alert by node for an event that is dated inside that vessel's flood

One node of the vessel got 102 events of one host, and another got one further event of that host, dated 100 s or 3,000 s later. No alert came within 130 s.
Release 0.2.3 takes a flooded node to have every event of its hosts, so the vessel never decides. The ring missed the episode in three ways:

1. It left an unanswered request for copies to the site that has all the evidence, and that vessel never answers. Commit d80f9eac fixed this after the report: the mirror answers for it. With the real 0.2.3 and a shore on 0.3.1, the event after 100 s alerts in 32 s.
2. A replay of a withheld event refuted the earliest witness, after which the episode needed two hosts. Now only the [presumed copies](../../design/flood-filters.md) are left out of the test by node.
3. An event within 30 s after the newest published one was taken for a copy for good. But a node that has withheld it publishes it, or a later one, within 10 minutes. The mirror now waits that long, and then answers that the node lacks it.

For an event inside the flood, two histories remain: the flooded node withheld it, or never had it. Release 0.2.3 sends the same bytes in both, so no alert is raised. See also [N85](N85-replay-of-a-running-flood-on-an-old-vessel.md).
