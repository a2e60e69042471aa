# N33: an alert stays marked as single-source after its episode has gained two sources
- Class: W
- State: fixed
- Found by: a tester of 0.3, a model. New in 0.3
- Test: `crates/hmesh-proto/src/tests/single_source.rs`: `a_mark_ends_when_later_events_give_its_episode_two_hosts`, `a_mark_ends_when_its_node_lacks_a_later_event`, `a_mark_outlasts_a_second_cut_and_ends_during_it_after_a_console_restart`; `crates/hmesh-alerts/src/tests/outputs.rs`: `a_cleared_mark_stays_cleared_on_every_console_and_reaches_each_output_once`
- Cost: each check of a marked alert asks every site for the episode's facts; not measured. A mark is cleared up to 30 s late while its window is open

The mark was right for the evidence at its time. But an episode has one alert, deciders stop evaluating it, and the console stopped checking it once it was marked. The tester found 5 such marks among 64 in a random run.

The console now keeps checking a marked alert. The pause is an eighth of the alert's age, at least 8 s, and at most 30 s while the window is open. The return of a site and a restart also start a check.

- Two hosts clear the mark, whichever sites answer.
- Two nodes clear it only if the marked node answers, no request fails, and the events are over 30 s old. Otherwise a second cut, or a copy in transit, would clear a right mark.
- 8,192 facts in one site clear it, since a check fetches no more and such an episode is never marked.

The annotation `clear_single_source` overrides every mark of its alert, so the order of annotations has no effect, and two consoles cannot alternate. A cleared alert is an ordinary one, and is never marked again.

| option | finding |
| --- | --- |
| clear from the incidents' follower | not built. It fetches summaries of a whole incident, which cannot show that one window meets the condition with two sources |
| check only when the key has changed | not built. A key has no time, so one host's steady stream would repeat the checks of all its marked windows in each round |
| check with growing pauses (chosen) | it reuses the check that sets the mark. The number of checks grows with the logarithm of the age once the window has ended |

Limits: a console checks only its newest 8,192 alerts without two hosts. One with a new disk clears another console's mark only if it finds the marked node in its own checks, at its start or at a site's return.
The simulator applies the clearing, but its oracle does not yet require it.
