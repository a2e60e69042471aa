# V26: `/v1/score` is 0 with `complete: true`, in five ways
- Class: W
- State: partly fixed
- Found by: independent tests of 0.3.3, by models
- Test: `crates/hmesh-proto/src/tests/completeness.rs`: `a_stale_or_emptied_archive_that_starts_first_claims_no_complete_answer`, `an_emptied_shore_site_is_complete_only_after_its_mirrors_have_answered`, `the_uplink_of_a_minority_does_not_make_an_emptied_vessel_complete`, `no_answer_is_complete_while_the_entries_of_a_responsive_member_are_late`; simulator: `a_score_that_claims_to_be_complete_is_exact_under_random_faults`, `a_node_that_resumes_claims_no_complete_score_while_it_masks_its_members`, and the expected failure `a_cut_off_site_that_starts_from_an_old_copy_claims_no_complete_score`
- Cost: one silent node makes the scores of its site incomplete; one state value, `site-completeness`. A holder that answers scores pings every member at most once in 2 s, and a score waits up to 3 s for a late member
- Remaining: a site whose disks are all lost, and of which one is restored from an old copy, claims completeness until its mirrors have sent the rest. A lookup is flagged only once probes have shown a member's lag. [V138](V138-wiped-seed-claims-completeness.md) is a further way

`complete` was inferred from a ready archive, a majority that counted suspects, and 10 s of uplink. A small, stale, emptied or cut-off archive met that, and so did an emptied shore site, and a vessel that had requested no refill.

Those tests are deleted. [Completeness](../../design/completeness.md) has the design.

Under random faults, 13 of 200 simulated seeds still had complete scores that lacked events acknowledged over 5 s earlier. There were three causes:

| cause | fix |
| --- | --- |
| A member answered probes while its entries were late. The holder compared the members' reports with its logs only after a return or a failover | Every score awaits that comparison, with reports of at most 2 s before its request. A lookup is partial while its site is known to lag |
| A node that resumed from a pause masked its members as a minority does, and already counted them as responsive. It answered 0 | No answer from a minority's view is complete |
| All disks of a site were lost, one was restored from an old copy, and the mirrors were out of reach or had just returned (3 of 200 seeds with the first fix) | None. To the site this is a power failure, after which it must answer without its mirrors |

The simulator read scores without the wait of the HTTP API. It now does both, and only the awaited score can claim completeness.
