# The times, zones and identities that shippers state

## Problem

A shipper's time is either that of the event or that of reading, under the same field names. Release 0.2 let a line's own timestamp win, and otherwise took the first field of a list. That gave
[N5](../bugs/inputs/N5-time-of-reading.md) and [N7](../bugs/inputs/N7-stated-zone.md).

| shipper | its time | checked against |
| --- | --- | --- |
| Fluent Bit | `date` is the time of reading. `TimeCreated` has an offset and no fraction | `in_winevtlog/pack.c`; records of `in_winlog` in its issue tracker |
| Filebeat | `event.timezone` is the offset at the moment of reading. `decode_cef` replaces `message` and sets no category | `add_locale.go`, `decode_cef.go` |
| Vector | `timestamp` is a Windows event's creation time | `windows_event_log/parser.rs` |
| OpenTelemetry Collector | `system_time`. Its syslog parser assumes UTC. Its journal entries lack `__REALTIME_TIMESTAMP` | `windows/xml.go`, `parser/syslog/config.go`; its issue tracker |
| NXLog | `EventTime` is local, with or without an offset | its manual |
| rsyslog | `timereported` has an offset, and the line is in `msg` | a real rsyslog's `%jsonmesg%` |
| Windows | the order of each event's data | the OSSEM data dictionary |

Only rsyslog was run. The fields of Logstash, syslog-ng, Vector's other sources and Fluent Bit's journal input are from a model's memory of their manuals.

## A Windows event counts at the start of its second

Copies must have one time, and Fluent Bit has no fraction. Keeping Winlogbeat's milliseconds would have kept the identities of 0.2, but a machine with two shippers would count twice for good.

## A parsed time gives a zone, not a time

| option | result |
| --- | --- |
| The envelope's time wins over a line without a zone | Fluent Bit sends its time of reading as an OTLP record's time. That would be N5 again |
| Round the difference to a zone's offset | A backlog of one hour looks like another zone |
| Take the difference only if it is a multiple of 15 minutes, and the shipper has evidently parsed the line | Chosen |

"Evidently" means an OTLP record's own time, or an envelope with the line's tag. The match is exact to the millisecond, and within 2 s for OTLP, whose senders may date a line as they emit it.
By chance, that misdates 2 of 900 lines in a backlog of between 15 minutes and 12 hours that an OTLP sender dates by reading. The figure is computed, not measured.

The line keeps its own second, so it equals its copies on other paths.

## Cisco's unset clock

`*` says that the clock is not authoritative, not that it is wrong. Always taking the relay's time would count two relays' copies twice, for devices that worked in 0.2. So the device's time stays if it is within a minute of the relay's.

## Cost

Instructions for one line, counted with Cachegrind, in 0.2.3 and with declared formats and these changes: sshd through syslog 3,727 and 3,785; an ECS document 2,082 and 2,177; Filebeat's envelope 15,165 and 16,127.
A first version looked for an envelope's tag three times, and took 19,299.
