# V75: the audit record of a request that completes during a stop reaches no output
- Class: L
- State: partly fixed
- Found by: an independent test, by a model
- Test: `tests/system/output_failures.rs`: `a_request_that_completes_during_a_shutdown_reaches_the_audit_output`
- Cost: none
- Remaining: a request that is still running after those 5 s is recorded only in the log

The task that stores audit records ended when the shutdown began, while requests and the mesh ran for up to 5 s more. It now ends after both. It also keeps its records after a failed commit, and tries again.
