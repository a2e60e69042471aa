# T580: a pack that takes over a minute to cross an uplink makes live alerts `retroactive`
- Class: L
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `an_episode_during_a_slow_transfer_of_its_pack_is_not_retroactive`
- Rerun: `slow_pack_transfer` failed for the tester and passes now, also with `:console`
- Cost: none known

A regression of the fix of [T300](T300-future-dated-pack-suppresses-alerts.md), which no release had. The receiver compared the sender's clock with its own at the end of the transfer, and took the
transfer's duration for a clock offset. So it dated the publication at its arrival.

It now compares with its clock at the request, so a delay can only make the time earlier. A converted time also never follows the date: only the accepting server sets such a time, from the median of its peers' clocks.
