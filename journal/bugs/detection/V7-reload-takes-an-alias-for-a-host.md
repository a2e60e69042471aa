# V7: a restart or a publication raises false alerts from one host's events
- Class: W
- State: fixed
- Found by: an independent test of 0.3.3 on real processes
- Test: `crates/hmesh-proto/src/tests/aliases.rs`: `a_new_owner_awaits_the_page_that_has_the_aliases`, `a_new_owner_asks_a_site_whose_summaries_are_late`
- Cost: the ring awaits the first page of every connected site of a watch, and further pages back to the older event of the witness's two hosts. It asks a site whose summaries are still loading

One collector had 40 events of a host, and another site had the first three under a relay's host name. When an owner loaded the key again, the first page had only the newest 32 events. The old ones then showed only the relay's name, and a witness by host awaited nothing.

The ring now awaits its pages back to the older event of the pair, for up to 30 s. It also asks the holder of each site that may have such a copy and is not in the watch yet. [Aliases and marks](../../design/aliases-and-marks.md) has the design.
