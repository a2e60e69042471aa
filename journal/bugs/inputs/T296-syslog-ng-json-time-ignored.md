# T296: syslog-ng's JSON envelope gets the time of receipt, so its copies count twice
- Class: W
- State: fixed
- Found by: the formats tester, a model
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `a_syslog_ng_envelope_has_the_time_of_its_line`
- Rerun: `syslog_ng_json_time` failed before and passes now
- Cost: none known
- Upgrade: syslog-ng's `format-json` records now count at their `ISODATE` or `DATE`. `DATE` has no zone, so set the input's time zone to the sender's. A 0.2.0 node still uses the time of receipt, so its copy counts once more unless that is the same second.

`$(format-json --scope rfc5424)` states the time in `DATE`, or `ISODATE` if asked. The parser read the envelope's other fields but not these, so 4 lines sent to two nodes 2 s apart counted 8.

Both fields now date an object that has `MESSAGE` and no other time. Without `MESSAGE`, a `DATE` is an application's own field, and is ignored as before.
