# T50: equal lines of several servers count as one event
- Class: W
- State: fixed for declared hosts; a limit without them
- Found by: the inputs tester, a model
- Test: `tests/system/node/declarations.rs`: `equal_lines_in_the_files_of_two_web_servers_are_two_events`, `a_file_without_host_names_and_an_error_log_are_named_problems`; `crates/hmesh-correlate/tests/correlate/declared_hosts.rs`; `crates/hmesh-sim/tests/simulation/promises.rs`: `equal_lines_of_declared_hosts_break_no_promise`; the limit: `crates/hmesh-event/tests/parsing/identity.rs`: `undeclared_equal_lines_count_once_because_they_may_be_copies`
- Cost: one more field in each observation of a declared input. A wrong declaration counts a copy as an event
- Remaining: undeclared equal lines of one second count once. A file input whose matching lines name no host is reported as `undeclared_host`
- Upgrade to 0.3: set `host` in each input

## Release 0.3

An input declares who wrote its lines, which the bytes cannot tell ([declared-host.md](../../design/declared-host.md)). Three real nginx servers, probed in parallel, alerted for 10 of 10 addresses.

**The limit.** In one history, two web servers log one request each. In the other, one server logs it, and a log server copies the line. Without a declaration, both nodes read
the same bytes in both. The mesh takes the lower count.

## Release 0.2

A line's identity is its message and second. One sign separates equal lines without risk: different positions in one log. That is now used
for shipped files and journals as well as for a node's own files. Each other sign also occurs among copies of one event:

| Sign | Two events | One event, with the same input at every node |
| --- | --- | --- |
| Own files of two nodes | two web servers | a web server, and a log server whose rsyslog writes `%msg%` to a file |
| The same, with different earlier lines, paths or offsets | the same | that file also has other servers' lines, or is rotated at another time |
| Two shippers, or two journals | two web servers | the same log server, with a shipper, or with the journal as its output |
| Two host names, in two connections | two hosts | syslog-ng replaces the host with the previous hop's name (`host-replaced` in `identity.ndjson`, [T80](../detection/T80-relay-renames-host.md)) |
| Two host names or milliseconds, in one connection | two hosts behind a relay | an aggregator forwards two relays' copies ([T156](T156-relay-copies.md)) |
| The node's own host name in its own file | two servers | two log servers, each of which writes its own name |

**No fix exists.** In each row, both executions give every node the same bytes, through the same inputs, at the same times. Every node
therefore answers alike in both, whatever its fingerprints and its evaluator are. One execution needs two events and two sources, and the
other one of each. P1 puts "never inflate" first.

**First attempt.** Numbering the equal lines of one connection by host name and millisecond counted relays' copies twice, and was undone (T156).

**Second attempt.** A line without a header in a node's own file got a fingerprint of that node's own. `equal_access_lines` then passed: 10 of 10
scanners alerted. `identity` failed in three cases, where a file's line also arrives over syslog. An evaluator that pairs files with network copies
could repair those, but not the first row, which was then run. A real rsyslog copied one server's access log to a second node's file, and the two files
were equal byte for byte. Four probes of that one server scored 176 instead of 88, and raised a false alert. Release 0.2.0 scores them 88.
