# T4: unfinished handshakes lock new peers out
- Class: S
- State: fixed
- Found by: the stress tester, a model
- Test: `crates/hmesh-net/tests/transport/connections.rs`: `incomplete_handshakes_neither_exclude_nor_evict_a_peer_nor_use_its_rate_cap`
- Rerun: `incomplete_handshakes` failed before and passes now: the alert came 5 s after the heal
- Cost: a node may hold 2,048 unfinished handshakes beside its 2,048 connections. Answers to callers that are not yet authenticated do not count toward `max_wan_kbit_s`

Unauthenticated connections filled the one table of connections, and each repeated packet kept its entry alive.

They now have their own limit. Above half of it a caller must prove its address. At the limit, the address (or IPv6 /64) with the most handshakes loses its
oldest at once (`handshake_limit`), so a flood displaces only itself. Such a flood also used up a node's rate cap, and no longer does.
