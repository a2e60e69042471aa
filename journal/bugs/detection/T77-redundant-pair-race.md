# T77: one host alerts when the collector that missed events gets the last one first
- Class: W
- State: a limit
- Found by: the core tester, a model
- Test: `crates/hmesh-proto/src/tests/single_source.rs`: `an_alert_is_marked_if_the_copy_of_its_last_event_follows_the_decision`; `crates/hmesh-proto/src/tests/partial_views.rs`: `the_collector_that_missed_events_of_one_host_may_get_the_last_one_first`
- Cost: an alert whose events all name one host comes about 1 s later
- Remaining: a copy that is over 1 s late, or names no host, can follow the alert. The console then marks the alert

A has events 1 and 2, and B gets event 3. In one history A gets event 3 some time later, and in the other never. Until then every node has the same inputs, and the second needs its alert within 5 s.
So hmesh alerts. The console asks for copies 8, 23, 83 and 683 s after the alert, and sets `single_source` if one node has them all.

## Until 0.2.3

The first decider acted at once on two sources by node, although the one event that the other node lacked was milliseconds old.

A witness whose events all name one host is now evaluated again for 1 s. The wait starts again if copies move the witness to a later event,
so a steady stream cannot outlast it. Events without a host get no such wait, which would come out of P2's 5 s for every alert of theirs.

That wait was then tried for them. It fixed the race, but failed three of the simulator's failover tests, with alerts of up to 5,050 ms, and eight
protocol tests. One of those, `an_echo_by_a_silent_first_decider_cancels_no_crossing_that_a_standby_has_seen`, requires the opposite answer for the same
kind of entries: a compromised node could use the wait to sign copies. It was undone.

No wait covers every delay. Until the late copy arrives, its execution equals one in which it never does, and P2 needs that one's alert within 5 s.
