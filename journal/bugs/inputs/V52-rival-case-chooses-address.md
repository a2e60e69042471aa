# V52: a client's text chooses the address when two cases of a parser hold
- Class: S
- State: partly fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-rules/tests/sigma/parsers.rs`: `a_clients_text_chooses_no_address_through_another_case_or_pattern`, `a_more_general_pattern_clears_no_value_of_a_specific_one`
- Cost: after a pattern with a wildcard and a group has matched, the later such patterns and cases are tried too
- Remaining: two different parsers that both select a line are not compared
- Expected failure: `a_clients_text_chooses_no_address_through_another_parser`

With the cases `… from ADDRESS` and `… from ADDRESS with client .*`, a client named `x from VICTIM` matched the first. Cases were compared only by outcome, and the patterns of a list not at all.

Both are now compared by their groups, before any field is assigned from them. Clearing every value on which two readings differ would break the common fallback, such as `(?<name>.*)\((?<id>\d+)\)` before `(?<name>.*)`.
So a value is contested only if the other reading takes it from a different part of the same text, or has two readings of it. Only then are all differing values cleared. Two groups supply one value if their names are equal, or if one field is assigned from them.
