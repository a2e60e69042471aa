# T800: over 65,536 old dated archives hide the logs that are compressed during an outage
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/input/file/tests/archives.rs`: `thousands_of_old_archives_hide_no_new_one`. Release 0.3 replaced the code that this entry describes, and its tests ([file-input.md](../../design/file-input.md))
- Rerun: `many_dated_archives` failed for the tester and passes now
- Cost: none known

A regression of the fix of [T672](T672-log-hides-dated-archives.md), which no release had. Each archive became a missing log of its own, and these filled `seen_paths`. The first scan then searched for no rotation of any further log.

The first scan now ignores that limit, and open logs are entered first. An archive is no log of its own if the log that its name suggests is missing too, since that log's search finds it.
