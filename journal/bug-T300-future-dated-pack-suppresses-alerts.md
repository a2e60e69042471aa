# T300: a pack from a clock that is ahead suppresses alerts after the clock is corrected
- Class: L
- State: fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes.rs`: `a_pack_from_a_clock_that_is_ahead_applies_from_its_arrival`, `a_pack_from_a_clock_that_is_ahead_applies_at_a_port_that_was_cut_off`, `a_pack_from_a_clock_that_is_ahead_applies_at_a_port_that_was_cut_off_with_a_vessel`, `a_port_s_outage_is_evaluated_under_a_future_pack_from_a_peer_that_reports_no_time`
- Rerun: `future_change_time` failed for the tester and passes now
- Cost: a new message, `PublicationTimes`, before each transfer of a pack. Three state values: `publication-arrivals`, `publication-known-times` and `control-contact`, which a delegate writes every 10 minutes. A node whose clock is behind evaluates more of the past
- Upgrade: an older node skips the message, and counts one `message_unknown` for each pack. A pack that comes from an older node is treated as in 0.2.1

Every node took the publisher's date for the time of the change. So live alerts were `retroactive` and went to no output, and a new rule was neither derived nor evaluated for the present.

Release 0.2.1 used the pack's arrival instead. That was too late at a site that was cut off, and a site that got the pack after the wrong date could not notice anything.

The server that accepts a pack now records the time if the date differs from it by over a minute (`context/publications.rs`). Whoever sends the pack on sends its clock and those times first, and
the receiver converts them to its own clock. Nodes derive, evaluate, thin and reopen settlements from the earlier of the time and the date. The signed rule keeps the date, so every release accepts the same verdicts.

If the sender reports no time, a delegate goes back to the last time at which it had the same control records as a peer in another site, and any other node to the arrival.
[T430](bug-T430-slow-peers-outvote-the-console.md) says which alerts are `retroactive`. [T327](bug-T327-revocation-under-future-dated-pack.md) is the same mistake after a revocation.
