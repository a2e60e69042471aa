# T287: through RELP, nginx's syslog errors are missed and its access lines count twice
- Class: W
- State: fixed
- Found by: the formats tester, a model
- Test: `crates/hmesh-event/tests/parsing/client_text.rs`: `an_nginx_entry_is_parsed_if_a_relay_took_the_host_name_for_the_tag`, `an_access_line_counts_once_if_a_relay_took_the_host_name_for_the_tag`
- Rerun: `nginx_syslog_host` failed for the tester. It passes now
- Cost: the fingerprint of such an access line changes to the one that it has in a file
- Upgrade: if nginx logs to `/dev/log` without `nohostname`, an access line that rsyslog's RFC 5424 template delivers both to a 0.2.0 node and to an upgraded one counts twice. So does one that is sent again across the upgrade. Set `nohostname` first, or upgrade those collectors together

nginx writes its host name to `/dev/log`. rsyslog takes that for the tag, and leaves `nginx:` in the message. An error entry after such a
tag is now parsed, and has the identity that it has in a file.

An access line took `nginx:` for its virtual host, which entered its fingerprint. With a virtual host of its own, it was not parsed. The tag is
now removed there too.

Release 0.2.0 has signed two fingerprints for one request: one from the file, and one from RELP. No fingerprint equals both. The file's was
chosen, since its double count ends with the upgrade and the other would last.
