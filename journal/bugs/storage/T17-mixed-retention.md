# T17: a shorter `retention_days` at one port discards the backlogs that pass through it
- Class: L
- State: fixed
- Found by: the operator tester, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `a_port_with_a_short_retention_period_relays_and_evaluates_the_backlogs_of_other_sites`
- Rerun: `mixed_retention` passes now. It also passed its one run on 0.2 before the fix, for a reason that was not found; the test fails without the fix
- Cost: protocol change. A shore node that has links to other sites may keep more than its own `retention_days`
- Upgrade: a port with a shorter `retention_days` than two other sites now needs the disk space for their period

A mirror refused entries by its own period and marked them as covered, so the other mirrors never got them. An owner also loaded no further
back than its own period, and confirmed all the same.

Peers now report their period at the start of a link. A shore node uses the longest period that two other sites share, if that exceeds its
own, and stores it (`retention/peer_clocks.rs`). Older evidence can complete no episode between sites, and one compromised site cannot fill
the shore's disks by claiming a long period.
