# T13: the ring settles while a vessel's three mirrors are down
- Class: L
- State: fixed
- Found by: the history and ring testers, both models
- Test: `crates/hmesh-proto/src/tests/settlement.rs`: `an_episode_is_found_after_its_other_part_settled_without_the_mirrors_of_a_vessel`, `an_episode_is_found_after_its_other_part_settled_with_the_only_full_disk_of_a_port_down`, `a_replaced_mirror_and_a_third_port_void_no_settlement`
- Rerun: `settled_without_mirrors` failed before (`restart`, 0 of 20) and passes now; `mirror_outage` passes now, and was not run on 0.2 before the fix
- Cost: format and protocol change. A holder logs one small entry after each change of the holders. It serves no round in its first 30 s or with a failing disk. After the fault, owners load the returning site's whole history once

A vessel's mirrors stopped, and their empty successors called themselves complete. The other half of an episode settled against nothing, so
no later owner loaded both halves.

A successor cannot know what it lacks: a new vessel and one whose mirrors are down look the same. Refusing to settle would stop settlement
for as long as any vessel's mirrors were lost. So the omission is recorded instead. A holder that serves a round appends an *inventory* to
the site's settlement log: the settlements whose evidence it has. When the former holders return, the logs merge, every earlier settlement
that an inventory omits is void, and its entries are evaluated again (`replicas/settlement_ledger.rs`). The same covers the lead of a port
with two wiped nodes and the third down.

"Earlier" first compared the writers' wall clocks; [T168](T168-settlement-under-clock-skew.md) has what is left of that. The record is lost if all
successors lose their disks before they hand it over, which takes a further fault beside the three mirrors.

Two related causes are fixed too. An owner whose clock was far ahead confirmed without loading (see T25). A chunk that outlived its
settlement was proposed again although other holders had deleted it, so that no round could finish; expired entries are now left out of
proposals.
The test is `a_restarted_holder_proposes_no_expired_entry_that_its_chunk_has_kept`.
