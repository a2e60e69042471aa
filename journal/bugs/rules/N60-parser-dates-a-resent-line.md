# N60: a line that a new parser dates counts again when it is resent
- Class: W
- State: partly fixed
- Found by: reading the code
- Test: `crates/hmesh-correlate/tests/correlate/former_identities.rs`: `a_line_that_a_new_parser_dates_counts_once`, `a_former_time_stands_for_no_other_line`, `copies_that_matched_different_rules_are_one_event`, and the expected failure `copies_with_overlapping_rules_match_all_of_them`
- Cost: about 40 bytes and one more indexed fact for each matched line whose identity a parser changes
- Remaining: if each copy matched a listed rule that the other did not, a rule that tells its listed rules apart can lose one copy's. Both copies count if 0.3.1 or an earlier release logged the dated one

An event is identified by its time and its fingerprint. A [parser](../../design/pack-parsers.md) that sets `@timestamp` replaces the time of the line's header or shipper. So if a rule matched the unparsed line, and the
line is sent both before and after the parser's publication, it counts twice. No built-in rule matches an unrecognised line.

Keeping the header's time would count twice a line that two relays have stamped differently, which is the more common case. The entry now has the parser's time, and a [mark](../../design/marks.md) with the identity that the line has without the parser.
Two parsers that read different times give equal marks, so their entries are paired too.

Readers exclude whole entries. If neither copy has all rules of the other, one is excluded all the same, which is exact for `event_count`, `value_count` and `value_sum`. A `risk_score` or `temporal` rule keeps both
if they share no rule and the same nodes have both, which is exact too. The other cases need facts that move to the other copy's time, in the index and in a verdict's check. That was not built.
