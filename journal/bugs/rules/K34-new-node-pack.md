# K34: a new node reads its files under the built-in pack
- Class: W
- State: fixed
- Found by: the independent tests of release 0.1, by models
- Test: `tests/system/node/rule_packs.rs`: `a_node_with_an_empty_disk_reads_its_file_under_the_published_pack`
- Rerun: `promise_new_node_pack` passes
- Cost: a starting node answers 503 for up to 30 s

Inputs started before the published pack had arrived. In 0.2 they wait until the node has its peers' pack.
