# K30: a backlog never crosses a slow, lossy link
- Class: H
- State: fixed
- Found by: the independent tests of release 0.1, by models
- Test: `tests/system/networks.rs`: `a_backlog_crosses_a_slow_and_lossy_link`; `crates/hmesh-proto/src/tests/uplink.rs`: `a_reconnection_names_few_of_many_logs_and_loses_nothing`
- Rerun: `stress_slow_link` passes, with 46 to 57 kB sent
- Cost: none known

Fixed timeouts ended each connection before it had delivered anything, and each new one named every log. In 0.2 the timeouts follow the measured round trip, and a gateway sends a sketch of its coverage ([slow links](../../design/slow-links.md)).
