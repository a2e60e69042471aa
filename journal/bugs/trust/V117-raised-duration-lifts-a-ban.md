# V117: after a rule's `duration` is raised, a bouncer drops its automatic blocks at the former end
- Class: L
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-runtime/src/http/blocks/bouncer.rs`: `a_block_is_sent_again_after_a_former_end_that_no_record_has`
- Cost: for each bouncer, one entry in memory for each changed end, until that end

A regression of V48's fix. The stream took former ends from the current records, but a new pack derives an automatic block again, so no record had the former end.

The node now remembers each end that it has sent to a bouncer and that has changed, and sends the value again once that end has passed.
A restart of the node between the change and the former end forgets it. The next whole list then restores the ban, within 10 minutes.
