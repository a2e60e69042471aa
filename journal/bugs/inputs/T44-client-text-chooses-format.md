# T44: a client's text chooses the log format
- Class: S
- State: fixed; a limit inside nginx's error log
- Found by: the inputs tester, a model
- Test: `crates/hmesh-event/tests/parsing/error_log.rs`: `a_source_gives_no_evidence_after_an_nginx_entry_and_is_named`, `a_named_source_stays_blocked_in_the_next_connection`, `the_format_of_a_pattern_does_not_admit_lines_of_an_error_log`; `crates/hmesh-event/tests/parsing/declarations.rs`: `a_declared_format_gives_the_events_of_auto_and_of_no_other_format`
- Cost: an undeclared source that contains nginx's error log gives no evidence, even of real failed logins
- Remaining: a client can forge lines of the declared format in an error log that is declared, and in the output of `sshd -e`. A node sees the rest of an entry without its start, up to 2 KB, if a shipper's batch ends inside it and the next goes to another node, to a restarted one, or names no path or tag
- Upgrade: a netfilter line with neither the kernel's tag, an uptime nor ulogd's header needs a prefix in brackets or of at most two words
- Upgrade to 0.3: send nginx's error log through its own `syslog:` target, or declare it as `web_error`

## Release 0.3

A source gives no evidence after an entry about a connection, and is named in the input's health ([declared-format.md](../../design/declared-format.md)). With real nginx and `path = "*.log"`, 0 of 10 forged addresses alerted.

**The limit.** In one history, nginx wrote two entries. In the other, it wrote one whose URL contains the second. The bytes are equal, so the second gives no evidence.

## Release 0.2

A Host header started a CEF record or broke the line as JSON, an SSH banner was read as a netfilter line, and `%0a` in a URL
wrote any line into nginx's error log.

A message that starts with `[VHOST ]ADDRESS - ` is now tried as an access line before anything else, whatever its first word.
CEF without `CEF:` needs a line without a tag. The untagged netfilter, Cisco and BIND formats no longer accept a sentence
before them. `formats/nginx_entries.rs` follows each source's last nginx entry: the lines up to its `client:` part are text,
and a file of such entries admits only access lines ([T151](T151-nginx-access-lines.md)) within an entry's 2,048 bytes.

nginx ends a user name at its first colon (`ngx_http_auth_basic_user`), so no name can imitate `, client: `. A failed basic authentication
therefore keeps its address even if a long URL truncates the entry, or the request quotes a second `, client: `. An earlier version of this
file and an expected failure assumed a colon in the name. That test now forges its entry through the URL.

No parser can fix the rest. Take any real log of 2,048 bytes that starts with `open() "/a" failed …, client: …`. One request gives the same
bytes: its URL is `/a` and the rest of that log, percent-encoded. nginx writes the decoded path, truncates the entry at 2,047 bytes, which
removes the true client and request, and adds a newline. The later lines must count in the first execution and not in the second. The
documented path matches only access logs.
