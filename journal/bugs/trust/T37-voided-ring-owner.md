# T37: the settled episodes of a voided ring owner are never decided again
- Class: L
- State: fixed
- Found by: the ring tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `a_voided_owner_s_settled_episodes_are_decided_again`
- Rerun: `revoked_owner` and `:refill` failed before and pass now (200 of 200)
- Cost: after each `--void-history` the ring loads and evaluates the whole retention period once. Settlement logs have one more kind of entry
- Upgrade: a `--void-history` that was issued under 0.1 reopens no settlement. Issue it again to have those episodes decided

A revocation voided only the settlements that the key had written. The others rested on its verdicts too, so no owner loaded that evidence again.

A settlement now records a hash of the keys whose history was void when it was written, and counts only while that set is the same. That also covers
episodes that the key's false confirmations or [copies](T38-voided-copies.md) had hidden.

Reopening only the times of the voided verdicts would load less, but would miss those two cases.
