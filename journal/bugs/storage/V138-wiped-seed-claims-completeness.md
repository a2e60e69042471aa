# V138: a wiped seed that meets no member answers 0 with `complete: true`
- Class: W
- State: partly fixed
- Found by: an independent test on real processes, during the work on 0.3.4. Release 0.3.3 has it too
- Test: `crates/hmesh-proto/src/tests/completeness.rs`: `a_wiped_seed_that_meets_no_member_claims_no_complete_answer_once_a_console_has_reached_it`, and the expected failure `a_wiped_seed_that_meets_no_member_claims_no_complete_score`
- Cost: one appended message, `MemberList`, and one state value for each shore site on a console, with its members' certificates. A site that has lost all its disks, and keeps some of its keys, again awaits the members that it had, until they are retired
- Remaining: the node claims completeness until a member or a console reaches it. Until then it has the inputs of a new site of one node, which must answer
- Workaround: list all nodes of the site in `mesh.peers`

The only port had four nodes, whose `mesh.peers` listed only the first. That node lost its disk, and started while the others were down or cut off. In 4 of 4 runs, it answered a score of 0 for 4 events, and the console's `/v1/entity` had no `missing_sites`.

`are_all_responsive` counts only the known members, and there is no mirror to ask, so the node stores `Complete`. The console knew that the site had four members, and was not asked. This is a sixth way of [V26](V26-empty-score-claims-completeness.md).

A console now stores each shore site's members, and sends them to a site that reports another number. A node that is among them ([V150](V150-rebuilt-port-gets-former-members.md)) enrols them, so its answers are incomplete until they answer or are retired.
A stored count alone was rejected: an operator could not tell which node to retire, and the node could not apply a retirement.
