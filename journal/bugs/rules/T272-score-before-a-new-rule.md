# T272: a new correlation's score is 0 for events from before its publication
- Class: W
- State: fixed
- Found by: the core tester, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/mod.rs`: `a_new_correlation_scores_all_recorded_events`
- Rerun: `new_rule_score` got 200 and a score of 0 before. It now gets the 400 and ends there, as it expects a score
- Cost: `/v1/score` answers 503 while a node indexes a new correlation
- Upgrade: `/v1/score` refuses those times instead of answering 0

A node derives a new correlation's facts only as far back as its episodes can reach, and in the background. The score query
tested neither, and answered from the incomplete index. It now tests both. Deriving the whole retention period at each publication
would give those scores, but would make every node read all its logs for answers that no alert needs.

Since release 0.3 a new rule is derived over the whole retention period, so every retained time has a score.
