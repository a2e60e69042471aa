# J12: a half-written last line counts after a delay
- Class: W
- State: fixed
- Found by: a model that read the journal
- Test: `tests/system/node/inputs.rs`: `a_partial_line_blames_nobody_and_counts_once_when_it_is_complete`
- Rerun: `partial_lines:file_restart` is its only check; see T49
- Cost: the last line of a saved file does not count if it has no newline ([T49](T49-partial-lines.md))

After 2 s or an hour, a line without a newline was taken as whole, so `10.0.0.1` was blamed for `10.0.0.12`. Such a line is
now rejected if an address, a port or a name reaches its end. The offset stays before it, so it counts once the writer
completes it.
