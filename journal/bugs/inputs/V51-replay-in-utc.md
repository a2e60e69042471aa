# V51: after a restart or reload, a file outside UTC counts 11 or 3 events for 6
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `tests/system/node/record_paths.rs`: `equal_lines_of_a_file_outside_utc_are_counted_across_a_restart`
- Cost: none

A file input replays the last MiB before its checkpoint, to restore its table of equal lines and the line that a repeat summary refers to. The replay configured the parser by itself, and forgot the zone.
So the restored times were off by the zone's offset: later equal lines were numbered from 0 again, and a summary was not paired with its copies.

Reading and replaying now take the parser from one function, and both frame and preview their records through `Batch`. The replay also started at an arbitrary byte, and parsed the rest of a line as a record. It now starts at a line.
