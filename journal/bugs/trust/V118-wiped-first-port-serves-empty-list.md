# V118: a wiped port whose `mesh.sites` lists no other shore site serves an empty block list
- Class: W
- State: open
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/responses.rs`: `a_wiped_port_that_lists_no_other_site_serves_no_list_while_it_is_isolated`, expected to fail
- Cost: none
- Remaining: list a second shore site in every port's `mesh.sites` to avoid it

A remainder of V29. The port's nodes start with empty disks while they are cut off, and answer 200 with an empty list, so a firewall drops every block.

`is_shore_empty` waits for every known shore site, and an empty disk knows only the configured ones. The port cannot tell itself from a new fleet of one site.

One fix was tried and reverted: a site that knew no other also waited for a console, a command or a rule with `respond`. That passed the test, but broke new fleets of one shore site without a console ([V149](V149-new-fleet-without-console-serves-no-blocks.md)).
Both have the same inputs, so a fix needs another input, such as a setting that says whether the fleet is new.
