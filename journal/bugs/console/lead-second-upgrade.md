# Lead: a console that goes back to 0.1 and is upgraded again revives old states
- Class: W
- State: fixed for a state that 0.1 records; otherwise a limit
- Found by: the list of leads
- Test: `crates/hmesh-alerts/src/tests/migration.rs`: `a_second_upgrade_keeps_the_state_that_was_set_after_going_back`, `a_close_of_the_first_upgrade_returns_and_hides_no_later_alert`
- Rerun: reproduced in the store's tests only
- Cost: the history dates a state from 0.1 at that store's last alert
- Remaining: an incident that is open under 0.1 gets back the close that an analyst gave it during the first upgrade, if a site has kept that annotation. So does any incident if 0.1 received no alert in between

Release 0.1 records no time for a state. The migration dated each one at its incident's last alert, so the annotations of the first upgrade, which the sites return, were later and won.
A state is now dated at the store's last alert, until which it is known to have held.

An open incident gets no annotation. Writing one for each would put a false action into the history of every upgraded incident. It would also let a second console that is upgraded late reopen what was closed on the first,
since 0.1 does not record whether anyone reopened it.

The rest is a limit. Going back to 0.1 means restoring a copy of its store from before the first upgrade, in which the incident is open. In one history nobody touches it there, so the analyst's close is its last action and
must return, as after any restore. In the other, an analyst closes and reopens it under 0.1. That release stores only the state, with no time, user or counter, so the two stores are equal. The close returns. It covers only the alerts that it lists,
so any other alert reopens the incident.
