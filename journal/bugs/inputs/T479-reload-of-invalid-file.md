# T479: SIGHUP accepts a configuration that a start refuses, and drops its tokens
- Class: P
- State: fixed
- Found by: a clients tester of 0.2.1, a model
- Test: `tests/system/node/lifecycle.rs`: `sighup_reloads_tokens_and_certificates_and_keeps_those_that_fail_to_load`
- Rerun: `reload_unknown_section` failed for the tester and passes now
- Cost: none known

A reload read only `[http]` and `[[input]]`, and ignored the rest. So a misspelled section or an empty file removed every token, and shippers got 401.
It now loads the whole file as a start does, and changes nothing if that fails.
