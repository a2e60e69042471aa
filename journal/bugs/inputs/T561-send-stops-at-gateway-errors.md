# T561: `hmesh send` does not retry 502 or 504
- Class: P
- State: fixed
- Found by: a lead of an earlier tester, a model
- Test: `tests/system/node/send.rs`: `the_gateway_errors_of_a_proxy_are_retried`
- Rerun: the lead has no check. The test fails without the retry of both statuses, and without that of 504 alone
- Cost: none known

Behind a reverse proxy, a node's restart gives 502 or 504 instead of a connection error. `hmesh send` then failed in the middle of a file. It now retries both, as it does 429 and 503.
