# V142: one host's events under two different relay names pass for two hosts
- Class: W
- State: open
- Found by: a draft test of the fix of V137, also with that fix off. It was not shown on real processes
- Test: `crates/hmesh-proto/src/tests/aliases.rs`: the expected failure `one_host_is_one_source_although_two_relays_have_renamed_it`, and its counterpart `two_hosts_are_two_sources_although_one_relay_has_renamed_both`
- Cost: none
- Remaining: all of it. The evidence allows no fix
- Workaround: make relays keep the host names

Two relays each give a part of one host's events their own name. The events then have the hosts `{crane, relay-a}` and `{crane, relay-b}`, which pass the test of two sources by host, and raise an alert.

Two hosts whose events one relay has renamed give `{relay, crane}` and `{relay, gate}`, and must alert. The two tests submit the same events to the same nodes, and differ only in the three names.
Nothing in a line says which name is a relay's, so any rule treats both alike. Requiring disjoint sets of hosts would replace this false alert by a missed one, whenever one collector gets the relayed copies of all hosts.
