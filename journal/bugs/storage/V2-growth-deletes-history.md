# V2: archives over 80% delete the history as soon as three larger nodes join
- Class: L
- State: fixed
- Found by: an independent test of 0.3.3, by a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `nearly_full_archives_delete_nothing_until_their_three_larger_successors_are_complete`; simulator: `former_archives_delete_nothing_that_their_larger_successors_lack`
- Cost: a former archive refuses its peers' evidence from 90% until its successors are complete

An archive may delete early once it is smaller than the third largest announced budget, which empty nodes announce too. A quarter of a retired leaf's events was lost within seconds of their start.

The budgets now only choose who must confirm a deletion, and an archive that is still copying confirms nothing ([confirmed deletion](../../design/confirmed-deletion.md)).
