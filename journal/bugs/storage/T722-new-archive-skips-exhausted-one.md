# T722: new archives take their history for complete without asking an exhausted archive
- Class: W
- State: fixed
- Found by: a model that read the code; reproduced in the protocol's harness
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `emptied_archives_copy_the_history_from_one_that_exceeds_its_budget`
- Rerun: only that test. Without the fix, both archives reported a complete history with 151 of 791 entries
- Cost: a node that copies the history also subscribes once to each exhausted archive

Since [T453](T453-full-archive-gets-all-lookups.md), a node copied the history from an exhausted archive only if there was no other. Two emptied archives thus copied from each other, and stopped reporting
that they were copying. The third archive's entries still arrived by other subscriptions, and no wrong score was seen, but an operator could have retired it too early.

A node now copies from every archive, the exhausted ones last.
