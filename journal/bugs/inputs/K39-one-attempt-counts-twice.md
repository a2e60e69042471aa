# K39: one attempt counts twice
- Class: W
- State: fixed
- Found by: a tester of release 0.1, a model
- Test: `crates/hmesh-event/tests/parsing/history.rs`: `a_refusal_that_bind_logs_twice_counts_once`, `the_legacy_pam_line_counts_only_without_the_line_of_sshd`
- Rerun: `promise_double_count` passes on release 0.2 and now
- Cost: none known

Release 0.2 had already fixed this. BIND's lines of one lookup share an identity, and `sshd(pam_unix)` counts only on a host
that lacks sshd's own line.
