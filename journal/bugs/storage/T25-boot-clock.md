# T25: a vessel that boots 30 days ahead deletes its acknowledged evidence
- Class: L
- State: fixed
- Found by: the storage tester, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `a_cut_off_vessel_whose_clocks_are_a_month_ahead_keeps_its_evidence`; `crates/hmesh-proto/src/tests/settlement.rs`: `an_owner_whose_clock_is_a_year_ahead_loads_old_evidence_before_it_confirms`
- Rerun: `boot_clock` failed before (0 of 50) and passes now
- Cost: protocol change. The time for which a site was switched off delays its expiry until it next meets another site or a console

One peer's event counted as proof of the clock, and peers with the same wrong clock supplied it.

Expiry now follows a *confirmed time*: one that the wall clocks of two sites have reached, a console counting as a site. It is stored,
spreads inside a site, and otherwise advances only while the node runs (`retention/peer_clocks.rs`). So that a site without any contact
still expires data, a clock is also trusted after it has run for a whole retention period without a step. Floors and the depth of an owner's
load use the same time.

Two tests in `retention.rs` expected a lone site to expire data on its own clocks after 60 days of downtime, which cannot be told from this
fault. Each now has a contact that confirms the time, and keeps its assertions.
