# N6: records of supported sources give no evidence through some shippers
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/windows.rs`: `string_inserts_get_the_names_of_their_event`, `the_openssh_channel_is_parsed_through_any_shipper`; `crates/hmesh-event/tests/parsing/shipper_times.rs`: `a_decoded_cef_record_is_classified_with_or_without_its_line`, `the_unset_clock_of_a_cisco_device_yields_to_the_relay_or_the_receipt_unless_it_agrees`
- Cost: two relays' copies of a line from a wrong, unset Cisco clock count twice if the relays stamp different seconds
- Remaining: `StringInserts` of other events than the 22 listed ones stay unnamed. Windows events as XML are not read

Fluent Bit sends an event's data as a list without names. Filebeat's `decode_cef` sets `source.ip`, which made the record an ECS document, but sets no category. OpenSSH for Windows puts sshd's message in an event's
`payload`. A Cisco device whose clock was never set dated its lines in March, so they were rejected as too old.

The search for the whole kind also found the Windows events of Vector, the OpenTelemetry Collector and Fluent Bit's `winlog`, rsyslog's `jsonmesg`, NXLog's parsed syslog, and Fluent Bit's renamed journal fields. All are mapped now ([shipper-times.md](../../design/shipper-times.md)).
