# N174: ended previews displace the present one at a mirror
- Class: L
- State: fixed
- Found by: the simulator, default seed 1906 on 0.3.2
- Test: `crates/hmesh-proto/src/tests/metered_uplink.rs`: `previews_whose_end_a_mirror_has_missed_do_not_displace_the_present_one`
- Cost: none known

On a flapping link a gateway started and ended several previews on one connection. An end travels on the backlog channel, and overtook the live records of its preview, which opened it again.
Four such previews reached a mirror's limit, so it refused the present one, and nothing sent that again. Beyond a daily budget, the vessel's cross-site episodes then had no alert.

A higher id on an uplink now ends the preview before it, and a lower one is ignored. At the limit, which several uplinks can still reach, the oldest preview ends.
