# T510: a restart reads the rotation of an absent or numbered log again
- Class: W
- State: fixed
- Found by: testers' leads, reproduced by a developer; all models
- Test: `crates/hmesh-ingest/src/input/file/tests/logrotate.rs`: `every_line_is_read_with_one_zone_whenever_the_follower_polls_or_restarts`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `numbered_rotation_fuzz:zone-2` doubled lines in 17 of 36 logs on 0.2.1. It passes now, as do `:zone-1` and `:zone-3`
- Cost: the offsets file keeps the newest finished rotation even if its log is gone

Lines without a zone count twice if they are read again after a change of zone. With `nocreate` and `compress`, a log has no reader, so the checkpoints of
its finished rotations were dropped, although the next start searched from an earlier time. With `extension .log`, `a_100234.1.log.gz` is named as a
rotation of both `a.log` and `a_100234.log`. Its checkpoint was kept by the times of one log, and the other's search opened it.

A finished checkpoint now stays while any search could open its file, before or after a restart. A rotation belongs to the more specific of two followed logs.
