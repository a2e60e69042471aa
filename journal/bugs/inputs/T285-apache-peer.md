# T285: Apache's failed logins over HTTP/2 are missed, and a user name forges their address
- Class: S
- State: fixed
- Found by: the formats tester, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `the_peer_of_an_apache_error_precedes_the_user_name`
- Rerun: `apache_error_lines` failed for the tester and passes now
- Cost: none known

Over HTTP/2 Apache writes `[remote ADDRESS:PORT]`, and the parser took the first ` [client ` anywhere in the line, which a user name can
contain. With `ErrorLog syslog` a line has no timestamp, and was not recognised.

The peer is now the first of the two fields, and must precede the message's code. `remote` counts only in a failed authentication, because
mod_proxy uses it for the backend. A line may start with `[MODULE:LEVEL] [pid `.
