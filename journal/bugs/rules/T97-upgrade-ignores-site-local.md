# T97: evidence of 0.1 ignores a `site-local` that is published after the upgrade
- Class: W, L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `evidence_of_release_0_1_follows_a_later_site_local`
- Rerun: `upgrade_site_local` failed for the tester and passes now
- Cost: one allocation for each entry of 0.1 that is read

An entry of 0.1 holds a finished key, and was taken as one fact under any rules. So one private address in two sites stayed one entity
and raised a false alert, and inside a site it did not add to the evidence of 0.2.

Such an entry now passes through the rule like an observation, which adds the origin's site to a site-local key (`derive_version_1_fact`).
Indexes and the check of a proof share that path.
