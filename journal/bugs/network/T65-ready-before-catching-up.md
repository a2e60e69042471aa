# T65: an empty console says that it is ready, and a restarted node serves a low score
- Class: W
- State: fixed
- Found by: the history tester and the console tester, both models
- Test: `crates/hmesh-proto/src/tests/vessels.rs`: `an_empty_console_is_ready_only_once_it_has_caught_up`
- Rerun: `score_after_restart` passed already. `console_readiness` failed before. It passes now
- Cost: none known
- Upgrade: a console without verdicts answers `/readyz` with 503 until it has reached a site

Every console was ready from its start. One without stored verdicts now becomes ready once all its subscriptions, and at least one, have caught up. One
with verdicts stays ready while cut off, so that a load balancer does not drop every console during an outage.

Release 0.2 had fixed the score: a node joins only once its view lists a ready peer.
