# K43: SIGHUP kills the process, and 1,024 descriptors run out
- Class: H
- State: fixed
- Found by: the independent tests of release 0.1, by models
- Test: `tests/system/node/process.rs`: `thousands_of_clients_and_files_are_read_under_a_soft_limit_of_1024`, `clients_past_the_hard_limit_are_refused_counted_and_logged_while_http_works`
- Rerun: `process:sighup` and `process:descriptor_limit` pass
- Cost: none known

In 0.2 SIGHUP reloads tokens and TLS files. The process raises its descriptor limit to the hard one, and refuses clients before HTTP would run out.
