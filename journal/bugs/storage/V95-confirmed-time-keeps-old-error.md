# V95: a corrected clock error stays in the confirmed time, so one site's later wrong clock deletes its evidence
- Class: L
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `a_corrected_error_of_all_clocks_does_not_confirm_a_later_error_of_one_site`
- Cost: after a cut-off site's clocks have been slow, its data does not expire until it reaches another site

Two sites were 30 days ahead for 10 s. The confirmed time only ever rose, and the correction merely capped its use by the wall clock. So it stayed 30 days ahead, and a later wrong clock on the cut-off vessel alone expired everything.

The confirmed time now falls to the wall clock once a peer reports the same time, or the clock has been steady for ten minutes. It is stored within a second, not at the next expiry pass.
