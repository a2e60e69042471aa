# T88: attempts count twice if only one path reduces repeated messages
- Class: W
- State: partly fixed
- Found by: the clients tester, a model
- Test: `crates/hmesh-correlate/tests/correlate/repeats.rs`: `a_repeat_summary_adds_nothing_to_earlier_full_copies`, `a_repeat_summary_that_is_sent_again_adds_nothing`, `a_repeat_summary_matches_the_equal_lines_of_a_file`, `a_repeat_summary_stands_for_no_other_event`, `a_busy_key_is_read_for_one_summary_of_a_minute`; `tests/system/node/identity.rs`: `a_repeat_summary_counts_once_beside_its_full_copies`; expected to fail: `repeats.rs`: `full_copies_add_nothing_to_an_earlier_repeat_summary`
- Rerun: `repeated_message_copy` failed on 0.2.0 (10 events, a false alert) and passes now (6 events). `identity` and `copy_inflation` still pass
- Cost: each summary makes up to two reads of 2,048 facts of one key under the mesh's lock. A flood of 60,000 lines of one key, half of them summaries, took 3.4 s, and 2.2 s without summaries (a dev build on a shared host). If one path sends successive summaries of a message to alternating nodes, the repeats of one can pass for copies of the next, which lowers the score. So can earlier equal lines, if a summary is in its first line's second but in another request
- Remaining: the repeats still count twice if the full copies reach the site after the summary, reach only another site, or name another host. They also do if the summary is apart from its first line and has no copy in its own second, if it reaches a node of 0.2.0, or if another summary of that minute found 256 facts of its key

`message repeated 5 times` counted as five events in the summary's second. The full copies on another path are in five earlier
seconds, so nothing matched them.

The summary lacks those times, but its stream has the line before it, and its node holds the site's evidence. The node now looks there for
events of the same host and message between the two lines, and logs repeats as copies of them. The other repeats stay in the summary's second.
So a summary of N still gives N distinct entries, and each is one that 0.2.0 would log or a copy of a stored event. No format or evaluation changes.

A summary that is sent again may lack its first line. If the site has some, but not all, of its repeats in its own second, the others are
matched with the newest copies of the last 10 minutes, which are those that it was matched with before.

The first version read the index for every summary, and took 40 s for that flood. A key with a long read is now skipped for a minute of event time.

A summary is written after its last repeat, so the full copies normally come first. Two fixes for the other order were rejected:

- **Relabelling a late full copy as one of the summary's events.** An acknowledged event would then rest on another node's entry. A
  compromised node could sign one summary with a long interval, and so merge its peers' events into it. A prototype in the harness of
  `repeats.rs` passed the expected-failure test, but counted 6 of the 10 events of the second execution below.
- **Pairing in the evaluator.** It could cover every order, but each fact needs the message and the interval. That changes the index and the
  feeds, and the two releases would derive different facts from one entry. It was not tried in code.

No fix for that order exists with today's entries. In one execution, a file has a line at second 0 and a summary of five at second 5. In the
other, it has that line and five equal lines at second 5. Both give the same observations, which the prototype checked. Another path then
delivers one such line for each of the seconds 0 to 5. The first execution has 6 events, and the second at least 10. So a fix needs an entry
that marks a summary, and cannot cover the entries of earlier releases.
