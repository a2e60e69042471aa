# V119: `never_block.txt` refuses a MAC address or a name that contains an address
- Class: P
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-rules/tests/sigma/correlations.rs`: `a_line_of_never_block_that_cannot_work_is_refused_unless_it_is_published`
- Cost: a mistyped address after a name, as in `gateway 192.0.2`, counts as a name

A regression of V47's fix: an upgraded node with `00:1a:2b:3c:4d:5e` or `root@10.1.2.3` in its `rules_directory` did not start.

Any word of a line that resembled an address was an error. Now only the first word is, or a valid address or network that stands apart in a longer line.
MAC addresses and key fingerprints are accepted.
