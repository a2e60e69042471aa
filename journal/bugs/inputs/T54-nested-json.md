# T54: JSON inside a journal entry or an envelope scores 0
- Class: W
- State: fixed
- Found by: the inputs tester, a model
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `a_json_record_is_recognised_inside_a_journal_entry_and_nested_wrappers`
- Rerun: `nested_json` passes on release 0.2 and now
- Cost: none known

Release 0.1 looked for JSON only directly after a syslog header. Release 0.2 had already replaced that with one loop that
removes any wrapper. Only the test is new.
