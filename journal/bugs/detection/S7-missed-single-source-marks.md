# S7: some alerts with one source are not marked in time
- Class: P
- State: partly fixed
- Found by: the simulator, in 3 of 2,000 seeds
- Test: `crates/hmesh-proto/src/tests/single_source.rs`: `an_alert_is_marked_although_a_pack_has_removed_its_rule`, `an_alert_is_marked_while_its_stream_reaches_the_other_collector_first`, `an_alert_of_a_removed_rule_is_marked_if_the_absent_node_has_withheld_every_event`, `an_alert_of_a_removed_rule_is_marked_although_a_site_has_many_of_its_facts`, `every_page_of_a_site_with_many_facts_decides_the_mark`, `an_alert_of_a_removed_rule_is_marked_if_its_source_is_among_many_flooded_nodes`; `an_alert_is_marked_soon_after_its_checks_have_stopped_failing`; `an_alert_is_marked_although_its_episode_has_a_huge_number_of_facts`, an expected failure
- Cost: for an alert by node whose rule is removed, each check reads the logs of its window at one holder of each site
- Remaining: an alert whose episode has 131,072 published facts is not marked. The console logs a warning with its id. A burst of over a hundred false alerts can take more than a minute to mark

The logs of three seeds show these circumstances. The causes are from reading.

- The console restarts within seconds of the alert. Its list of alerts to check is stored only every 15 s, and a committed verdict is not reported again. Commit 1b038d2 fixes this case, which has no scripted test.
- A pack removes the alert's rule before the first check, so the holders can no longer look its key up. They now read their logs, as for the completion of a sample.
- Those logs lack the withheld events, and an origin refused a request for copies under a rule that it no longer had. Every node now stores the last 1,024 removed rules, and the console asks the flooded nodes itself. The limit of the read was 1,024 facts, and is now that of other rules.
- A check read one answer of each site, with at most 8,192 facts or 1 MiB, and asked 16 flooded nodes. It now fetches further pages, and asks 16 nodes at a time. It evaluates all facts together, so their number still bounds its memory.
- The stream goes on during the first check, when one collector is ahead of the other. No node returns, so the next check comes 60 s later. The suspect is now asked again after 4 s.

Two more seeds had no mark after the node with all events was revoked and removed during a cut. The guarantee counts from that node's return, so the check now omits them. They were not traced.

In seed 30017, a vessel with a flapping link raised a burst of such alerts. The console was still marking them at the end, and two lacked their marks. Their checks had given no mark during faults, and the next round was over a minute later.
A check of the whole fleet that times out or is refused is now repeated after 8 s, or an eighth of the alert's age. The rechecks of the marked alerts still share its 16 slots.
