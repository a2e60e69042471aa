# Upgrading from 0.1

## Problem

A fleet runs two releases for weeks, and 0.1's signed entries cannot be rewritten. Fixtures of stored files showed that old data
opens, but not that episodes survive when half of their evidence predates the upgrade.

## Test

`tests/system/upgrade.rs` lets 0.1 create and run two ports, two vessels and a console, and kills and upgrades one of them every 8 s.
One vessel stays cut off until the end. 450 attacks of nine or ten events span the upgrades, a third of them as JSON. Each first
half is sent twice, and each site gets a flood just before it is killed. 262 episodes must be listed once each, verified.

## What it found

Four of the first six runs missed 1 to 3 episodes, although the entity's score was 11. All were JSON attacks whose first half had been
acknowledged by both releases. The evaluator assumed that the releases never share a fingerprint, but for most JSON events they do.
Such copies were merged into one event, whose version was that of the copy that sorted first. The witness then took the version 2
copy of one event, for its host, and version 1 copies of the others. Only the larger group counts, so the witness failed its own check.

| option | finding |
| --- | --- |
| Count an event with copies in both versions outside both groups, and put both copies in the witness | Not built. The same scores, but changes to the filter and to the witness |
| Mask version 1 fingerprints inside the evaluator (chosen) | All copies of an event have one version, as the filter assumes. Stored and signed fingerprints are unchanged |

Four of four runs passed afterwards, on a contended machine.

## The built-in pack

A node without a published pack changes its rules with its executable. In one run with nine alerts up to 15 days old, the upgrade
raised no further alert and kept all nine verified. But 0.1 recorded evidence for the old correlations, so the procedure publishes
0.1's pack first.

## The operator's side

`tests/operations/upgrade` deploys with 0.1's package and manual, and then follows today's manual, including a rollback. Once,
0.1's own system tests were run against the new executable: 53 of 62 passed.

| finding | result |
| --- | --- |
| The manual said to wait until every site has the published pack, but its version equals the built-in one | It names the log line |
| `hmesh verify` without `--rules` refused every proof of 0.1's pack | It tries both built-in packs |
| Three tests expect the old pack; two count equal lines of one second twice; one does not retry a 503 after a start | Deliberate; in the changelog |
| Three tests depend on internals: when memory is reserved, when an offset is saved, and a synchronous log | Today's test had the last race too |

No flag, setting, metric or field of the API description has gone. Both releases accept the same 36 of 48 third-party Sigma files.
Of 10,238 parsed corpus lines, at most 9 have a changed field, apart from fractions of a second.
