# N171: the lost entries of a preview block a witness without them
- Class: L
- State: fixed
- Found by: the simulator, default seed 1031 on 0.3.2
- Test: `crates/hmesh-sim/tests/simulation/regressions.rs`: `the_lost_entries_of_a_preview_do_not_block_a_witness_without_them`
- Cost: a mirror keeps one sequence number for each log of a preview

An owner had facts from a preview, and the vessel then lost all its disks. The surviving evidence was enough, but a small witness lists every fact. A mirror answers no request for proofs
while it lacks a chunk that may be on board, so the owner never learned which facts to omit. It repeated the same witness for as long as the vessel had a preview, which beyond a daily budget is all day.

A mirror now withholds its answer only for the positions that a present preview has shown. A timeout at the mirror was the alternative: after a large heal, chunks wait for longer than any limit that keeps P6's deadline.
