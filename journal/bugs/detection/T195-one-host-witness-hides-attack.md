# T195: an unreachable site's witness of one host hides an attack on two connected ports
- Class: L
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-proto/src/tests/partial_views.rs`: `an_unreachable_sites_witness_of_one_host_hides_no_later_witness`, `a_witness_of_one_host_on_a_cut_off_vessel_hides_no_episode_of_two_ports`, `an_unreachable_sites_witness_of_one_host_hides_no_simultaneous_or_earlier_event`
- Rerun: `one_host_witness` failed for the tester and passes now, in both variants
- Cost: each evaluation of a witness that may lack copies also reads the key's other facts that can count in that window; not measured

A regression of T76's fix. The engine returns the earliest witness of a window. If the ring left that one to its site, every later fact
found it again, so an attack on other sites had no alert while that site was away.

The tests for missing copies were applied to the episode, although they concern one witness. They are now one test, `may_lack_copies`.
If it holds, the decider searches again from the first later fact that adds a site or a host. That also covers witnesses whose copies
may have expired or not been derived, which have no test of this.

Hiding the site's facts was rejected by reasoning: one event elsewhere makes an episode together with them.

A reviewer suspected that this search misses other sites' facts of the witness's own second. The harness confirmed it for 60 events of one
time; real processes were not tried. A witness of over 32 events keeps only those that it needs, so it dropped the other site's event, and the
search began after it. A witness of one site now first takes an event of its evidence that only other sites hold.
