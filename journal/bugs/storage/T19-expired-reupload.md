# T19: a restarted mirror downloads again what its budget had deleted
- Class: P
- State: fixed
- Found by: the storage tester, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `a_restarted_mirror_does_not_ask_again_for_what_its_budget_has_deleted`
- Rerun: `expired_reupload` ends in ERROR on 0.2 before the fix, and was not rerun: its only port node is now an archive, which deletes nothing early, so its trigger cannot fire
- Cost: one more stored state value

Release 0.2 removed early expiry on archives. The fault remained for a mirror that is smaller than its site's archives, such as the only
node that a firewall admits: the positions that it had deleted were only in memory. They are now stored while the budget limits the node
(`store_deleted` in `retention/floor.rs`).
