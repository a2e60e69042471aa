# T492: one bad page in `alerts.sqlite` deletes intact alerts that have expired in the mesh
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-alerts/src/tests/damage.rs`: `a_repair_keeps_the_rows_of_every_intact_page`
- Rerun: `salvage_skips_intact_alerts` failed for the tester and passes now
- Cost: a repair reads the file once more

A repair found rows by scanning the B-tree from each end. So it lost those between two bad leaves, those below a bad interior page, and all of them if the first page was bad.

It now also scans the file for leaf pages that are not free (`store/leaf_pages.rs`), and reads from there each alert and annotation that SQLite cannot reach. Their documents have their own checksums.
