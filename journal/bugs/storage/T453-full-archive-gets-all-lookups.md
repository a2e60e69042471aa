# T453: one full archive makes other nodes answer 503 to old scores
- Class: P
- State: fixed
- Found by: the storage tester, a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `old_lookups_avoid_an_archive_that_exceeds_its_budget`
- Rerun: `full_archive_answers` failed for the tester and passes now
- Cost: none known

A node sent its old lookups to the first archive, even if that exceeded its budget and so lacked evidence. Lookups, the ring's feeds and copies of the history now use such an archive only if there is no other.
