# T212: two kinds of rotation are read again
- Class: W
- State: fixed
- Found by: the tester of the last fixes, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/copies.rs`: `a_copy_is_not_read_again_at_any_step_of_copytruncate`; `crates/hmesh-ingest/src/input/file/tests/logrotate.rs`: `every_line_is_read_with_one_zone_whenever_the_follower_polls_or_restarts`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `rotation_reread` failed before and passes now
- Cost: the offsets file also lists finished rotations, usually two for each log, with the new field `is_finished`

Lines without a zone count twice if they are read again after a change of time zone. A `copytruncate` copy that `path` matches was opened from its
start before the truncation was seen. And a restart read a finished rotation again if any checkpoint of its log was older, as after two quick
rotations, or after late writes to the rotation of an idle log.

A file that is named as a rotation of an open file, and is a prefix of it, is now left for a later poll. After the truncation, the open file's
checkpoint resumes in it. If the copy lacks the last lines, one of the 64 previous checkpoints does. A finished rotation keeps its checkpoint
while a scan could open it.
