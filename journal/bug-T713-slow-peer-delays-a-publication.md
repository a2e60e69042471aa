# T713: a peer whose clock has stepped back passes on a later time of a publication
- Class: L
- State: fixed
- Found by: the list of leads
- Test: `crates/hmesh-proto/src/tests/rule_changes.rs`: `a_peer_whose_clock_has_stepped_back_does_not_delay_a_pack_that_is_dated_ahead`
- Rerun: reproduced in the protocol's tests only. `future_pack_vessel`, `future_change_time`, `past_change_time`, `slow_pack_transfer` and the three `slow_*` checks of sites still pass
- Cost: if a pack is dated ahead and comes through a peer whose clock was slow all along, its time is early by that offset. Episodes of that interval are then not `retroactive`

A pack was dated ahead, and the shore recorded its true time. The shore's clocks then stepped back by a day, and a vessel returned. The vessel added the difference of the clocks to that time,
and so did not evaluate the first day of its outage under the new rule.

The receiver cannot tell whether the sender's clock was already slow when it recorded the time. It now moves a time later only if the result confirms the pack's date.
