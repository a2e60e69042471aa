# T75: ring owners with new disks drop by-node episodes from before a rule's last change
- Class: L
- State: fixed
- Found by: the core tester, a model
- Test: `crates/hmesh-proto/src/tests/rule_changes/`: `owners_with_new_disks_decide_episodes_by_node_from_before_the_last_change`
- Rerun: `replaced_owner` failed for the tester and passes now
- Cost: none known

An empty node took each published rule for added at its last change, and recorded that its index lacks older facts. It then refused
older witnesses whose two sources are by node, although its refill derived them all.

It now starts at the rule's first change (T69). And `Derivation::start` records an omission only if the node holds an entry that old.
