# T3: an outage builds up a pacer debt that blocks a capped uplink
- Class: H
- State: fixed
- Found by: the stress tester, a model
- Test: `crates/hmesh-net/tests/transport/connections.rs`: `unanswered_dials_above_the_rate_cap_do_not_block_the_link_after_an_outage`
- Rerun: `rate_cap_outage` passed before this fix, because 0.2 searches at 6 kbit/s, and passes now. The test failed before
- Cost: none known

Handshake packets are charged to the cap but never wait, and the debt had no bound. Release 0.2 dials less, which only moved the trigger to lower caps.

A pacer's debt is now at most six packets and 5 s of its rate.
