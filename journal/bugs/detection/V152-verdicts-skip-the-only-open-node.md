# V152: an alert never reaches the console through a site's only open node
- Class: L
- State: open
- Found by: the simulator
- Test: none yet. On aa58b0b7, `cargo run -p hmesh-sim --example simulate -- --seed 920014` breaks P5. The seed passes on 0.3.4, with other timing, but 0.3.4 has the same `verdict_relay.rs` and `site/retention/`
- Remaining: all of it. By the code, a restart of the server delivers the verdict, because the deleted positions of verdicts are not stored

A server without the history relays the verdicts that it lacks from the archives, and does not store them. `handle_page` records them as deleted, so its subscriptions count them as covered,
and its later copy of the history omits them. With that copy complete, `reconcile_floor` stops calling `relay_verdicts`. No later subscription gets those verdicts from this server.

In the seed's trace, host 6 decides an episode at 31.3 s. Host 0, with the extent `Unarchived`, relays the first three verdicts of that log at 34.7 s, and claims them in its subscription at 41.8 s.
Its link to the console fails at 45.0 s. It has the history at 61.2 s. The console subscribes again at 67.3 s without the three, and host 0 requests no page.
