# V19: a heal repeats all watches at once, and overflows the send queue
- Class: H
- State: fixed
- Found by: an independent test of the system's limits, by a model
- Test: `crates/hmesh-proto/src/tests/watches.rs`: `a_heal_repeats_the_watches_one_window_at_a_time`, `a_burst_of_a_watched_key_arrives_once_and_repeats_none_of_its_stored_facts`, `a_claimed_verdict_is_awaited_while_its_feed_delivers_other_messages`, `a_verdict_that_is_claimed_after_its_watch_has_started_is_requested`
- Cost: a new link takes one round trip for every 500 watches that it repeats. A feed server that claims a verdict and sends other messages postpones its watch by 30 s, or by 150 s for a closed window

With 35,000 watched keys of 2,000 bytes, a cut of 15 s stopped cross-site detection for as long as it was observed.

A new feed got every started watch at once, on a channel without flow control. Beyond 64 MiB the transport closed the connection, and the owner dialled and repeated them all.

Every request for a page or a verdict now passes [its site's window](../../design/request-windows.md#watches), and a watch counts by the size of its key. The same mistake had other forms:

- After 2 s without a claimed verdict, an owner fetched the facts. It now waits while that channel delivers anything.
- A congested holder sends a claim instead of a verdict, and an owner ignored the claim if its watch had started. It then decided the episode again.
- When 16,384 new facts waited for a link, the holder sent all stored facts of all their keys again. It now pages only through what it has skipped, and only for the busiest keys.
- Deferred shards waited until every queue had room, so one rule starved the late episodes of the others.
- An owner forgot its checked verdicts with each partition that it lost.
