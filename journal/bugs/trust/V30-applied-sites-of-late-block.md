# V30: a cut-off vessel is listed as having applied a block that it lacks
- Class: W
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-proto/src/tests/responses.rs`: `a_site_s_report_shows_exactly_which_automatic_blocks_it_has`
- Cost: a site on 0.3.3 is listed as lacking all but its newest 64 automatic blocks

A site reported its 64 newest automatic blocks, and every block with older events counted as applied, even one that was decided later.

A site now reports a hash of the length of each response log that has a block in force. The server finds those lengths among the prefixes of its own logs, and infers nothing.
