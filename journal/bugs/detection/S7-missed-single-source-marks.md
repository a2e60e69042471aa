# S7: some alerts with one source are not marked in time
- Class: P
- State: partly fixed
- Found by: the simulator, in 3 of 2,000 seeds
- Test: `crates/hmesh-proto/src/tests/single_source.rs`: `an_alert_is_marked_although_a_pack_has_removed_its_rule`, `an_alert_is_marked_while_its_stream_reaches_the_other_collector_first`, `an_alert_of_a_removed_rule_is_marked_if_the_absent_node_has_withheld_every_event`, `an_alert_of_a_removed_rule_is_marked_although_a_site_has_many_of_its_facts`
- Cost: for an alert by node whose rule is removed, each check reads the logs of its window at one holder of each site
- Remaining: the alert of a removed rule is not marked if a site has over 1 MiB of its entries, or if its node is not among 16 flooded ones. No alert is if a site has 8,192 of its facts

The logs of three seeds show these circumstances. The causes are from reading.

- The console restarts within seconds of the alert. Its list of alerts to check is stored only every 15 s, and a committed verdict is not reported again. Commit 1b038d2 fixes this case, which has no scripted test.
- A pack removes the alert's rule before the first check, so the holders can no longer look its key up. They now read their logs, as for the completion of a sample.
- Those logs lack the withheld events, and an origin refused a request for copies under a rule that it no longer had. Every node now stores the last 1,024 removed rules, and the console asks the flooded nodes itself. The limit of the read was 1,024 facts, and is now that of other rules.
- The stream goes on during the first check, when one collector is ahead of the other. No node returns, so the next check comes 60 s later. The suspect is now asked again after 4 s.

Two more seeds had no mark after the node with all events was revoked and removed during a cut. The guarantee counts from that node's return, so the check now omits them. They were not traced.
