# Leads on rules: floods, arrays in sums, and large nested witnesses
- Class: W
- State: fixed
- Found by: the rules tester, a model, from reading
- Test: `crates/hmesh-correlate/tests/correlate/contract.rs`: `a_sum_takes_the_numbers_in_an_array`, `a_sum_takes_an_array_whose_values_another_rule_counts`, `a_sum_takes_an_array_although_an_outer_rule_has_another_input`, `an_array_has_one_sum_fact_whether_or_not_its_elements_are_recorded`
- Rerun: `array_sum_after_upgrade` passes from 0.2.0 and from 0.2.1, and with 0.2.1 reading the new observations
- Cost: an alert shows the sum in place of the elements, and so does a rule that is published later and counts the same field. If a rule needs the elements, the observation has one more value, which earlier releases ignore
- Upgrade: a `value_sum` scores higher if another rule groups by or counts its array field, or an outer rule combines it with another input. Upgrade the consoles first: an earlier release quarantines a verdict that rests on such a sum

A sum took a field only if it had one value. The origin now records the exact sum of an array's non-negative numbers as that value.

Release 0.2.1 did that only if no rule needed the elements ([T338](T338-array-sum-across-upgrade.md)). The origin now records the sum beside them, under a tag of its own.
It enters a fingerprint only where every leaf sums the field, as in 0.2.1, so a line that is sent again across the upgrade counts once. Adding the elements when facts are derived
was rejected: an observation may hold only some of them, and two copies would then have different amounts and fingerprints.
`sums_take_numeric_strings_and_ignore_other_values` required that `[1,2]` adds nothing; it now has an array without a valid number.

From reading 0.2: a flood is now counted in distinct events. A nested witness still takes time in proportion to the product of its two
thresholds; that was not reproduced.
