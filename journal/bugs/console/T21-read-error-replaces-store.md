# T21: a transient read error replaces an intact alert store
- Class: L
- State: fixed
- Found by: the console tester, a model
- Test: `crates/hmesh-alerts/src/tests/read_errors.rs`: `no_failed_read_of_a_start_or_a_commit_replaces_the_database`, `a_failed_read_during_a_repair_loses_no_alert`
- Rerun: `read_error_replaces_store` and `:start` pass, as they did on 0.2 without the fix
- Cost: none known

SQLite reports `EIO` as `SQLITE_CORRUPT` in some paths, and `quick_check` reports any unreadable page as damage. The checks fail only the
first few reads, which 0.2 survived. The unit test fails every third read of a start and a commit in turn, below SQLite's Unix VFS, and did replace the store.

The store's VFS now records each failed read of the database or its WAL, and any operation that fails after one fails with that I/O error.
The salvage skipped unreadable rows as if they were damaged. It now gives up, changes nothing, and is tried again.
