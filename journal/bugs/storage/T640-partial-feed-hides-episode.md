# T640: a ring owner that waits for a partial feed misses an episode of a vessel and a port
- Class: L
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `copies_from_a_small_mirror_hide_no_episode_with_later_events_of_the_port`
- Rerun: `partial_feed_hides_episode` failed for the tester and passes now. `small_mirror_false_alert` still passes
- Cost: none known

After the fix of [T603](T603-small-mirror-feeds-copies.md), an owner waited on the earliest witness, which was all of one vessel, although later events of a port completed the episode.
It now searches for a later witness, as it does for the other witnesses that may lack copies. No release had this bug.
