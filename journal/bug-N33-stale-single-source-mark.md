# N33: an alert stays marked as single-source after its episode has gained two sources
- Class: W
- State: open
- Found by: a tester of 0.3, a model. New in 0.3
- Test: expected to fail: `crates/hmesh-proto/src/tests/single_source.rs`: `a_mark_ends_when_later_events_give_its_episode_two_hosts`
- Cost: none
- Remaining: if other hosts attack in the same window after the mark, the episode's only alert still says `single_source`. Look at the entity's page before dismissing a marked alert

The mark is right for the evidence at its time. But an episode has one alert, and deciders stop evaluating it, so nothing reports the later sources. The tester found 5 such marks among 64 in a random run.

No fix was tried. The console could keep checking a marked alert until its window has ended and after each return of a site, and clear the mark with a second annotation.
