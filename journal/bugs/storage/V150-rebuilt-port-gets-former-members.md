# V150: a port that is rebuilt with new nodes gets its former members back, and stays a minority
- Class: P
- State: fixed
- Found by: an independent test on real processes. A regression of the fix of [V138](V138-wiped-seed-claims-completeness.md), in no release
- Test: `crates/hmesh-proto/src/tests/completeness.rs`: `a_site_rebuilt_with_new_nodes_enrols_no_former_node_and_replaces_the_copy_of_its_members`
- Cost: V138's fix does not apply if the console reaches the site through a node that its copy lacks
- Remaining: a site that is rebuilt with some of its former keys has V138's inputs, and may await the other keys until they are retired. The manual says to retire them

A port of four nodes lost all its disks, and was rebuilt with three new nodes. The console returned the former four, so three of seven were alive. No score was complete, and 10 of 10 episodes that needed the port's mirrored evidence raised no alert until the four were retired.

`handle_console_list` enrolled every unknown certificate. A node now ignores a copy that lacks its own key, and its answer replaces that copy.

The console compared only counts, so a rebuild with as many nodes left the former list stored. It now also starts an exchange if its copy lacks the reporting node.
