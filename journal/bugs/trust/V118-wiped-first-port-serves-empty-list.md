# V118: a wiped port whose `mesh.sites` lists no other shore site serves an empty block list
- Class: W
- State: partly fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/responses.rs`: `a_wiped_port_that_lists_no_other_site_serves_no_list_while_it_is_isolated`, `a_new_fleet_of_one_port_serves_its_list_after_a_console_or_a_command`
- Cost: a new fleet with one shore site answers 503 instead of an empty list until its console connects, or an operator gives a command. Until then, revoking an operator or a console there needs `--force`
- Remaining: such a port still serves a partial list before the heal if it is given a command, or if its configured rules have `respond`. A new fleet without a console has the same inputs, and must serve its blocks. No test
- Workaround: list a second shore site in every port's `mesh.sites`

A remainder of V29. The port's nodes started with empty disks while they were cut off, and answered 200 with an empty list, so a firewall dropped every block.

`is_shore_empty` waits for every known shore site, and an empty disk knows only the configured ones. The port could not tell itself from a new fleet of one site.

It need not: as long as nothing can block, the list of a new fleet is empty, and a firewall loses nothing by a 503. So a site that knows no other now also waits for a console, a command or a rule with `respond`.
