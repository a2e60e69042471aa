# V89: a server that has deleted old evidence answers that its site has no copies
- Class: W
- State: fixed
- Found by: the simulator, seed 30124 of 0.3.3
- Test: `crates/hmesh-proto/src/tests/small_servers.rs`: `a_small_server_leaves_a_request_for_deleted_copies_to_an_archive`
- Cost: one more hop inside such a site

A port's only servers had left their old evidence to the archives. After a revocation the ring loaded a key again, without the originals, and the server answered the request for copies from its own index, as complete and empty.
Only a decider's request about its own site went to an archive.

Any node that lacks the history of the events' times now passes the request to a complete archive. A mirror that lacks it asks the site.
