# T678: after `copytruncate` with `dateext`, every old archive is decompressed before a new line is read
- Class: P
- State: partly fixed
- Found by: a tester, a model
- Test: `crates/hmesh-node/src/input/file/tests.rs`: `a_checkpoint_is_sought_in_the_newest_rotation_first`; expected failure: `a_checkpoint_that_no_new_rotation_has_is_not_sought_in_every_old_archive`
- Rerun: `dated_archives_stall` took 130 s for the tester, and takes 0.5 s now
- Cost: none known
- Remaining: the delay remains if no rotation has the checkpoint, as when the node has read lines between the two steps of `copytruncate`

A checkpoint was sought in the order of names, which puts the oldest date first. The newest modification time now comes first.

Old archives are still tried last. Skipping them would trade this delay for a loss after a step of the clock.
