# V55: a line without a header counts twice after its parser's time is corrected
- Class: W
- State: partly fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-correlate/tests/correlate/former_identities.rs`: `a_line_without_a_header_counts_once_after_its_parsers_time_is_corrected`
- Cost: about 40 bytes and one more indexed fact for each matched line that only a parser dates
- Remaining: entries of 0.3.3 and earlier have no such mark

Two parsers' readings of a line are paired by their equal [marks](../../design/marks.md), which hold the line's identity without a parser. A line without a header has no time then, and got no mark.

Its mark now has the time 0 and a hash of the whole line. The fingerprint's hash would not do: it covers 512 bytes, and the timestamp may come later. The format is unchanged, so 0.3.3 pairs these marks too.
