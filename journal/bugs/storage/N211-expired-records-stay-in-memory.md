# N211: the records of expired entities stay in memory
- Class: P
- State: fixed
- Found by: heap profiles of a [soak run](../../measurements/soak.md) of 0.3.2
- Test: `expiry_frees_the_records_of_expired_entities_and_keeps_the_others` in `crates/hmesh-correlate/tests/correlate/bounds.rs`
- Cost: each index visits up to 32,768 records a minute

Only inserts cleaned records, one for every 64 facts. If more than one fact in 64 has a new entity, the table grew to its limit of 128 MB, in each of
a node's indexes. Each expiry now cleans records as well, and drops the watches of expired windows.
