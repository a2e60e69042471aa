# J11: times in autumn's repeated hour are an hour off
- Class: W
- State: partly fixed
- Found by: a model that read the journal
- Test: `crates/hmesh-event/tests/parsing/time.rs`: `the_repeated_hour_is_resolved_by_the_order_of_the_stream_or_by_the_clock`, `the_abbreviation_of_the_input_zone_resolves_the_repeated_hour`; expected to fail: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `a_line_of_the_repeated_hour_has_one_time_however_late_it_arrives`, `a_zone_abbreviation_sets_the_offset`
- Rerun: `input_edge_cases:repeated_hour` failed before and passes now
- Cost: in that hour, a line can count twice if one path has the context and a delayed one does not
- Remaining: in the repeated hour, a line with neither a zone nor an abbreviation is an hour early if a delayed request or connection starts inside the second pass. The abbreviation of a zone other than the input's is ignored

A time without a zone always got the earlier instant. It now gets the later one if the stream has already passed the earlier
one by 10 minutes, or if the later one is the present.
An abbreviation of the input's own zone, such as `CET` or `CEST`, now decides before both.

The first remainder has no fix. Let a request with the one line `Oct 25 02:30:00 …` arrive at noon. In one execution it was written in
the first pass, and in another in the second. The node sees the same bytes at the same time, and the right answers differ by an hour.

The second has none either, within the promises. `CST`, `IST` and `BST` each name several offsets, so equal bytes again need different answers.
An unambiguous one such as `JST` could be read, but an event's identity includes its time. Releases 0.1 and 0.2.0 read such a line in the input's
zone and have signed that time, so a line that reaches one of them and a node that reads `JST` would count twice. An input with the sender's
`time_zone` gives the right time on every release.
