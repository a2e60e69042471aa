# V66: Unblock lifts blocks that the analyst did not mean
- Class: L
- State: partly fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-alerts/web/tests/block_state.test.js`: the first two tests
- Cost: one more click for each unblock
- Remaining: an unblock applies in all sites, so one vessel's block of a private address cannot be lifted alone

A double click lifted two blocks, because the first one's row left and the next button moved under the pointer. Unblock in one vessel's row lifted another vessel's block of the same private address, and each incident listed both.

A guard against the second click would not cover a row that moves at a poll, or when an automatic block arrives. So Unblock now fetches the value's blocks, and asks for confirmation with the value, each block that will end, and the networks that still cover it. A site-local incident lists only the blocks of its site.

An unblock still applies in all sites. Its signed record has no list of sites, and vessels on earlier releases could not read one.
