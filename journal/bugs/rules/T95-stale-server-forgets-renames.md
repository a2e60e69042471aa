# T95: a rollback, or a publication at a cut-off server, forgets renames
- Class: L, W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/identity.rs`: `events_under_a_reused_name_count_for_no_other_rule`, `an_episode_that_a_site_decided_under_a_missed_rename_is_listed_once`, `a_pack_of_release_0_2_still_inherits_the_renames_that_its_server_had_missed`; `tests/system/rule_changes.rs`: `a_cut_off_server_takes_stamped_rules_and_needs_force_for_commands_that_it_cannot_check`
- Cost: `rules publish` writes to the rule files, and waits 5 s at a server that is cut off
- Remaining: with `--force`, rules without an `hmesh-id` are paired with the outdated pack, and nothing corrects that later

The rule file carries its identity, so a cut-off server uses the right ids from the start. See [rule identity](../../design/rule-identity.md).

## Up to release 0.2.3

The rollback is T71. In the other variant, the command computed the lineage from the outdated pack of a cut-off vessel. After the heal
that pack won, so the whole fleet lost the renamed rules' evidence, and a rule that had reused a name got it.

A server cannot know what it missed, and a publication must work at any node. So a lineage now lists the publications that it descends
from, and every node gives the winning pack the original names from the earlier packs that it lacks (`control/packs.rs`,
`continuation/renames.rs`). The result depends only on the set of records. Verdicts under the pack as published stay valid.

Pairing by definition before name would also have passed the check, and was rejected: adding a copy of an edited rule would then take its evidence.

The site's events until the heal had the detection id of the pack as published, and stopped counting. Each node now logs its own such events again under the inherited id
(`origin/translation.rs`). That is the entry which a resend would add, so it counts once and needs no new format, and a pass that a restart interrupts starts again. A detection rule
that the stale pack has renamed once more inherits by `id` or definition.

One attempt for the rest failed. The final pack derived no facts from a former id in the entries of the pack as published. `events_under_a_reused_name_count_for_no_other_rule` still got its alert,
under a second after the vessel had heard the shore, and 8 s before any shore node had the vessel's pack: evidence overtakes the pack that explains it. Holding back a site's evidence until its pack has arrived was not tried.

The first entries are signed and stay, so keeping them from the rule that had the name needs a table from pack id to detection ids in the signed rule of every verdict.
Release 0.2.0 refuses a rule with an unknown field, so it would quarantine those alerts. A repeated alert's first verdict is signed under the other id too.

An attempt at the repeated alert failed too. A server gave a verdict under the pack as published the id that its episode has under the inherited names. But the vessel had listed the first id during the outage,
and the console listed it 5.7 s before it had the vessel's pack: a verdict overtakes its pack as well. That alert would have reached the outputs and stayed unverified for good, beside the second.
Until the pack arrives, a console cannot tell such a verdict from one of a new rule, which it must list.
