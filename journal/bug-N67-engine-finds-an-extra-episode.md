# N67: in two property tests, the engine finds one episode more than the naive evaluator
- Class: W
- State: open
- Found by: property tests with eight times their usual seeds
- Test: none that CI runs. `HMESH_SEED_FACTOR=8 cargo nextest run -p hmesh-correlate properties::` fails
- Cost: none, since nothing has changed
- Remaining: either a false alert or a wrong test

`copies_that_release_0_1_acknowledged_add_neither_score_nor_a_source` fails at seed 1020, and `hidden_facts_count_only_after_they_become_visible` at seed 972.
A build that precedes the [records of entities](entity-records.md) fails at the same seeds. Neither was investigated.
