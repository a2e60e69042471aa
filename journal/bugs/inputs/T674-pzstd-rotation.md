# T674: a rotation from pzstd is taken for plain text
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/`: `a_zstd_rotation_may_start_with_a_skippable_frame`
- Rerun: `pzstd_rotation` failed for the tester and passes now
- Cost: none known

The file input had its own list of magic numbers, without zstd's skippable frame. It now uses the decompressor's.
