# T22: a damaged certificate frame keeps a log off the shore
- Class: L
- State: fixed
- Found by: the storage tester, a model
- Test: `crates/hmesh-proto/src/tests/read_errors.rs`: `a_node_without_peers_replaces_the_lost_certificate_of_its_own_log`, `a_mirror_fetches_a_log_again_whose_certificate_is_lost_or_whose_chunk_is_unreadable`
- Rerun: `certificate_frame` passes, as it did on 0.2 without this change
- Cost: none known

0.2 already dropped such a log from its coverage, so that the site's peers sent it again. A node without peers still lost the whole log to one
flipped bit. It now uses its current certificate, if that key has signed the log. Any other log without a certificate counts as unreadable (T20), so
that open subscriptions are asked for it too.
