# T662: a site whose dialable nodes are small never delivers the alerts of a console outage
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-proto/src/tests/small_servers.rs`: `a_small_server_delivers_the_alerts_of_a_console_outage`, `a_small_server_refills_a_console_without_storing_the_verdicts`, `a_small_gateway_uploads_the_verdicts_of_an_outage`, `a_small_gateway_uploads_the_verdicts_that_it_deletes_while_they_await_the_link`
- Rerun: `small_server_deletes_verdicts` failed before and passes now. `small_mirror_false_alert` and `future_events_fill_small_nodes` pass
- Cost: that of the [relay](../../design/verdict-relay.md), which replaced the batches below in release 0.3

A node that knows an archive deletes verdicts under disk pressure, delivered or not, and then reports them as covered. Consoles and mirrors subscribe only at a site's servers or its gateway. If those were small,
the archives' copies had no path out of the site. The same held for a small gateway, and for the refill of an emptied console.

Each subscription now records the verdicts that its subscriber lacks and the node has deleted, before the subscription or while they were queued. The node stops reporting a batch of them as covered, and
subscribes to the archives again. A batch is about 1% of the budget, and starts only below 90% of it. Deletion is unchanged. The first batch of a subscription also brings, without that limit, the
verdicts that the node knows nothing of, as its periodic check with an archive does.

Keeping undelivered verdicts on servers was rejected without a trial. It would fill a small disk in a fleet without a console, and help neither a refill nor a node that becomes a server after it has deleted them.
The verdicts of a mirrored site are [T760](T760-small-mirror-refills-no-vessel-alerts.md).
