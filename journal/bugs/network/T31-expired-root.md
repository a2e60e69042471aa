# T31: no node becomes ready after a port's first node has expired
- Class: H
- State: fixed
- Found by: the operator tester, a model
- Test: `crates/hmesh-proto/src/tests/networks.rs`: `nodes_become_ready_after_the_root_of_their_port_has_expired`
- Rerun: `expired_port_node` passes
- Cost: none known

In 0.1 membership ignored expiry, so the expired node stayed the root of the tree, and restarted nodes waited for it for ever.
Release 0.2 drops an expired member's probes, and demotes a node whose own certificate has expired. Only the test is new.
