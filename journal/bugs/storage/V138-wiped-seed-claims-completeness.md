# V138: a wiped seed that meets no member answers 0 with `complete: true`
- Class: W
- State: open
- Found by: an independent test on real processes, during the work on 0.3.4. Release 0.3.3 has it too
- Test: expected to fail: `crates/hmesh-proto/src/tests/completeness.rs`: `a_wiped_seed_that_meets_no_member_claims_no_complete_score`
- Cost: none, since nothing has changed
- Remaining: the node's scores and the console's lookups claim completeness until the members return
- Workaround: list all nodes of the site in `mesh.peers`

The only port had four nodes, whose `mesh.peers` listed only the first. That node lost its disk, and started while the others were down or cut off. In 4 of 4 runs, it answered a score of 0 for 4 events, and the console's `/v1/entity` had no `missing_sites`.

`are_all_responsive` counts only the known members, and there is no mirror to ask, so the node stores `Complete`. The console knows that the site had four members, and is not asked. This is a sixth way of [V26](V26-empty-score-claims-completeness.md).
