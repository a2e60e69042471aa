# T843: a small server delivers deleted verdicts at 10 to 20 a second
- Class: P
- State: open
- Found by: a tester of the fixes, a model. A remainder of [T662](bug-T662-small-servers-delete-verdicts.md)
- Test: expected to fail: `crates/hmesh-proto/src/tests/small_servers.rs`: `a_small_server_delivers_many_deleted_verdicts_in_time`
- Rerun: with servers of 16 MiB, 600 alerts took 47 to 56 s in `small_server_batches`. Runs with 2,585 and 8,085 were still advancing when they ended after 4 minutes
- Cost: none
- Remaining: if only small nodes of a site can be dialled, the alerts that they have deleted reach a returning console slowly

A batch takes 1% of the budget, which is 40 verdicts at 16 MiB. No fix was tried.
