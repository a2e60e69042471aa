# T103: evidence that settled under a losing pack is never evaluated under the winning one
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `evidence_that_settled_under_a_losing_pack_is_evaluated_under_the_winning_one`
- Rerun: `concurrent_publications` failed for the tester and passes now
- Cost: a holder that lacks the newest pack also takes that pack's settlements for outdated, until it has the pack

The shore raised a threshold, and a cut-off vessel later published a pack without that change, which won. The ring never evaluated what
had settled in between again, because a settlement was outdated only by a later change time. That assumes a linear history.

A settlement now names its pack's publication. If the pack in use does not descend from it, the settlement is outdated from that
publication on (`RulePack::find_unapplied_change_ms`). The same holds for a pack that a revocation undoes, and for thinning withheld logs again.

A change by a publisher whose clock is behind the previous one's was missed in the same way. The order of the publications now decides too.
