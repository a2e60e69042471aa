# T10: a score query or a login of a scanner blocks the event loop
- Class: H
- State: fixed
- Found by: the rules tester, a model
- Test: `crates/hmesh-correlate/tests/correlate/costs.rs`: `a_score_query_keeps_to_the_read_budget`, `the_witness_of_a_nested_rule_keeps_to_the_read_budget`; `thinning.rs`: `the_builtin_pack_thins_a_scanner_but_publishes_its_login_at_once`; `crates/hmesh-proto/src/tests/archives.rs`: `a_peer_gets_a_score_that_takes_several_slices`
- Rerun: `hot_key_stall` already passed on 0.2, which thins its key. `large_key_stall`, with 4 million events that cannot be thinned, stopped acknowledgements for 1.6 s at a query and 4.0 s at a login on 0.2.1. A dev build of the fix stops them for 0.05 s and 0.26 s
- Cost: score queries of over 65,536 facts take turns, and read their first slice twice

With 5 million port touches of one address, 0.1 read them all in one call, for a score or for a nested rule's witness. Release 0.2 thins most such keys, but still read the others in one call.

Both reads are now resumable. The HTTP handler releases the mesh between the slices of a score, and an archive queues its peers' requests. A decider checks a sampled verdict, which needs the same score,
over several steps. The support of a nested rule continues as the engine's deferred work. The events of a witness are read in pages that shrink while they are far apart.

A crossing that took several slices is kept until a fact is inserted at or before its time. Otherwise a decider that waits for copies would ask again, take the suspended search for a refutation, and begin its wait anew.

[J14](J14-unbounded-reads-and-expiry.md) has the ring's remaining reads.
