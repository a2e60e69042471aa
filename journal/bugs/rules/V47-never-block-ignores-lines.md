# V47: `never_block.txt` silently ignores ranges, wildcards and two addresses on a line
- Class: W
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-rules/tests/sigma/correlations.rs`: `a_line_of_never_block_that_cannot_work_is_refused_unless_it_is_published`
- Cost: such a pack must be corrected before its next publication, and in a `rules_directory` before the next start

Any line that was no address or network counted as a name, so `192.0.2.10-192.0.2.20` exempted nothing.

A line with a wildcard, a trailing comment after a name, or something that resembles an address without being one is now refused with its number. A published pack stays in force, with warnings.
