# N5: a record is dated and identified by the time at which its shipper read it
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/windows.rs`: `an_event_is_its_computer_channel_record_id_and_second_through_any_shipper`; `crates/hmesh-event/tests/parsing/shipper_times.rs`: `a_record_with_a_time_of_its_own_is_the_same_event_whenever_it_is_read`
- Cost: a Windows event counts at the start of its second, so the events of one second are simultaneous for ordered rules
- Remaining: an object whose own time has an unlisted field name, or an ECS object to which Logstash adds `@timestamp`, is dated by its shipper
- Upgrade: Windows events, and objects with a time of reading, have new identities. One that both 0.2 and 0.3 acknowledge counts twice, so let shippers empty their queues first

Fluent Bit's `date` preceded `TimeCreated`, and was part of the identity. A backlog of ten days became one burst, and a second reading doubled each score.

The same held for Vector's `timestamp`, and for the `@timestamp` that Logstash adds to the JSON of NXLog, rsyslog, syslog-ng and Suricata. A record's own time now wins, and the time of reading is then no part of its identity ([shipper-times.md](../../design/shipper-times.md)).
