# Leads on rules: floods, arrays in sums, and large nested witnesses
- Class: W
- State: partly fixed
- Found by: the rules tester, a model, from reading
- Test: `crates/hmesh-correlate/tests/correlate/contract.rs`: `a_sum_takes_the_numbers_in_an_array`; expected to fail: `a_sum_takes_an_array_whose_values_another_rule_counts`
- Rerun: none; they have no check
- Cost: an alert shows the sum in place of the elements, and so does a rule that is published later and counts the same field
- Remaining: an array adds nothing to a sum if some rule of the pack also groups by or counts that field, or combines the sum with another input ([T338](bug-T338-array-sum-across-upgrade.md))
- Upgrade: a `value_sum` over a field with arrays scores higher, from the events that upgraded nodes acknowledge

A sum took a field only if it had one value. The origin now records the exact sum of an array's non-negative numbers as that value.

Adding the elements when facts are derived would also cover a field that rules count. But 0.2.0 derives no amount from such an entry, so
its consoles would drop the verdict as false, as in [T196](bug-T196-upgrade-drops-nested-verdicts.md). That was not tried in code.
`sums_take_numeric_strings_and_ignore_other_values` required that `[1,2]` adds nothing; it now has an array without a valid number.

From reading 0.2: a flood is now counted in distinct events. A nested witness still takes time in proportion to the product of its two
thresholds; that was not reproduced.
