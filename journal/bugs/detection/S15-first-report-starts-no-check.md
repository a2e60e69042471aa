# S15: a site's first report to a console starts no check for a single source
- Class: P
- State: fixed
- Found by: the simulator, default seed 5040
- Test: `crates/hmesh-sim/tests/simulation/regressions.rs`: `an_alert_is_marked_when_a_site_first_reports_to_the_console`
- Cost: a site that first reports over 8 s after the console's start, such as a new one, is asked for the copies of each scheduled alert in four rounds

A vessel had the originals of 150 alerts, and was cut off before the console had its first status. The console took that status, at 54 s, for the state at its own start, and not for a return.
The 37 alerts whose check in the whole fleet had just run were left to the next one, at least 60 s later. An alert past its fourth round would not have been marked by that return at all.

A first status now counts as a return once the checks that follow the console's start have begun.
