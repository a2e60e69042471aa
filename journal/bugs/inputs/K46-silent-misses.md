# K46: documented formats are silently missed
- Class: W
- State: fixed
- Found by: a tester of release 0.1, a model
- Test: `crates/hmesh-event/tests/parsing/cases.rs`: `each_sample_has_its_expected_fields`; `crates/hmesh-event/tests/parsing/compression.rs`: `concatenated_streams_are_decompressed_and_truncated_ones_fail`
- Rerun: `hmesh parse` gives the expected fields for all 21 of the testers' sample lines. The SigmaHQ web rules were not rerun
- Cost: none known

Release 0.2 had already fixed this. Its parsers accept the listed wordings, headers and Windows and Zeek logins, and the
commands decompress by content.
