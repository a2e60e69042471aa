# T66: a node that was paused during a cut decides on its old view
- Class: W
- State: fixed
- Found by: the ring tester, a model
- Test: `crates/hmesh-sim/tests/simulation/promises.rs`: `a_paused_member_s_late_answer_makes_no_majority`
- Rerun: `paused_minority` already passed on 0.2
- Cost: none known

In 0.1 a stall aged other sites' reports, but not the members of the own site. Release 0.2 had fixed it: after a stall of 10 s or
more, a member counts as alive again only when it has answered a new ping.
