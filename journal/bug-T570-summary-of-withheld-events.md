# T570: a repeat summary of withheld events makes one host two sources
- Class: W
- State: fixed
- Found by: the tester of the flood fixes, a model
- Test: `crates/hmesh-proto/src/tests/flood_summaries.rs`: `a_repeat_summary_of_withheld_events_is_no_second_source`
- Rerun: `summary_of_withheld` failed for the tester and passes now
- Cost: a flood again hides a second host of its site with the same first label, as in 0.2.1

One collector got 600 sshd failures of one host in full, and withheld most. A second one, whose path reduces repeats, then got two of those
connections as a line and `message repeated 5 times`. Each of 5 addresses raised a verified `noisy_address` alert. No release had this bug.

A summary's copies are sought in the index, which lacks withheld events, so its repeats got fingerprints of their own. An attempt at
[T79](bug-T79-flood-hides-host-with-same-label.md) let the flooded node look up its peers' events in its withheld log. It found none with those fingerprints,
and took the repeats for events that it lacked.

That attempt is undone, so the flood covers the repeats again.
