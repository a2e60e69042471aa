# T308: retired sites keep their retention period in force
- Class: H
- State: fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `retired_sites_do_not_extend_the_retention_period_of_a_port`
- Rerun: `retired_retention` failed for the tester and passes now
- Cost: none known
- Upgrade: a port whose own period is shorter expires older evidence if only retired sites, or they and one other, had the longer one

A shore node keeps evidence for the longest period that two other sites have reported, and stores those reports. A retired site never reports again, so nothing could
lower the period, and a full port stayed full.

Retired sites no longer count.
