# N7: a zone or time that a shipper states loses to the input's zone
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/shipper_times.rs`: `a_stated_zone_or_time_wins_over_the_zone_of_the_input`, `a_time_of_reading_or_an_unknown_zone_leaves_the_zone_of_the_input`, `an_input_zone_that_agrees_with_the_offset_dates_a_line_from_before_summer_time`
- Cost: a shipper that states a wrong zone now overrides a right `time_zone`. If an OTLP sender dates lines by reading, those that are a whole number of quarter hours old, within 2 s and 12 h, get the time of reading
- Remaining: Filebeat's offset is that of the moment of reading. A backlog across a change of the clocks is an hour off, unless the input's zone is the host's
- Upgrade: check the zones of shippers that parse syslog timestamps. The OpenTelemetry Collector's `location` is UTC by default

A line's own timestamp always overrode its envelope's, and was read in the input's zone. Hosts in two zones behind one input were hours apart, so their episode was missed.

The shipper's zone now applies to every timestamp of the line that has none ([shipper-times.md](../../design/shipper-times.md)).
