# T45: replacement hardware signs the withheld events of the old data directory
- Class: W
- State: fixed
- Found by: the operator and storage testers, models
- Test: `crates/hmesh-proto/src/tests/withheld.rs`: `a_replacement_node_signs_nothing_from_an_inherited_withheld_log`
- Rerun: `replacement_false_alert` already passed on 0.2, where a flooded node stands for the hosts that it reported. The test failed there
- Cost: what the old name had withheld and not yet released is never published

A node that started on another node's data directory thinned that node's withheld logs again, and signed the result as its own. One
node's flood then had two sources, in 0.2 if its events named no host or several.

The pass selected withheld logs by site. It now selects them by origin too, after a crash and after a change of rules.
