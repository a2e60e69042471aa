# A simulator that reaches the known kinds of bugs

## Problem

The simulator had found 3 of the journal's 425 bugs. The others came from testers on real processes, and nearly all needed something that no seed drew.

| the bugs needed | a seed had |
| --- | --- |
| several packs, a removal and its rollback, a pack at a cut-off server | one pack, always derived from the first and repeated after the faults |
| the revocation of a console, an operator or a site's authority; a new key; a retirement | one revocation of one node |
| evidence that expires | a retention period of 21 days, in a run of three minutes |
| a refill | whole sites lost their disks, but no check required anything of their mirrors |
| one host's flood at two collectors | such traffic by chance, and an oracle that excused it |
| the alert store's coverage and listing | a list in memory |

## What changed, and what each part found

| change | result on release 0.2.3's protocol |
| --- | --- |
| the oracle excuses only what the guarantees do; `copied-floods`, `shared-ids` | 70 of 160 seeds failed, with a wrong invariant's included. `copied-floods` alone failed 4 of 60: N1 twice, and twice a flood that hides an episode (T79). N2 failed most seeds with `shared-ids` |
| sequences of packs, with a check of `retroactive` | 12 of 200 seeds had a wrong flag. The one that was traced had skewed clocks. Since the decider signs the flag, only S4 has failed |
| new keys | a new bug in the first `loaded` seed: [S1](../bugs/trust/S1-new-key-retains-revoked-entries.md) |
| short retention, sites' disks and clocks, the real alert store | no failure in 240 seeds |

On the new designs the seeds found [N24](../bugs/detection/N24-single-source-that-lacks-withheld-events.md) (about 1 seed in 150, marked `needs_flood_comparison`), [S3](../bugs/detection/S3-undeclared-copies-start-thinning.md) and [S4](../bugs/rules/S4-unknown-pack-is-live.md).
[S6](../bugs/detection/S6-refill-awaits-void-entries.md) and [S7](../bugs/detection/S7-missed-single-source-marks.md) took over a thousand seeds. `copied-bursts` was added after a tester had found false alerts under many requests for copies, and showed [S8](../bugs/detection/S8-uplink-change-ends-request-for-copies.md) in the fix. [S5](../bugs/detection/S5-proven-copies-outlive-a-revocation.md) came from a failed mutation: undoing T38 broke no seed, because the oracle let void copies make their node the single source.

## Undoing old fixes

One build had each fix behind an environment variable. Seeds ran from 0 until the first failure, and that seed passes without the change. Most old fixes have been rewritten, so each row undoes what does their job today.

| kind | what was undone | features | first failing seed |
| --- | --- | --- | --- |
| rule change | K6: a renamed rule keeps its identity | all | 0 (P4) |
| rule change | an earlier episode alerts if a former version has it too | all | 2 (P6) |
| rule change | T499: a rollback evaluates evidence from before the last timespan | all | 97 (a restart raised the alert) |
| revocation | T38: a site evaluates its facts again without the void ones | all | 0 (P6); none of 120 before the oracle ignored void copies |
| revocation | a site retains the history that the operator's server lacked | all | 31 (P4) |
| expiry | T25: only a time that two sites confirm expires data | `site-clocks` | 14 (P6); none of 100 with all features |
| expiry | evidence outlasts the retention period by the longest timespan and a margin | `short-retention` | 133 (P1) |
| refill | T74: a mirror refills a vessel | all | 28 (P4) |

These broke no seed. The runs were short, and a seed needs several rare things at once for each.

| what was undone | features | seeds |
| --- | --- | --- |
| T69: evaluation starts at the first missed change; T103: all is evaluated again after a losing pack | all | 120 each |
| a rule that returns within three days gets the episodes of its absence | all | 100 |
| T48: the gap of expired evidence | `short-retention` | 600, of which a tenth use it |
| T365: the gap of an interrupted refill; T366: a log whose last chunk is old | `site-disks` | 300 each |

## Unconfirmed leads

No seed reached leads 1, 4 or 6 of [verification.md](../measurements/verification.md). `site_alerts.rs` was written for the first, a vessel that does not list an episode of its own, and the check of P3 covers the second.
The third needs a saturated host, and simulated computation takes no time.

## Decisions

- **A pack is a set of eight changes,** each of which toggles. So a rule has at most two versions, the oracle keeps two indexes for it, and any pack is a rollback of some other.
  Random rule text would need a second rule compiler in the oracle.
- **The run shows which pack won.** Each pack's file is named after its publication. Predicting the winner would repeat the protocol's precedence in the check. A separate check bounds it:
  no durable later pack exists, and no revoked operator signed it.
- **"The previous pack" has two meanings** once a cut-off server publishes: by time, and by descent. An episode is required only under both.
- **Expiry needs short rules.** Evidence is kept for the retention period, the longest timespan and a margin, so a period of one minute expires nothing beside a rule of 24 hours.
  Those seeds omit five rules and run five times as long.
- **Each key of a host is a node of its own** for the oracle, as it is for the deciders (T101).
- **Only the console has the real alert store,** read through `/v1/alerts`. A node's store expires by the real clock, which would make seeds unrepeatable.
- **The run time was left alone.** A seed takes about 3 s of CPU on a busy machine. The profile is flat: the allocator has 8%, signatures about 8%, and no other function 3%.

## Wrong guesses

Each of these failed seeds, and the fault was the check's.

- An invariant said that a member with a role is alive. A member that answers but is not confirmed has a role, and is not counted as alive.
- A shore site that only dials out mirrors no other, so events do not survive there.
- After a node's disk is restored from a backup, its copies may be on stopped peers alone, and a decider cannot know them.
- An alert is marked `single_source` only for copies that existed at its decision. A later replay makes a true alert look false, and is no reason for a mark.
- An alert under a revoked operator's rule is listed, but a console with an empty disk cannot verify it.
- An event that is acknowledged under any later pack makes an episode live, even if that pack has another version of the rule.

## Excuses that remain wider than the guarantees

- The tolerance of 1% for flooded ordered and nested rules moves all events, not only the flooded node's, unless the episode needs no flooded node.
- An inner match that needs several events of one millisecond takes all that other steps could use, as in the evaluator.
- Two names of one event's copies are aliases (T80). No workload has them.
- A site that has lost all its disks learns of a revocation anew, and retains what the revoked node gave it meanwhile (1 seed in 1,100). Its nodes have the inputs of a site that was cut off all the time, and that must keep its history.
- An episode by node that is dated within a flood whose disk is lost need not alert ([N42](../bugs/detection/N42-replay-of-a-flood-after-the-loss-of-its-disk.md); 1 seed in 2,000).
- With a short retention, one wrong clock may expire data once the run is longer than the period.

## Runs

| build | seeds | failed |
| --- | --- | --- |
| 52944f2, less its journal | 0 to 499 | 2: N24, and a missed mark under wrong clocks, which was fixed |
| b5f1aae | 500 to 1999 | 15: 8 with N24, S6, 5 missed marks (S7), and a false alert 2 s after a port's only open node was emptied, which no longer occurs in that seed |
| 1942c13, with `copied-bursts` | 0 to 499 | 6: N24, and 5 with false alerts in a burst (S8) |
