# T72: thinning hides the episode of an outer rule that counts an inner one's matches
- Class: L
- State: fixed
- Found by: the core tester, a model
- Test: `crates/hmesh-correlate/tests/correlate/nesting.rs`: `repeated_events_of_one_inner_episode_count_once`
- Rerun: `nested_flood` no longer has its episode: `rules test` gives no alert either. The node counts all 17 windows of the flood
- Cost: none known

Each withheld event was a match that an outer `event_count` lost. Since the fix of T57 an outer sum counts an inner group once a window.
A slice is no longer than the inner timespan, and its first and newest sufficient sets are published, so each such window keeps a match.
