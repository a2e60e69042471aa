# V24: expired lists cost 2.4 GB, and delay each new block by 8 s
- Class: P
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/blocks.rs`: `of_many_expired_lists_only_the_last_stay_in_memory_and_none_enters_the_table`
- Cost: after a restart, a bouncer is told to delete only the last 6 MiB of large expired lists

Every stored command was decoded, kept in memory and sorted into the table at each change, until two days after its end.

The table now has only commands that have not expired. The others are freed, except the small ones and the last large ones, which the bouncers' stream needs. The limit of 10,000 commands counts only blocks that have not expired.
