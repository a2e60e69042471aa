# Lead: a start on a full disk with 1 KiB blocks dies without a log line
- Class: H
- State: fixed
- Found by: the list of leads
- Test: `crates/hmesh-alerts/src/store/page_checksums.rs`: `a_mapping_without_disk_blocks_is_refused`
- Rerun: on a loop device with 12 to 24 KiB free, the start died of SIGBUS before, and exits with "database or disk is full" now
- Cost: none known; it needs Linux 5.14

SQLite allocates one byte in each 4 KiB of its memory-mapped WAL index, which leaves holes if blocks are smaller. The store's VFS now
populates each region when it is mapped, which returns an error in place of the signal.
