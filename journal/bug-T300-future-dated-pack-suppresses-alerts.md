# T300: a pack from a clock that is ahead suppresses alerts after the clock is corrected
- Class: L
- State: partly fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes.rs`: `a_pack_from_a_clock_that_is_ahead_applies_from_its_arrival`, `a_pack_from_a_clock_that_is_ahead_applies_at_a_vessel_that_was_cut_off`, `a_pack_that_is_still_dated_ahead_at_the_heal_applies_from_the_start_of_a_port_s_outage`; expected to fail: `a_pack_from_a_clock_that_is_ahead_applies_at_a_port_that_was_cut_off`
- Rerun: `future_change_time` failed for the tester and passes now
- Cost: two more state values, `publication-arrivals` and `control-contact`, which a delegate writes every 10 minutes. A delegate that returns from an outage to such a pack can alert on episodes of that outage from before the publication. A node whose clock is behind evaluates more of the past. Until the wrong date, no alert of a changed rule is `retroactive`, so the outputs get them all
- Remaining: a port that is cut off during such a publication can miss its own episodes of the changed rules from before the heal, if the heal follows the wrong date or another site was cut off with it

Every node took the publisher's date for the time of the change. So live alerts were `retroactive` and went to no output, and a new rule was neither derived nor evaluated for the present.

A node now records when it received a publication that is dated ahead of its clock, and derives, evaluates, thins and reopens settlements from that time. The signed rule keeps the date, so 0.2.0 accepts
the same verdicts. An alert is not `retroactive` if the change is dated over a minute after its decision.

A port that receives the pack after the wrong date has the same record and state as if the pack had been published on that date, when it must not evaluate the earlier time. One that receives it
before that date knows only that the date is wrong, so its delegates go back to the last time at which they had the same control records as a peer in another site. That time is too late if
the port reached another site that lacked the pack too. [T327](bug-T327-revocation-under-future-dated-pack.md) is the same mistake after a revocation.
