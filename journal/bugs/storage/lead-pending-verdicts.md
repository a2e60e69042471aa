# Lead: a slow alert store stops the process
- Class: H
- State: fixed
- Found by: the list of leads
- Test: `crates/hmesh-proto/src/tests/read_errors.rs`: `paused_reports_wait_in_the_log`
- Rerun: no check exists
- Cost: none known

The process exited when 100,000 verdicts waited for a commit, also if commits were only slow. The mesh now pauses its reports at 50,000, and the
verdicts wait in the log. The overflow was not reproduced, and the test covers only the pause.
