# T570: a repeat summary of withheld events makes one host two sources
- Class: W
- State: fixed
- Found by: the tester of the flood fixes, a model
- Test: `crates/hmesh-proto/src/tests/flood_summaries.rs`: `a_repeat_summary_of_withheld_events_is_no_second_source`, `a_flood_voids_no_repeats_of_another_host_or_of_a_much_later_time`
- Rerun: `summary_of_withheld` failed for the tester and passes now
- Cost: repeats give no evidence if another node of the site is withholding events of their host for all their keys, even if they come from a second host with the same first label

One collector got 600 sshd failures of one host in full, and withheld most. A second one, whose path reduces repeats, then got two of those
connections as a line and `message repeated 5 times`. Each of 5 addresses raised a verified `noisy_address` alert. No release had this bug.

A summary's copies are sought in the index, which lacks withheld events, so its repeats got fingerprints of their own. An attempt at
[T79](../detection/T79-flood-hides-host-with-same-label.md) let the flooded node look up its peers' events in its withheld log. It found none with those fingerprints,
and took the repeats for events that it lacked.

That attempt was undone. Release 0.3 [asks the flooded node](../../design/asking-for-copies.md) again, so it needed a fix of its own. The node that gets the summary now logs the
unmatched repeats without detections if a peer's published flood of the same host already meets each condition, began earlier, and has an entry within 11 minutes. The score of a flooded
key is a lower bound anyway, and the summary's first line still counts as a source.

| option | finding |
| --- | --- |
| Give the repeats the identity of their first line | built first. It does nothing if that line came in an earlier request |
| Mark them as no source | needs a bit in every fact, and there is none left |
| Ask the flooded node before the acknowledgement | exact, but puts a peer on the path of an acknowledgement. Not built |

Readers apply the same test to marked repeats, so it also holds for a flood in another site, or one that the summary's node did not know ([T88](T88-repeat-summary-beside-full-copy.md)).
