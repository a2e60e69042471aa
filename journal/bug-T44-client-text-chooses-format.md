# T44: a client's text chooses the log format
- Class: S
- State: partly fixed
- Found by: the inputs tester, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `the_virtual_host_does_not_choose_the_format`, `a_line_that_another_program_quotes_is_not_parsed`, `the_text_after_a_newline_in_an_nginx_entry_is_not_a_line`, `a_file_of_nginx_entries_admits_no_other_format_after_an_imitated_end`, `a_long_url_hides_no_nginx_authentication_failure`; expected to fail: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `a_url_with_a_newline_forges_no_nginx_entry`, `a_url_with_a_newline_forges_no_access_line`
- Rerun: all four variants of `client_text` (a copy that loads the rules of 0.1, as the built-in pack has changed) failed before and pass now
- Cost: a few comparisons for each line, not measured
- Remaining: a client can still write a whole entry, in that log's own format, into an nginx error log file or the output of `sshd -e`. If it imitates the end of an nginx entry, it can write an access line too, and any format if the lines arrive without a file name. Logging through syslog escapes the newline. An entry that a 2,000-byte user name truncates contains no address
- Upgrade: a netfilter line with neither the kernel's tag, an uptime nor ulogd's header needs a prefix in brackets or of at most two words

A Host header started a CEF record or broke the line as JSON, an SSH banner was read as a netfilter line, and `%0a` in a URL
wrote any line into nginx's error log.

A message that starts with `[VHOST ]ADDRESS - ` is now tried as an access line before anything else, whatever its first word.
CEF without `CEF:` needs a line without a tag. The untagged netfilter, Cisco and BIND formats no longer accept a sentence
before them. `formats/nginx_entries.rs` follows each source's last nginx entry: the lines up to its `client:` part are text,
and a file of such entries admits only access lines ([T151](bug-T151-nginx-access-lines.md)) within an entry's 2,048 bytes.

nginx ends a user name at its first colon (`ngx_http_auth_basic_user`), so no name can imitate `, client: `. A failed basic authentication
therefore keeps its address even if a long URL truncates the entry, or the request quotes a second `, client: `. An earlier version of this
file and an expected failure assumed a colon in the name. That test now forges its entry through the URL.

No parser can fix the rest. Take any real log of 2,048 bytes that starts with `open() "/a" failed …, client: …`. One request gives the same
bytes: its URL is `/a` and the rest of that log, percent-encoded. nginx writes the decoded path, truncates the entry at 2,047 bytes, which
removes the true client and request, and adds a newline. The later lines must count in the first execution and not in the second. The
documented path matches only access logs.
