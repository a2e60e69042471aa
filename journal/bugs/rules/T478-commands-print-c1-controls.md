# T478: four commands print a log's C1 control characters raw
- Class: S
- State: fixed
- Found by: a tester, a model
- Test: `tests/system/rules_commands.rs`: `parse_and_test_escape_the_control_characters_of_a_log`
- Rerun: `terminal_controls` failed for the tester and passes now. The test fails with the fix undone in `parse`, and with it undone in `rules test`, whose output `rules backtest` shares. No test covers `status --json`
- Cost: none known

JSON permits U+0080 to U+009F unescaped, and terminals act on them. `status --json`, `parse`, `rules test` and `rules backtest` now use the formatter of `alerts --json`, which escapes them.
