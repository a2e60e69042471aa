# T197: after a heal, the ring drops an emptied vessel's episodes of one host
- Class: L
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/partial_views.rs`: `the_ring_decides_a_deferred_witness_of_one_host_when_its_vessel_returns`, `the_ring_decides_the_episodes_of_a_vessel_that_lost_its_disks_during_a_cut`
- Rerun: `emptied_vessel_one_host` failed for the tester and passes now
- Cost: a ring owner evaluates such a candidate every 5 s while its vessel is away

A regression of T76's fix. A ring owner dropped a vessel's witness of one host unless it had a fresh report of that vessel. After a heal the
facts could arrive before the report, and the report made no candidate.

Two tests left a witness to its vessel: one dropped the candidate, and the other kept it. They are now one, which keeps it. The ring decides
once a later report shows no backlog.
