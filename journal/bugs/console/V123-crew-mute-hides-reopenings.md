# V123: after any mute by the crew, a reopening ashore never reaches the vessel
- Class: W
- State: partly fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-alerts/src/tests/sharing_convergence.rs`: `a_crew_s_mute_prevents_a_reopening_on_board_only_if_it_covers_an_alert`
- Cost: a console's late mute that covers the reopening alert of a port leaves the incident open on board, as in V110
- Remaining: a vessel does not store who signed a mute. After a crew's mute it still misses a reopening for the end of a console's earlier mute, and one of an incident that has an unclosed muted alert on board

A vessel dropped the console's derived state if any mute followed its basis. A crew's mute is only a note ashore, so no basis included it.

A later mute now ends that state only if it can affect the reopening: the reason is the end of a mute, or the incident on board has a muted alert that no close covers.
Ignoring the crew's mutes would have reopened the incident on board for the very alert that the crew had muted.
