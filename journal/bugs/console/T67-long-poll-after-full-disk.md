# T67: after a full disk, a long poll sleeps through stored alerts
- Class: W
- State: fixed
- Found by: the console tester, a model
- Test: `crates/hmesh-alerts/src/tests/damage.rs`: `a_commit_after_a_full_disk_wakes_the_waiting_requests`
- Rerun: `long_poll_after_full_disk` failed before and passes now
- Cost: none known

This file covers the row's long poll only. The revision advanced when a verdict was submitted, and not when a retried commit stored it. A commit now advances
it if the one before failed or left verdicts behind. A node's writer also retries at once, instead of after its 60 s batching delay.
