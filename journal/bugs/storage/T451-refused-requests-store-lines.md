# T451: refused requests delete the original lines of acknowledged events, and take a full site to 100%
- Class: L
- State: fixed
- Found by: the storage tester and a developer, both models
- Test: `tests/system/node/data_directory.rs`: `a_node_at_its_disk_budget_stores_no_lines_of_retried_requests`
- Rerun: `refused_requests_fill_disk` failed for the tester and passes now
- Cost: while a node refuses events, each batch keeps the lines of one submission in memory

Lines were appended before the mesh had accepted their events. A refusal returned before the sync, so they also stayed uncompressed. Each retry of a client evicted older lines, and
the copies took the space that a full archive keeps for the backlogs of other sites.

After a refused submission, for any reason, lines now stay in their job until its observations are accepted. Only the batches in progress at the first refusal still store theirs.
