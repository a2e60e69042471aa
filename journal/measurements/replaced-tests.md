# Review of the tests that release 0.3 replaced

A fault test may be replaced only with one as strict, and someone who did not write the change checks that. This is the check, from f0ebdd0 (0.2.3) to b80c929.
It compared every Rust test by name and by body, and read the diffs of the protocol's, the correlator's and the system tests' helpers, the oracle and the simulator's checks.

| tests | count |
| --- | --- |
| names that no longer exist | 142, of which 46 were expected failures and 58 tested the file input |
| the same name with another body | 158 |
| new names | 261 |
| newly ignored | only new tests that need an installed tool; CI runs them |

## Weaker, and restored

| test | what it had lost | result |
| --- | --- | --- |
| 8 passing tests of packs that are dated ahead | They were deleted because "the server refuses such a pack". It does not if it shares the publisher's clock | **A regression.** With that clock all 8 fail, 7 of them on a required episode. `rules publish` corrects the date only if the server has peers with right clocks. `rule_changes/wrong_clocks.rs` has a test with peers and one without, which passes since the scope starts at the server's confirmed time ([T300](../bugs/rules/T300-future-dated-pack-suppresses-alerts.md)) |
| 21 tests of the file input | empty numbered logs, rotations without their log, hard links, recursive patterns and the last descriptor had no scripted successor | All pass, as `input/file/tests/edge_cases.rs`. Three follow the new design: one sorts its lines, one writes distinct lines, and one does not expect a known line again |
| two tests in the protocol's `failover.rs` | their events got two host names, which avoids the request for copies | One passes with its former events. The other counts the chunks at a fixed time, which that request shifts. A new test has its former events and faults: the current alert takes 3.0 s, against 2.1 s with host names |
| `two_verdict_entries_at_one_position_cancel_nothing` | one conflict became "not zero" | Exactly two. The gateway repeats the refused entry at 0.5, 1.2 and 2.8 s, and then about every 1.7 s. The alert now follows the first repeat |
| `a_cursor_notices_a_rollback_under_the_same_store_id` | the server's outage between the pages | passes |
| `tests/operations/upgrade` | the pack that the former release publishes before the upgrade | passes |
| the simulator's check of a site's own alerts | it skipped every episode of [N24](../bugs/detection/N24-single-source-that-lacks-withheld-events.md), which P6 requires | It reports them, like the check of P6 |

## Weaker, and accepted

- `the_verdict_of_a_deleted_unverified_alert_is_final` fails in its former order: the coverage has the verdict only after one more report. That report lists nothing, which the test still asserts.
- The seeded logrotate test demands one zone for each line instead of one reading, and a compressed copy of a log's start is read again. A line that is read again with its first settings is the same event.
- [T552](../bugs/storage/T552-refill-delays-alerts-on-board.md) and [J16](../bugs/detection/J16-slow-alerts-on-the-uplink.md) pass with events that are newer than the refill. Their former events may be copies, or are still being restored, so P2 allows the wait.
- Most former expected failures of log formats pass only with a declared `host` or `format`. The default result is unchanged.
- The upgrade tests no longer run release 0.1, and upgrade the console first, as the manual says. Only the stored-data fixtures cover 0.1, and nothing covers a 0.2.3 console with an upgraded port.
- An ordered rule of over five steps that repeats an inner rule with groups is refused instead of evaluated.

## Obsolete

- 64 of the former file tests could be run on the new input, through an adapter, and 13 failed. Five count a line without its newline, three fix the order of files, three expect known content to be read again,
  one counts a lost file where no line was lost, and one is the compressed copy above. None loses a whole line. The others inspect the former follower's state.
- The protocol's other expected failures pass, or test the safe behaviour of a [limit](../../docs/guarantees.md#limits-without-a-fix). The deadline of [T120](../bugs/network/T120-late-alerts-after-faults-at-heal.md) is P6's, with the backlog.

## The oracle and the checks

The oracle is stricter than in 0.2.3, and its one exception for floods is that of P6. The default seeds omit two new features, `copied-floods` and `copied-bursts`, which have their own tests.
The check of P4 excuses a 429 after 4,096 events in 2 s, or after 64 in 30 s while a peer is disconnected. The guarantees set no such numbers, and the second is generous.

## Three external reproductions

- `flood_sources` is wrong in `one_id_with_different_values`. Without `user.exists`, its events raise no alert on either release, even with distinct ids. With it, one id gives no alert on 0.2.3 and one now, and the check passes.
- `promise_revoked_operator` publishes rules without `hmesh-id` at a cut-off vessel, which is refused by design. It passes with `--force`.
- `future_rule_pack` passes without `--force`, but only because its control's publication is refused. With `--force` that is accepted, the pack from the future is refused, and it passes.

## Release 0.3.3

A reviewer who wrote none of the changes read the first six rows.

| test | change | finding |
| --- | --- | --- |
| the simulator's check of findings | it accepts several sources if one node got every event, under two packs | weaker. The contract permits it |
| `the_stored_evidence_of_an_alert_keeps_its_form_and_its_link` | an old proof is now unconfirmed ([N135](../bugs/trust/N135-attested-evidence.md)) | weaker |
| `tests/operations/responding` | it matches an e-mail by its title instead of the address | weaker |
| the test of an unknown pack's `retroactive` | it asserted N101's wrong flag, and two tests replace it | stricter, but without the case of a late pack |
| `two_verdict_entries_at_one_position_cancel_nothing` | exactly three conflicts instead of two | as strict, but it records a further round trip, presumably a new mirror's request for copies |
| `a_new_mirror_asks_its_vessel` | removed, because its seed no longer shows [N161](../bugs/detection/N161-mirror-answers-before-its-backlog.md) | weaker: that bug has no test |
| `a_block_follows_the_pack_the_fleet_s_addresses_and_a_revocation` | it first waits until every node serves its list | not reviewed |
