# T339: a node that resumes from a pause counts a repeat summary beside its site's full copies
- Class: W
- State: open
- Found by: a tester of the input and counting fixes, a model
- Test: expected to fail: `crates/hmesh-correlate/tests/correlate/repeats.rs`: `full_copies_add_nothing_to_an_earlier_repeat_summary`, which has the same order of arrival at the node
- Rerun: `summary_after_restart` failed for the tester; not rerun
- Cost: none
- Remaining: a summary's repeats count twice if its node has not yet received the full copies, as after a pause or during a cut inside the site. Release 0.2.0 always counted them twice

The node matches a summary with its own index, and logs the result for good. After a pause it reads its files before it has caught up.

No fix was tried. During a cut the copies cannot be known before the acknowledgement. After a pause, the node could hold a summary until its peers have
announced and sent what it lacks; that needs a wait inside the ingest job, which has none.
