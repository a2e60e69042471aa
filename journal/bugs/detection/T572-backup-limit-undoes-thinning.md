# T572: above 2 MiB of unreleased entries, a flood is no longer thinned
- Class: P
- State: fixed
- Found by: the tester of the flood fixes, a model
- Test: `crates/hmesh-proto/src/tests/flood_backup.rs`: `a_large_flood_is_thinned_and_displaces_no_backup_of_a_smaller_one`
- Rerun: `backup_limit_undoes_thinning` failed for the tester and passes now, with 0 of 50,000 events published
- Cost: none since the backup has [no limit of its own](../../design/flood-backups.md)

80 scanners under a `value_count` of 200 URLs had all their events published, which saturated a vessel's uplink. 0.2.1 published none after the first 40 s.
No release had this bug.

An origin released everything once its unreleased entries exceeded the limit of a backup. Until a set was full again, every withheld event was
a member, so each was released in the next cycle.

The backup now only reads the thinner's sets and never causes a release. It takes entries up to the limit, starting with the windows whose sets are
smallest, so that a few large floods do not displace the others.
