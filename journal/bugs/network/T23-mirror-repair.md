# T23: a mirror never fetches a corrupt chunk again
- Class: L
- State: fixed
- Found by: the storage tester, a model
- Test: `crates/hmesh-proto/src/tests/uplink.rs`: `a_mirror_fetches_a_damaged_chunk_again_on_its_open_uplink`
- Rerun: `mirror_repair`, ported, passes on 0.2 before and after this round
- Cost: none known

Release 0.2 had fixed it: every holder asks all its servers for a damaged chunk. The port of the check only raises the filler to 90,000
events, since 30,000 no longer cause a flush.
