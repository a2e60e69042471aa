# T168: T13 returns if the mirrors' clocks were ahead of their successors'
- Class: L
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/settlement.rs`: `an_episode_is_found_after_a_settlement_without_mirrors_whose_clocks_were_ahead`, `an_episode_is_found_after_a_settlement_without_mirrors_whose_clocks_were_a_month_ahead`, `an_inventory_voids_a_later_dated_evaluation_whose_writer_held_no_inventory`
- Rerun: `settled_with_clock_skew` failed three times for the tester, with 0 of 20 alerts. It passes with 20 of 20
- Cost: an evaluation grows by one range for each settlement log with an inventory. An inventory that arrives late voids the evaluations that were written without it, and their entries are evaluated again. Neither was measured

This is the rest of [T13](T13-settled-without-mirrors.md). An inventory voided only the evaluations with an earlier time, which compared two nodes' wall clocks.

An evaluation now names the inventories that its writer held, as positions of settlement logs among its settled positions, so the encoding is
unchanged. A writer that held none names a log that does not exist. Any other inventory that omits the evaluation voids it, whatever their times.

That rule ends one retention period after the inventory, because a later writer may have expired it. In 0.2.0 the writer's clock decided that, so one that
was a month ahead still lost the episodes. Now the reader's confirmed time must have passed it too. Evaluations cannot be voided without end: the next one
names the inventory, and a reader loads its ledger again when the rule ends.

The times alone still order the evaluations of 0.1, and those of a writer that holds inventories of one site in over 750 logs. That takes 750 restarts
of the site's holders, each followed by a round, within one retention period.
