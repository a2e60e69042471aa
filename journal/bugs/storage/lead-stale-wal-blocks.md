# Lead: blocks of an older WAL pass the checksums
- Class: L
- State: fixed
- Found by: the list of leads
- Test: `crates/hmesh-store/src/logs/tests.rs`: `blocks_of_an_older_wal_are_not_replayed`
- Rerun: no check exists
- Cost: format: a WAL's header checksums include its number; older files are still read

A file system that can expose a removed file's blocks after a power loss, such as ext4 with `data=writeback`, could have made recovery replay
old records over acknowledged ones. It was shown only in the unit test.
