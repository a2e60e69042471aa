# T632: after a rotation over the descriptor budget, pending archives hold the descriptors, and no new file is opened
- Class: H
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/archives.rs`: `damaged_archives_keep_no_descriptor_and_are_reported_once`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `descriptor_deadlock:compress-520-330` failed for the tester and passes now, with at most 789 descriptors in its samples. `descriptor_deadlock:compress-600-330`, `renamed_archive`, `dated_log_compressed:kill`, `compressed_rotation_reread`, `copytruncate_partial_gzip` and `rotation_reread` pass
- Cost: none known

With a limit of 1,024 descriptors and 520 logs, one run of logrotate with `compress` exceeded the budget. When the old files closed after 5 minutes, the deferred archives
took their permits and never released them. New logs were not read, and the node could not save its file offsets. This was a regression of bc7df23, and was in no release.

A pending archive needed a second permit to resume after its known content, and stayed open while none was free. Its decoder also duplicated the descriptor without
a permit, so the process reached its limit.

A file, its decoder and its reopened content now share one descriptor and one permit. Each decoder reads at an offset of its own. The choice of where reading starts is unchanged.
