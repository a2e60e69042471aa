# T842: on a cut-off vessel, a new rule's episode of two hosts waits 30 s
- Class: P
- State: open
- Found by: a tester of the fixes, a model. New in 0.2.3, with [T666](bug-T666-new-rule-decided-before-withheld-events.md)'s fix
- Test: expected to fail: `crates/hmesh-proto/src/tests/thinning_passes.rs`: `a_second_host_ends_the_wait_for_a_pass_on_a_cut_off_vessel`
- Rerun: `publication_in_flood:vessel` failed for the tester, and passes on 0.2.2
- Cost: none
- Remaining: in the first 30 s of a new rule, at a cut-off site that has had a flood, an episode that one host's earlier events complete still waits when a second host joins it

By the code, `must_await_thinning` judges only the earliest witness. A search for a wider one was not tried, for lack of time.
