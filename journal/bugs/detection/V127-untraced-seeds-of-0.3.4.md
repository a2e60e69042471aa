# V127: five simulated seeds break a promise on 0.3.4
- Class: W
- State: partly fixed
- Found by: the simulator: 200 new default seeds, 60 of `copies`, 40 of `identities` and 150 further ones, and one older seed
- Test: `crates/hmesh-sim/tests/simulation/regressions.rs`: `repeat_summaries_at_another_node_hide_no_finding`, `the_audit_of_deletions_does_not_take_the_expiry_of_a_verdict_for_an_early_deletion`; `crates/hmesh-proto/src/tests/single_source.rs`: `an_alert_is_marked_soon_after_its_checks_have_stopped_failing`
- Cost: a finding candidate whose witness has two sources is proven from the local logs before it ends. A console repeats its failed checks of alerts by node
- Remaining: the false alert of `copies` 3010 was not reproduced, so it is not traced. The delays of seed 20217 are not fixed. Neither has a test

| seed | violation | cause | state |
| --- | --- | --- | --- |
| `identities` 127 | a finding is missing | One node had eight events, and another four of them as repeat summaries. The finding's witness counted twelve, and ended because it had two sources. The alert's search paired the copies, and found one source | Fixed. A finding tests its sources after the pairing |
| 5030 | the audit reports an early deletion | It was the audit's error: the entry was an expired verdict. The audit took every deletion for early while the oldest *evidence* was unexpired, but a verdict outlasts its evidence until a console's receipt | Fixed. Storage also reports the time of the newest deleted verdict |
| 30017 | two of a burst of false alerts are marked after the deadline | Their first two checks fell into faults on the way to the site with the originals, and gave no mark. Each counted as a round, and the third was 71 s later ([S7](S7-missed-single-source-marks.md)) | A failed check is now repeated |
| 20217 | a finding and four alerts are up to 76 s late | The two that were traced were decided within 3 s. They reached the console 101 ms after the end of a fault that limited the only open site to 256 kbit/s, during which the console's links to that site timed out. This resembles [V17](V17-proof-requests-collapse.md) and [V18](V18-roles-move-under-their-own-load.md); what filled the link is not traced | Open |
| `copies` 3010 | a false alert by node, like seed 1058 of [N242](N242-failing-seeds-of-0.3.3.md) | It was seen during the work on 0.3.4. On the last commit of that release, seeds 3000 to 3059 all pass, which is no fix | Open |

On that commit, three of about 220 further seeds of `copies` (from 3060) have a false alert by node. They belong to N242, whose rule is not built. Their logs show:

| seed | circumstances |
| --- | --- |
| 3095 | a vessel decides 2.8 s after the end of a saturation that delayed all its messages by 20 s. The originals are ashore |
| 3192 | just after a one-way cut, an owner gives up two sites as silent, one after 555 ms and without a link, and its answer counts as complete |
| 3262 | 1.7 s after a one-way cut of a port's node, a vessel gives up the owner as silent. The originals are at another node of that port |

[Two older seeds](../../design/awaiting-copies.md) had a false alert by node on 0.3.3, and were not run again. In one, the node with every event is stopped almost all the time. In the other, its site answers nothing for 30 s.
