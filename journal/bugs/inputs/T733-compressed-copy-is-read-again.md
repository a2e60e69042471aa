# T733: the archives of logrotate's `copy` are read again
- Class: W
- State: fixed
- Found by: a tester's lead, reproduced by a developer; both models
- Test: `crates/hmesh-ingest/src/input/file/tests/archives.rs`: `a_compressed_copy_of_the_start_of_its_log_gives_no_line_another_zone`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `copy_rotation_fuzz:zone-1` doubled lines in all 8 logs with `delaycompress` on 0.2.2. It passes now, as does `:zone-2`
- Cost: a new archive is compared with its open log, up to the first block of 64 KiB that differs

`copy` leaves the log whole, so an old copy ends before the log's checkpoint. Once it was compressed, no checkpoint matched, and it was read from its start. After a change of zone, its lines without a zone counted twice.

An archive now starts at its end if all its bytes equal the start of its open log, before that log's offset. Lines that are still unread may be read from both the log and a copy, in the same zone, which counts them once.

Another lead said that `nocreate` with `compress` had doubled two logs. It did not repeat on 0.2.2 in nine runs of `nocreate_rotation_fuzz`, with 48 such logs each.
