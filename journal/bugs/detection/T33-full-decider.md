# T33: with the console down, one site's full disk hides alerts between two healthy sites
- Class: P
- State: fixed
- Found by: the storage tester, a model
- Test: `crates/hmesh-proto/src/tests/notices.rs`: `the_sites_of_an_episode_serve_it_if_its_decider_cannot_sync`
- Rerun: `full_decider` failed before (88 of 90) and passes now
- Cost: such an alert is served about 2.5 s later than usual

An owner's unsynced verdict cancelled the other owners' decisions, but only its own site would serve it, after a sync. Release 0.2 ranked a
failed disk last, which left the verdicts decided before the first failed sync, and all those of a disk that hangs.

A verdict that is still unsynced after 2 s now goes as a notice to the shore sites whose evidence it uses, and they serve it
(`ring/notifier.rs`). Holding every verdict back until its sync would have put an fsync on each alert's way to the console.
