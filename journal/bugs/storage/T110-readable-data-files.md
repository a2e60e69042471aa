# T110: two files of the data directory are readable by everyone
- Class: S
- State: fixed
- Found by: the check `authenticity`, which 0.1 passed
- Test: `crates/hmesh-runtime/src/data_directory.rs`: `a_replaced_file_is_private_to_its_owner`; `crates/hmesh-alerts/src/tests/alerts.rs`: `the_database_and_its_wal_are_private_to_their_owner`
- Rerun: `authenticity` failed before. It passes now
- Cost: none known

`fleet.crt` and `alerts.sqlite.sequence` were created with the process's umask. Neither holds a secret, but every other data file has mode 600, and now these do too.

The check also had to learn 0.2's new endpoints: `/v1/logs` takes the ingest token, and it and `/v1/inputs/health` exist only on nodes.
