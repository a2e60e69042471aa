# T27: a pack from a clock that is ahead blocks every later one
- Class: H
- State: fixed
- Found by: the operator tester, a model
- Test: `crates/hmesh-proto/src/tests/parts/control.rs`: `a_pack_dated_in_the_future_is_refused_from_a_client_and_can_be_replaced`; `crates/hmesh-rules/tests/sigma/continuation.rs`: `a_change_time_in_the_future_does_not_outlast_the_next_publication`
- Rerun: `future_rule_pack` failed before and passes now
- Cost: a server whose clock is over a minute behind the operator's refuses a pack. `GET /v1/control/rules` has a new optional header

Packs were ordered by the signer's clock, with no bound. A server now refuses one that is dated over a minute ahead of its own clock.

That is not enough, since the operator usually works on the console's host and shares its clock. So a server whose pack is dated in the future says so, and
`rules publish` dates its successor one millisecond later. It also moves the rules' change times back to the present.

Of two publications on the two sides of a network partition, the later date still wins, also if both clocks on one side were wrong. The next publication replaces it.
