# K12: a scanner fills a vessel's link under the built-in pack
- Class: P
- State: fixed
- Found by: earlier testers of 0.1, models
- Test: `tests/system/scanner.rs`: `a_continuing_scan_adds_almost_nothing_to_a_vessel_s_uplink`
- Rerun: `vessel_scanner:builtin` and `:rules-0.1` already passed on 0.2
- Cost: none known

0.1 never thinned ordered or nested rules. Release 0.2 had fixed it by thinning them in slices of 1% of the timespan
([thinning](../../design/thinning.md)).
