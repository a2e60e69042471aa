# T710: a rollback of a rule's removal misses the cross-site episodes of its absence
- Class: L
- State: fixed
- Found by: a fixer, a model, while reading the code of [T610](T610-returning-rule-evaluates-history.md)
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `a_rule_that_returns_evaluates_the_settled_cross_site_episodes_of_its_absence`
- Rerun: `settled_absence`, with real processes, listed 0 of 10 episodes on 0.2.2 and lists all now
- Cost: after a rollback, ring owners load the evidence of the absence again: up to three days, or more if late events arrived
- Upgrade: a site's absence is evaluated only if the holders that feed the ring are upgraded before the rollback

A rule that returns within three days is documented to be evaluated for its absence. Each site did that for its own evidence. But the ring had settled those entries without the rule,
and a settlement under an earlier pack counted up to the rule's next change, which was its return. So an episode that spans sites never alerted.

A settlement is now void if its pack lacked a rule that returned within three days. Every holder reads that from the lineages of its stored packs, so no format changes.
