# T311: an emptied archive is ready before it has copied the history
- Class: P
- State: fixed
- Found by: the operator tester, a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `an_emptied_archive_reports_that_it_copies_the_history_until_it_has_it`
- Rerun: `archive_ready_early` failed for the tester and passes now
- Cost: a running node that becomes an archive is not ready until it has the history

From ten nodes on, the tree parent of a starting node can be one that keeps only recent evidence. The archive then caught up with
that parent, and fetched the history only afterwards. `/readyz` and `/v1/status` now also wait for that copy.
