# T457: a ring owner raises false alerts from the feed of a node that has deleted history
- Class: W
- State: fixed
- Found by: a core tester of 0.2.1, a model
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_small_node_feeds_the_ring_no_copy_whose_original_it_has_deleted`
- Rerun: `partial_feed_false_alert` failed for the tester and passes now, in both variants
- Cost: an episode that needs a late event without a host waits while its site's feed server lacks the history of that time

A small node drops its site's old facts from its index, but still fed the ring with old events that arrived late. If those were copies, a new owner
had them without their originals, and took their node for a second source. The deciders of a site already guarded against that.

A server now feeds no fact without a host from a time for which it may have deleted copies. Its feed then confirms no checkpoint, so the facts
follow from an archive, or once it has the history. Facts with a host need no guard: the ring leaves one host of one site to that site.
