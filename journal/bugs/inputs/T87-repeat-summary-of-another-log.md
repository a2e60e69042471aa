# T87: `last message repeated` multiplies another log's line
- Class: W
- State: fixed
- Found by: the clients tester, a model
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `a_repeat_summary_applies_only_to_its_own_file_and_sender`
- Rerun: `last_message_of_other_stream` passes now
- Cost: none known

The previous line was kept by the header's host alone, which may be empty or shared by two files. It is now also kept by the
UDP sender, and by the envelope's host and path.
