# T183: a later close loses to an earlier acknowledgement from another console
- Class: W
- State: fixed
- Found by: a tester of this round's fixes, a model
- Test: `crates/hmesh-alerts/src/tests/triage.rs`: `a_close_ends_an_earlier_acknowledgement_that_its_console_had_not_received`
- Rerun: `later_close_loses` failed for the tester and passes now
- Cost: a close stores one more alert id for each earlier state annotation of its incident

A regression of the fixes of T85 and T86. A close lists only the alerts that no earlier close has. So it did not list the alert that an acknowledgement
on a cut-off console named, and that acknowledgement passed for the state of an incident that had joined later.

A close now names the alerts of the earlier state annotations, and ends the states of all alerts that those closes list. Listing every alert in every close
was rejected: the annotations of a long incident would grow with the product of its alerts and its closes.
