# T287: through RELP, nginx's syslog errors are missed and its access lines count twice
- Class: W
- State: partly fixed
- Found by: the formats tester, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `an_nginx_entry_is_parsed_if_a_relay_took_the_host_name_for_the_tag`; expected to fail: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `an_access_line_counts_once_if_a_relay_took_the_host_name_for_the_tag`
- Rerun: `nginx_syslog_host` failed for the tester. Its error log case passes now, and its access log case still fails
- Cost: none known
- Remaining: if nginx logs to `/dev/log` without `nohostname`, an access line counts twice when it arrives both through rsyslog's RFC 5424 template and from a file

nginx writes its host name to `/dev/log`. rsyslog takes that for the tag, and leaves `nginx:` in the message. An error entry after such a
tag is now parsed, and has the identity that it has in a file.

An access line takes `nginx:` for its virtual host, which enters its fingerprint. Release 0.2.0 has signed two fingerprints for one request: one
from the file, and one from RELP. A new node that keeps the second counts twice beside a file. One that changes it to the first counts twice
beside a 0.2.0 node that receives the same RELP message, or when the message is sent again after the upgrade. No fingerprint equals both, so the
fingerprint is unchanged. A release that need not run beside 0.2.0 can remove the tag.
