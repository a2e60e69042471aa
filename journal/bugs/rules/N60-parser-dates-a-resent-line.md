# N60: a line that a new parser dates counts again when it is resent
- Class: W
- State: partly fixed
- Found by: reading the code
- Test: `crates/hmesh-correlate/tests/correlate/former_identities.rs`: `a_line_that_a_new_parser_dates_counts_once`, `a_former_time_stands_for_no_other_line`, `copies_that_matched_different_rules_are_one_event`, `copies_with_overlapping_rules_match_all_of_them`, `a_dated_line_without_a_mark_counts_beside_its_undated_copy`, and the expected failure `copies_with_different_rules_serve_either_step_of_an_ordered_rule`; `crates/hmesh-proto/src/tests/dated_lines.rs`
- Cost: about 40 bytes and one more indexed fact for each matched line whose identity a parser changes
- Remaining: if each copy matched a listed rule that the other did not, a `temporal_ordered` or nested rule can lose one copy's
- Workaround: let shippers empty their queues before the parser is published

An event is identified by its time and its fingerprint. A [parser](../../design/pack-parsers.md) that sets `@timestamp` replaces the time of the line's header or shipper. So if a rule matched the unparsed line, and the
line is sent both before and after the parser's publication, it counts twice. No built-in rule matches an unrecognised line.

Keeping the header's time would count twice a line that two relays have stamped differently, which is the more common case. The entry now has the parser's time, and a [mark](../../design/marks.md) with the identity that the line has without the parser.
Two parsers that read different times give equal marks, so their entries are paired too.

Readers exclude one entry of a pair, which is exact for `event_count`, `value_count` and `value_sum`. For `risk_score` and `temporal`, the excluded entry's facts stay as *supplements* if the kept copy did not match their rule.
They count for the condition at their own time, and are no source. A verdict needs no change, since its entries prove at least its score.

In an ordered rule one event serves one step, so a reader would have to try each side of each pair, or move facts to the other copy's time. Moved facts escape the bounds, and no earlier release could check such a verdict. Neither was built.

Entries of 0.3.1 and earlier have no mark, which is a limit. In one history, a line with a header of second 7 is sent again, and a parser dates it at second 0. In the other, a second, equal line has a header of second 0.
The entries are equal, and the right counts are 1 and 2. Both count.
