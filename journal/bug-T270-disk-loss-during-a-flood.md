# T270: a disk that is lost during a flood takes acknowledged events that an episode needs
- Class: L
- State: open
- Found by: the core tester, a model
- Test: expected to fail: `crates/hmesh-proto/src/tests/known_bugs.rs`: `the_end_of_a_running_flood_survives_the_loss_of_its_disk`
- Rerun: `flood_disk_loss` failed twice for the tester; nothing changed
- Cost: none
- Remaining: up to 10 minutes of a running flood are on one disk only. If that disk is lost, an episode of the next window that needs the flood's end is missed

The newest sufficient set of a flood is released when its slice ends, when the flood pauses, and every 10 minutes. P4 needs it on
other disks after 5 s. The flood's first events are published, so the episode of its own window is not affected.

Releasing the set every 4 s was tried. It passes the test, but undoes thinning, which P9 needs: a scanner at one event a second had
3,600 of 3,600 events published, and one under the built-in pack 35,959 of 36,000. Five existing tests failed, so it was not kept.

Not tried: copying the withheld log to two peers of the site. Only the origin can sign a release, so that helps only if it returns.
