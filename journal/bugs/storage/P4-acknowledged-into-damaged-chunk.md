# P4: a node acknowledges events into a damaged chunk
- Class: L
- State: fixed
- Found by: the simulator, and admitted in docs/guarantees.md
- Test: `crates/hmesh-proto/src/tests/read_errors.rs`: `a_node_without_peers_acknowledges_no_event_into_a_damaged_chunk`, `a_node_without_peers_stores_the_repeat_of_a_damaged_event`, `a_node_whose_last_peer_has_just_stopped_acknowledges_no_event_into_a_damaged_chunk`; `crates/hmesh-store/src/logs/tests.rs`: `an_equal_chunk_takes_space_again_only_if_its_stored_copy_is_damaged`
- Rerun: no check exists
- Cost: each sync writes the node's whole open chunks of events, up to about 4 kB each. A sync with repeats reads each of their chunks once, and writes those that no segment holds intact. A repeat still sends nothing. The repeat filter grows by 130 kB. Not measured

A signature covers a chunk's whole prefix, so new entries were lost with a damaged prefix that nobody had read yet. And a repeat was
acknowledged without any write, although its first copy might be damaged.

The sync that acknowledges an event now writes that event's whole chunk, whether or not the node has peers: none may have the event yet, and
none ever has a withheld one. The repeat filter keeps each entry's chunk. A repeat takes that chunk from the cache or the disk, checks its
signature and stores it again. If the entry is not there, the repeat is logged as a new event. The store skips a chunk that it reads
back intact from its segments, so a replay does not fill the disk.

An earlier attempt bypassed the filter on a node without peers. It was undone, because a replay then crossed that node's uplink again.
