# T476: a comment after a list's value, or a filter with `rules: []`, disables detection
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-rules/tests/sigma/lists.rs`: `a_comment_after_a_domain_is_skipped_and_one_after_other_text_is_reported`, `a_filter_with_an_empty_list_of_rules_applies_to_none`
- Rerun: `rule_file_edits` failed for the tester and passes now
- Cost: none known
- Upgrade: a filter with `rules: []` no longer applies to every rule; write `rules: any` for that

Only whole lines were comments, so `bad.example # ticket` never matched. A comment may now follow an address or a domain. After other text `#` can be part of a command line, and cutting there would make
`contains` match more. So it stays in the value, and `rules check` reports it.

An empty list passed the test that every listed rule is `any`. Such a filter now applies to no rule, which `rules check` reports.
