# T692: a plain revocation during a flood voids the node's flood backup
- Class: L
- State: fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/flood_backup.rs`: `a_revocation_that_keeps_the_history_keeps_the_backup`
- Rerun: `flood_of_revoked_node` failed for the tester and passes now
- Cost: none known

A flooded node was revoked while it ran, or within 10 s of its stop. An episode of the next window that needed the end of the flood was lost.

Holders keep a backup outside their logs, so their `Retain` records did not name it, and its publication 10 s later was refused as revoked.
A holder now publishes the backups of the nodes whose history a revocation keeps, before it answers that revocation. With `--void-history` it does not.
