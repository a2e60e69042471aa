# T274: restarted nodes wait for expired evidence that is announced and never sent
- Class: P
- State: fixed
- Found by: a tester of 0.2.0, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `expired_evidence_that_a_peer_still_stores_is_not_awaited`
- Rerun: `expired_announcement` failed for the tester and passes now
- Cost: a new tree subscription reads the first chunk of each range that the peer lacks, and each expired chunk once in a run. No format change
- Upgrade: a 0.2.0 node announces its expired evidence until its own upgrade

Storage deletes whole segments, so a node holds expired chunks for a while. It never sent them, but listed them in summaries and in `EvidenceFollows`. A peer forgets at a restart
what it has deleted, so it grafted, the whole site awaited those positions, scores got 503, and deciders waited up to 30 s. Ring owners use the same test. Mirrors get no announcements.

An announcement now omits expired chunks. Segment times cannot identify them all, so the node reads each range that the peer lacks up to its first retained chunk, and
remembers the result for its summaries. After a restart, a summary can therefore still cause one graft, which announces nothing. A node with an empty disk can await expired chunks in the middle
of a log once, at the end of its first backlog.
