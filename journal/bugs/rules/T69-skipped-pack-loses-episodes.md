# T69: two publications during one outage lose the cut-off site's site-local episodes
- Class: L
- State: fixed
- Found by: the core tester, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `a_port_that_skips_a_pack_applies_its_changes_since_that_publication`
- Rerun: `two_publications` failed for the tester and passes now
- Cost: `lineage.json` grows by 14 bytes for each publication and each change of a correlation. Index checkpoints of earlier 0.2 builds are rebuilt

A pack recorded only each correlation's last change, and a site that was cut off applies only the last pack. So it looked for episodes
from one timespan before the second publication, and missed those after the first.

The lineage now has every change time. The engine's backfill, the derivation of facts and the second thinning of withheld logs each store
the publication that they have applied, and start at the first later change (`RulePack::find_first_change_ms`). A settlement is outdated
from the first change that it lacks.
