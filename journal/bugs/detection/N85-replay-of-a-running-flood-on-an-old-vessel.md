# N85: a replay of a running flood on a vessel with release 0.2.3 alerts
- Class: W
- State: fixed
- Found by: a model that read the code for N62; shown in the harness only
- Test: `crates/hmesh-proto/src/tests/withheld_copies.rs`: `a_replay_of_a_later_part_of_a_running_flood_of_release_0_2_is_no_second_source`
- Cost: an alert by node that needs an event of the 10.5 minutes after a flood on such a vessel waits up to 11 minutes. With two hosts it does not wait

A running flood publishes its newest events only when a slice ends, and every 10 minutes. Until then, two histories look the same ashore: the flood has ended and another node has a later event, or it goes on and that event is a copy.
The mirror took the first history for an event that was over 30 s later, which gave a false alert in the second.

It now waits for the next release for every event that this could contain. No answer is both timely and never false, and the first promise has priority. Two tests required a timely alert for an event 40 s after the flood. They now require that at 700 s, and a late alert at 40 s.
