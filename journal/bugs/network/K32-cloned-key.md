# K32: two processes with one key hide the attacks that span them
- Class: W
- State: a limit
- Found by: the independent tests of release 0.1, by models
- Test: `crates/hmesh-proto/src/tests/networks.rs`: `two_processes_with_one_key_are_one_source`, `two_processes_with_one_key_are_reported_and_a_moved_node_is_not`
- Cost: none
- Remaining: until one of them is enrolled again, an attack that reaches only these two processes raises no alert. `cloned_key` names them

The two histories are below. hmesh counts the processes as one source, and reports them.

## Until 0.2.3

Release 0.2 reports `cloned_key` in the log, the status and the fleet page. The two processes still sign as one node. Counting each process as a source is no fix: a restarted node is a new process too, and would become its own second source.

No alert can be raised for them. In one execution, a VM is cloned, and its two processes acknowledge the events of an attack. In another, an
intruder has one node's key, starts two processes with it, and sends them the same invented events. Every message and signature is equal.
The first needs an alert. The second must have no verified one (P7), or a single stolen key would defeat the two-source rule.

Two processes with one name and different keys can be told apart, and are [two sources](T101-two-authorities-issue-one-name.md).
