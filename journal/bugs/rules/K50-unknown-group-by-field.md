# K50: `rules check` accepts a `group-by` field that no event can have
- Class: P
- State: fixed
- Found by: an earlier review
- Test: `tests/system/rules_commands.rs`: `check_warns_of_an_impossible_group_and_of_a_rule_that_cannot_be_thinned`
- Rerun: `rules check --strict` with `group-by: source.ip/24` exits 0 on 0.1, and 1 on 0.2
- Cost: none known

Release 0.2 had already added the warning (`is_misspelled_field`), on which `--strict` fails. It is no refusal, since a JSON event may have
any key. This file covers only this item of K50.
