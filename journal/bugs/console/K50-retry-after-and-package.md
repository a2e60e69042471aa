# K50: ignored `Retry-After`, a request storm, missing dependencies and an impossible `group-by`
- Class: P
- State: fixed
- Found by: a tester of 0.1, a model
- Test: `crates/hmesh-output/src/webhook_tests.rs`: `retry_after_in_seconds_or_as_a_date_pauses_every_alert`, `refused_alerts_are_retried_one_at_a_time_behind_a_transient_failure`; `tests/system/rules_commands.rs` for `source.ip/24`; `tests/operations/hosts.sh` for the package
- Rerun: the row has no check; the two webhook tests pass
- Cost: none known

Release 0.2 had fixed all four. `Retry-After` pauses the output, refused alerts are retried one at a time with growing pauses, the package depends on `ca-certificates` and `tzdata`, and `rules check`
warns of a `group-by` field that no event has. Only the package's dependencies lacked a test.
