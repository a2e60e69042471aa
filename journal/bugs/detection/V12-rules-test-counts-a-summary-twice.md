# V12: `rules test` counts a repeat summary beside its full copies
- Class: W
- State: fixed
- Found by: an independent test of 0.3.3 on real processes
- Test: `tests/system/rules_commands.rs`: `test_counts_a_repeat_summary_once_beside_its_full_copies`
- Cost: none

Seven events gave an alert with the score 11. The command read its files without the marks that a node's origin gives to repeats, so the pairing that it shares with the backtest had nothing to pair. It now derives them.
