# T153: Cisco IOS lines with an origin id and an uptime give no evidence
- Class: W
- State: fixed
- Found by: the tester of the input fixes, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `a_cisco_header_may_have_an_origin_and_an_uptime`, `an_sshd_failure_without_a_port_names_its_address`; `crates/hmesh-event/tests/parsing/time.rs`: `a_zone_after_an_old_year_is_not_a_tag`; `crates/hmesh-event/tests/parsing/envelope.rs`: `an_unrecognised_original_line_does_not_hide_the_message`
- Rerun: `parser_regressions:cisco_uptime` failed for the tester and passes now. `client_text` and `sshd_truncation` still pass
- Cost: none known

The fix of T44 allowed one word before a device's timestamp, and an uptime such as `3d04h` counted as a word. An uptime is now
recognised, and an origin of up to three words may follow a leading sequence number.

Three other regressions that the tester suspected are fixed with it. An sshd failure without `port` keeps its address unless the
message ends there. An unrecognised line in `event.original` no longer hides a known one in `message`. A zone after a year, as
in `10:00:00 2024 UTC:`, is not taken for a tag, which had made the year a host name.
