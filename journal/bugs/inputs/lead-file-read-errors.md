# Lead: a read error drops an archive, and zeros after half a line join two lines
- Class: L
- State: fixed
- Found by: reading the code, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/archives.rs`: `a_read_error_at_any_step_drops_no_rotation`; `crates/hmesh-ingest/src/input/file/tests/delimiters.rs`: `a_hole_after_half_a_line_joins_no_lines`
- Cost: an archive is tried again 30 s after a read error
- Remaining: a run of one to three zeros stays inside its line, because UTF-16 has such runs

An error of the system now never finishes a file; only the decoder's own errors end an archive's content. Four or more zero bytes end a record, and the half line before them is counted as `partial_line`.
