# T14: expiry on a full disk unlinks unsynced chunks
- Class: L
- State: fixed
- Found by: the storage tester, a model
- Test: `crates/hmesh-store/src/logs/tests.rs`: `expiry_on_a_full_disk_keeps_unexpired_chunks_and_reports_no_damage`
- Rerun: `full_disk_expiry`, ported, failed before (0 of 50) and passes now
- Cost: on a full disk, a segment stays until its last chunk has expired

`delete_segment` moved a segment's unexpired chunks to the memtable and, on a full disk, unlinked the file at once. A restart before
space was freed lost them.

On a full disk, a segment with an unexpired chunk now stays. Wholly expired ones are still unlinked, which lets the node recover, and an
empty `expired-N` file keeps the next start from reporting them as missing (T24).

The original check passed on 0.2 without the fix, because 0.2 keeps a node's own evidence in separate segments, and the origin's copy
survived. The port sends the old evidence to the origin too, after a restart that begins another log, and sends 90,000 events to force a flush.
