# J18: checks were loosened after failures
- Class: P
- State: partly fixed
- Found by: a model that read the journal
- Test: `crates/hmesh-bench/src/load/tests.rs`: `each_promise_check_fails_on_a_record_that_violates_it`, `an_alert_on_the_events_of_one_node_fails_the_check`; `crates/hmesh-oracle/src/tests.rs`: `floods_excuse_an_episode_by_node_only_if_all_its_nodes_differ_only_in_withheld_events`, `an_inner_correlations_sources_count_for_as_long_as_its_match`
- Rerun: the production load, with 200 nodes for 600 s, passes P3 for 5,309 verdicts. On a busy host, that dev build failed P4's and P9's latency and P6's deadline. 700 `random` and 150 `extended` seeds of the simulator pass with the new oracle
- Cost: a load's record file has version 6, so `hmesh load check` reads no record of 0.2.0
- Remaining: [six narrow excuses](../../design/widened-simulator.md#excuses-that-remain-wider-than-the-guarantees) of the oracle and the simulator

The request limit of 0d84ac1 and a4451ac belonged to the copy lookups, which 0.2 removed. Nobody restored the probe wait of 9c11161, or
reviewed the simulator's P3 check of 59fe1dc and 1e63706 again.

The excuse for copies hid [T76](../detection/T76-interrupted-backlog.md), which now has its own tests. It lasted for the rest of the run, and in 0.2.3 for 60 s. It now covers only 10 s after an outage, also in the check of a vessel's outage, which excused every copy.

The [P3 failures](../../measurements/release-0.2-figures.md) on the production load were the check's. With their seed, 0.2.0 failed again for 11 of 3,153 alerts. In all 11, the
decider's own alert was a sample of 50 events, and named two nodes of its side. After the heal, the console had completed it to 123 to 152 events of
both sides, as P3 allows. The check now reads every verdict that a node lists, and the console's alert only if no node listed its verdict.

The oracle has the clause of [T80](../detection/T80-relay-renames-host.md), and requires the episodes whose
two sources are among an inner correlation's events. No generated load gives one event two hosts, so only unit tests use T80's clause.

In 0.3 the oracle lost three excuses for floods: a flooded node that stands for its host's events, a shared flood without a host, and a flooded key's nested sources. That exposed
[N24](../detection/N24-single-source-that-lacks-withheld-events.md).
