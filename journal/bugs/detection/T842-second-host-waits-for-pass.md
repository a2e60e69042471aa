# T842: on a cut-off vessel, a new rule's episode of two hosts waits 30 s
- Class: P
- State: fixed
- Found by: a tester of the fixes, a model. New in 0.2.3, with [T666](T666-new-rule-decided-before-withheld-events.md)'s fix
- Test: `crates/hmesh-proto/src/tests/thinning_passes.rs`: `a_second_host_ends_the_wait_for_a_pass_on_a_cut_off_vessel`
- Rerun: none
- Cost: none

The wait for a pass is deleted. The decider [asks the flooded node](../../design/asking-for-copies.md) on board instead.

## Up to release 0.2.3

By the code, `must_await_thinning` judges only the earliest witness. A search for a wider one was not tried, for lack of time.
