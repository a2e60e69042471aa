# V46: the documented `respond` rule pools 10.0.0.5 of two vessels
- Class: W
- State: fixed
- Found by: an independent test on real processes
- Test: `tests/system/documentation.rs`: `the_documented_responding_rule_keeps_a_vessel_s_private_addresses_in_its_site`
- Cost: none

Five failed logins from each vessel's own 10.0.0.5 blocked that address everywhere. The example lacked the built-in rules' second `site-local` clause, and now has it.
