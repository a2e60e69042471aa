# T101: two authorities issue one name, and its two nodes count as one source
- Class: L
- State: fixed
- Found by: a tester of this round, a model, after a lead of the operator tester
- Test: `crates/hmesh-proto/src/tests/networks.rs`: `two_keys_with_one_name_are_two_sources`, `each_of_two_keys_with_one_name_is_one_source_across_restarts_and_copies`
- Rerun: `duplicate_name` failed before and passes now, as does `duplicate_name:restored_ca`
- Cost: one lookup for each piece of the own site's evidence, and the certificates of its logs are read at the start; not measured. No format change
- Upgrade: if `cloned_key` is reported, upgrade the consoles first. By its code, a 0.2.0 console quarantines a verdict whose only two sources have one name, and then gets no other for that episode

A node's id is the hash of its site and name, and an authority knows only the names in its own directory. So the office and a site
authority, or a restored CA, can give one id to two keys. An attack that spanned only those two nodes raised no alert.

A source is now a node id together with a key. Both nodes are in one site, whose nodes have the certificates of all its logs. They give
each log of a second key an alias for the two-source tests, and the check of a verdict does the same with the certificates in its proof.
The ring gets no keys, so it still sees one node, and leaves these episodes to the site. The console still reports `cloned_key`, because
membership and lookups of original lines know one node for each name.

Preventing the second enrolment is impossible: a restored CA has the state in which it rightly issued the name before. The expected-failure test
that demanded it was removed. Refusing the second node's events was rejected, as that loses its syslog, which counts with every third node.
