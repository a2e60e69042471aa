# T491: a new key under the old name signs the old key's withheld events
- Class: W
- State: fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/withheld.rs`: `a_new_key_of_the_same_name_signs_nothing_from_the_former_withheld_log`
- Rerun: `same_name_replacement` failed for the tester and passes now
- Cost: as T45: what the former key had withheld and not yet released is never published

A node that was enrolled again under its name, and kept its data directory, raised verified alerts on its own floods. This was a regression of 0.2.1.

[T45](T45-inherited-withheld-log.md) selects the withheld logs to thin again by name, and [T101](../network/T101-two-authorities-issue-one-name.md) then made two keys of one name two sources.
The pass now skips a log that another key has signed, and closes it, so that it expires. A renewed certificate has the same key, and is not affected.
