# J10: equal lines count once, and caps undercount silently
- Class: W
- State: partly fixed
- Found by: a model that read the journal
- Test: `crates/hmesh-event/tests/parsing/identity.rs`: `equal_lines_at_different_positions_of_a_shipped_log_count_as_in_the_file`, `offsets_that_restart_within_a_second_add_no_event`, `positions_separate_no_lines_of_two_logs_or_of_another_machine`, `a_line_reports_that_its_equal_lines_may_have_been_evicted`; `tests/system/node/identity.rs`: `a_line_with_too_many_repeats_is_counted_as_a_drop`; `tests/system/node/inputs.rs`: `an_event_with_too_many_array_elements_is_counted_as_a_drop`; expected to fail: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `equal_lines_of_one_connection_are_separate_events`, `a_repeat_summary_counts_in_full`
- Rerun: `array_limit`, `identity`, `copy_inflation`, `relay_copies` and `shipper_restart` pass. Four equal lines in Filebeat's envelope, partly sent again and to a second node, were 1 event on 0.2.0 and are 4 now
- Cost: up to 16 KB for each stream with matched lines. If a relay writes one line twice to a file, without a header, and Filebeat ships that file, it counts twice, as it does if a node reads the file
- Remaining: equal lines of one second over the network count once, unless they state their positions and are close together in one connection or request. The caps still undercount, and each has a counter
- Upgrade: equal lines from Filebeat and journald now count separately, so such scores rise

**Positions.** Filebeat states a line's file and offset, and journald an entry's microsecond. No relay changes them. Equal lines at rising
positions of one log now get the numbers that a node reading the file gives them; any other gets 0, as in 0.2.0. So the numbers in use never
exceed the lines in that log, after any retry and at any mix of releases. Lines whose header names another machine are not numbered,
because a relay's file can hold two copies ([T156](bug-T156-relay-copies.md)).

**Without a position, no fix exists.** `relp_equal` sends the same bytes three times in one session. After a reconnect, librelp sends its
unanswered frames again with new transaction numbers (`relpSessTryReestablish`), and rsyslog repeats its batch, in the same session. So one
event and three give a node the same frames. [T50](bug-T50-equal-lines-of-several-servers.md) has the cases with different headers.

**Caps.** `hmesh_drops_total` counts `array_limit`, `repeat_limit` and `equal_line_limit`. The last is an upper bound, as an evicted line is
not known. The limit of 1,000 stays: each repeat is a signed entry, so without one a line of 100 bytes could demand 4 billion.
