# T88: attempts count twice if only one path reduces repeated messages
- Class: W
- State: limit
- Found by: the clients tester, a model
- Test: `crates/hmesh-correlate/tests/correlate/repeats.rs`: `full_copies_add_nothing_to_an_earlier_repeat_summary`, `a_repeat_summary_stands_for_no_other_event_that_arrives_later`, `a_repeat_summary_stands_for_no_other_event`, `a_repeat_summary_adds_nothing_to_earlier_full_copies`, `full_copies_add_nothing_to_an_earlier_repeat_summary_without_its_previous_line`, `a_repeat_summary_without_marks_counts_beside_later_full_copies`; `crates/hmesh-proto/src/tests/flood_summaries.rs`: `full_copies_add_nothing_to_a_repeat_summary_in_any_order_or_site`, `later_full_copies_of_a_repeat_summary_are_no_second_source`, `full_copies_add_nothing_to_the_summaries_of_a_large_witness`, `a_repeat_summary_that_was_logged_without_the_sites_evidence_counts_once`; `tests/system/node/identity.rs`: `later_full_copies_of_a_repeat_summary_count_once_on_the_entity_page_and_the_watchlist`
- Cost: about 40 bytes and one more indexed fact for each unmatched repeat. A witness with such a repeat costs one more read of its key, and a second search if it has a surplus
- Remaining: the three limits below
- Upgrade: a decider pairs only the marks that its release knows: none in 0.2, and before 0.3.3 only those with a previous line

The origin still matches a summary with the copies that it has. Each repeat that it cannot match now carries a *mark*: the hash of the message, the number of repeats and the interval. [Marks are indexed](../../design/marks.md),
and every reader pairs them with the key's other facts. A decider then searches again without the surplus. That is independent of the order, the site and the size of the key.

| where to pair | result |
| --- | --- |
| the origin of the later full copy | rejected earlier (below), and blind to other sites |
| the evaluator | every fact, posting and feed would carry an interval, and a copy would lower a score, so bounds would no longer be monotone |
| the decider, from the proven entries | release 0.3.1. It missed a witness of over 480 facts, a score of over 512, the entity page and the watchlist |
| **every reader, from indexed marks** | bounds stay upper bounds. A surplus costs one more search |

The first version always dropped the repeats. Then a node that had a summary *and* other events lacked the full copies, and the two passed for two sources. It now drops the full copies instead if the summary's node has more
of the window's events. The second version counted only up to the witness's time, where the two were equal, and chose the wrong side.

## A leaf without an answer

Until 0.3.3 two cases depended on what the origin knew, so a leaf that got no holder's answer, or a summary that came first, counted twice. Readers now do both:

- A summary whose previous line is in another stream has a mark without an interval. If another entry has one of its repeats in its own second, the others pair with the newest copies of the last 10 minutes.
- Marked repeats give no evidence if another node has a sufficient flood of their host ([T570](T570-summary-of-withheld-events.md)), in any site and order.

So the wait of 2.5 s for a holder is gone. Refusing the batch until a holder answers was rejected: plain syslog has no retry, and a cut-off leaf must acknowledge.

## Limits

| one history | the other, with equal entries | result |
| --- | --- | --- |
| a relay renamed the host | another host logged an equal line with the same process id and port | both count |
| the previous line, which is in another stream, was ten minutes ago, and the equal lines since are the repeats | it was a second ago, and those lines are an earlier run | both count, unless a copy is in the summary's second. While copies are then missing, an earlier equal line is taken for one |
| 0.3.0 or an earlier release logged a line at second 0 and a summary of five at second 5 | it logged that line and five equal ones at second 5 | both count: full copies at the seconds 0 to 5 make 10 events, which is right for the second history |

`repeat_summaries = "ignore"` is exact in the first history of each.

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
