# N20: monitoring gives wrong answers
- Class: W
- State: fixed
- Found by: a tester of operations, a model
- Test: `crates/hmesh-ingest/src/problems.rs`: `a_site_that_is_not_heard_has_no_live_members`, and those in the table
- Cost: a node writes `hosts-v1.json` once a minute, and broadcasts its silent hosts in its site every 5 minutes
- Remaining: a host that moves to another *site* is silent at its former collector for 7 days. A node with fewer than two peers cannot tell that its own clock is the wrong one

| wrong answer | cause | fix | test |
| --- | --- | --- | --- |
| a cut-off vessel is alive | the gauge had the last report | it is 0, `hmesh_site_connected` says why, and two rules use that | `a_site_that_is_not_heard_has_no_live_members` |
| `HmeshSiteProblem` fires for start-up lines | one unrecognised line was a problem until the restart | a console lists a program from 100 lines in the last hour. The rule ignores the kind, since cron alone exceeds that | `a_program_is_reported_only_while_it_has_many_unrecognised_lines` |
| `archive_filling` at 0.3% | 10 minutes of growth were extrapolated to 14 days | at most 16 times the measured time, and both halves of it must grow | `only_steady_growth_of_a_sufficient_duration_predicts_a_full_archive` |
| a collector's clock is blamed on its hosts | skew was relative to the collector | it is corrected by the peers' median, and the node reports `clock_wrong` | `the_error_of_the_nodes_clock_is_not_blamed_on_its_hosts`, `only_the_node_with_the_wrong_clock_is_reported` |
| a host that moved is silent | each node knew only its own hosts | a minute before it would report a host, a node asks its site | `a_host_that_has_moved_to_another_node_is_never_silent`, `a_silent_host_is_found_at_another_node_of_the_site` |
| a restart hides a silent host | the table was in memory | it is saved with relative times, so downtime is no silence | `a_restart_hides_no_silence_and_its_downtime_adds_none` |

The median counted links, so a peer with two links could outvote two right clocks. It now counts peers.

Two other ways to find a moved host were rejected without a trial. The site's health report lists only 16 problems of a kind, so 16 dead hosts would hide all
moved ones. Announcing each *new* host misses one that leaves half of a redundant pair.
