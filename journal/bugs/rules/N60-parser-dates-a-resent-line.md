# N60: a line that a new parser dates counts again when it is resent
- Class: W
- State: open
- Found by: reading the code
- Test: `crates/hmesh-rules/tests/sigma/parsers.rs`: fails: `a_parser_changes_no_identity_of_a_line_that_it_dates`
- Cost: none, since nothing has changed

An event is identified by its time and its fingerprint. A [parser](../../design/pack-parsers.md) that sets `@timestamp` replaces the time of the line's header or shipper. So if a rule matched the unparsed line, and the
line is sent both before and after the parser's publication, it counts twice. No built-in rule matches an unrecognised line.

Keeping the header's time would count twice a line that two relays have stamped differently, which is the more common case. A fix needs the observation to carry both times. None was attempted.
