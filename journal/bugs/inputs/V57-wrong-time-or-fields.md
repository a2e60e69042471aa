# V57: eleven kinds of supported lines get a wrong time or address, or no fields
- Class: W
- State: partly fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-rules/tests/sigma/parsers.rs`: `a_line_of_each_kind_has_its_expected_fields`, `a_line_with_a_new_time_or_identity_records_its_previous_one`
- Cost: a PAN-OS rule that logs only the start of sessions gives `log` and no longer `allow`. A matched line whose time a stated zone changes carries a mark
- Remaining: FTD's 430002 and 430003, and Sophos's `Start` and `Stop`, are each an `allow`. A device may log either alone. Other timestamps ignore a header's offset ([V115](V115-header-zone-merges-events.md); expected failure: `a_headers_offset_applies_to_a_timestamp_outside_the_content`)
- Expected failure: `the_start_and_the_end_of_an_ftd_connection_are_one_allow`, `the_start_and_the_stop_of_a_sophos_connection_are_one_allow`

The samples are model-written. PAN-OS's columns were checked against its field lists, and the lines of OpenVPN, pfSense and pam_winbind against their source.

| kind | cause | fix |
| --- | --- | --- |
| a stated offset is ignored | a timestamp inside a message always had the input's zone | A parser's `@timestamp`, or a CEF time, takes a syslog header's offset if the two clocks then agree within 5 minutes, or if the input's zone would put it further after the header than that offset puts it before. A relay in another zone meets neither. A parser's `event.timezone` (PAN-OS's high-resolution column, Sophos) and CEF's `dtz` apply outright |
| pfSense's `ADDRESS[X-Forwarded-For]` | not in the pattern | read. A success's user name is an account, so the header cannot make it ambiguous |
| OpenVPN's own file | `TLS:` was taken for a tag, and `us=` or an IPv6 prefix hid the line from the selector | selected. A deferred login is a `login_detail` |
| Traefik's private hop | the parser took the last address | a list in `source.ip` is resolved as in an access line |
| auditd's `id=1000` | the enriched `ID` was not read | read. A raw log has no name there |
| MikroTik's marks, PAN-OS's unquoted login and `x-fwd-for:` user | not in the patterns | read, and no user |
| a session counts twice | PAN-OS's `start` record, and FortiGate's `start` and statistics, were `allow` | they are `log` |

A corrected time changes the event's identity. Its mark has the time in the input's zone, which pairs it with an entry of 0.3.3 and with a copy that lacks the header.
