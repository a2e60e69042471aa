# J11: times in autumn's repeated hour are an hour off
- Class: W
- State: limit
- Found by: a model that read the journal
- Test: `crates/hmesh-event/tests/parsing/time.rs`: `a_late_line_of_the_repeated_hour_gets_the_earlier_time_and_is_marked_as_ambiguous`; `crates/hmesh-event/tests/parsing/time.rs`: `the_abbreviation_of_another_zone_leaves_a_line_in_the_zone_of_its_input`; `crates/hmesh-event/tests/parsing/time.rs`: `the_repeated_hour_is_resolved_by_the_order_of_the_stream_or_by_the_clock`
- Cost: none known
- Remaining: a line of the repeated hour without a zone that arrives after both passes, and whose stream does not show the second, gets the first, and is counted as `ambiguous_time`. The abbreviation of another zone is ignored; set the input's `time_zone`

The two histories: `Oct 25 02:30:00` arrives alone at noon, and was written in the first pass, or in the second. For an abbreviation: `IST` was written in India, or in Ireland.
The node takes the earlier time and the input's zone, and now counts the first case.

## Before 0.3

A time without a zone always got the earlier instant. It now gets the later one if the stream has already passed the earlier
one by 10 minutes, or if the later one is the present.
An abbreviation of the input's own zone, such as `CET` or `CEST`, now decides before both.

The first remainder has no fix. Let a request with the one line `Oct 25 02:30:00 …` arrive at noon. In one execution it was written in
the first pass, and in another in the second. The node sees the same bytes at the same time, and the right answers differ by an hour.

The second has none either, within the promises. `CST`, `IST` and `BST` each name several offsets, so equal bytes again need different answers.
An unambiguous one such as `JST` could be read, but an event's identity includes its time. Releases 0.1 and 0.2.0 read such a line in the input's
zone and have signed that time, so a line that reaches one of them and a node that reads `JST` would count twice. An input with the sender's
`time_zone` gives the right time on every release.
