# T88: attempts count twice if only one path reduces repeated messages
- Class: W
- State: partly fixed
- Found by: the clients tester, a model
- Test: `crates/hmesh-correlate/tests/correlate/repeats.rs`: `full_copies_add_nothing_to_an_earlier_repeat_summary_that_its_input_ignores`; `tests/system/node/identity.rs`: `a_request_may_declare_that_its_repeat_summaries_are_ignored`; `crates/hmesh-correlate/tests/correlate/repeats.rs`: `a_repeat_summary_adds_nothing_to_earlier_full_copies`; expected to fail: `crates/hmesh-correlate/tests/correlate/repeats.rs`: `full_copies_add_nothing_to_an_earlier_repeat_summary`
- Cost: with the default, each summary makes up to two reads of 2,048 facts of one key. With `ignore`, the repeats are lost if no other path has them
- Remaining: with the default, the repeats count twice if their full copies reach the site later, reach only another site or name another host, or if the summary is apart from its first line or its key is busy. `repeat_summaries = "ignore"` avoids all of these

An input can now declare `repeat_summaries = "ignore"` or `"count"`, which are exact in any order and in any site. The default still matches, and is wrong in the cases above. No entry that marks a summary was tried.

## Before 0.3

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
