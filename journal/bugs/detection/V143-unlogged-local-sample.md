# V143: a feed server's unlogged sample cancels an episode of other sites
- Class: S
- State: fixed
- Found by: reading the code, by a model. Shown in the protocol's harness, and not on real processes
- Test: `crates/hmesh-proto/src/tests/feeds.rs`: `an_unlogged_sample_of_a_feed_servers_own_site_cancels_no_episode_of_other_sites`
- Cost: none

An owner accepts its feed server's own verdict without an [attestation](../../design/second-verdicts.md) if all proven facts are of that server's site, whose evidence the server could withhold anyway.
A sample proves two facts. So a compromised server could pick two of its own site, send the verdict and never log it. The owners confirmed the score with the facts of all sites, and nobody decided the episode.

Such a sample must now name only that site, and a sample that names one site is confirmed by that site's facts alone.
