# V43: `respond` on a Sigma field name or an alias reaches no firewall
- Class: L
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-rules/tests/sigma/correlations.rs`: `a_block_is_listed_under_the_event_s_field_and_a_response_that_cannot_work_is_refused`
- Cost: a client that read such blocks under the name in the rule must ask for the resolved field

With `group-by: [IpAddress]`, the block had the field `ipaddress`, which neither the plain list of `source.ip` nor the CrowdSec stream has.

The name was used as written. It is now resolved through aliases, nested rules and the log source. A name that stands for several fields, or under which no block can be listed, is refused.
A value such as `198.51.0.0/16` in an event's address field no longer blocks a network.
