# V56: a removed `syslog_tcp` input keeps accepting a busy sender
- Class: S
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-ingest/src/input/syslog.rs`: `a_shutdown_disconnects_a_sender_that_always_has_more`
- Cost: what such a sender has written 2 s after the stop is not read. Plain syslog acknowledges nothing

A stopped input first reads what has arrived, and preferred that read without a limit. At SIGTERM the process's exit ended it, but a reload has none. The read now ends 2 s after the stop.
RELP and Beats check the stop before each read, and UDP drains a bounded number of datagrams.
