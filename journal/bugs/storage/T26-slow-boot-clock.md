# T26: a node that starts before its clock is set never expires anything
- Class: H
- State: fixed
- Found by: the stress tester, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `a_node_whose_clock_is_set_after_its_start_expires_evidence`
- Rerun: the ported `slow_boot_clock` failed before and passes now
- Cost: none known

The time of expiry was capped by the wall clock at the start, for the life of the process. It now follows the confirmed time of T25, which
rises as soon as the corrected clock agrees with another site's, or with a member's confirmed time.

The check was ported. In 0.2 a node with a small budget leaves history to its peers, which hides the missing expiry, so the port keeps the
budgets and requires the same 55% of the used space in the same time.
