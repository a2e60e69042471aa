# T552: a refill delays the alerts on board of new events that name no two hosts
- Class: P
- State: fixed
- Found by: the tester of T431, a model
- Test: `crates/hmesh-proto/src/tests/refill.rs`: `new_events_without_a_host_alert_in_time_on_board_during_a_refill`, `events_that_are_sent_again_to_two_nodes_during_a_refill_raise_no_alert`
- Cost: an announcement reads up to 2,048 chunks for its newest event time
- Remaining: events that are no newer than the refill's newest wait up to 30 s, as P2 allows for a backlog. One event that is dated ahead extends that to its time. If over 2,048 chunks would have to be read, all events wait

An announcement now bounds the event times of its entries, and later events lie outside its gap ([gaps](../../design/gaps.md)). The former test gave the new events the times of the refilled ones, which makes them possible copies. It now dates them at their sending.

## Until 0.2.3

A refill is announced like the backlog of a heal, and a decider waits for a backlog because it may show that one node has every event. Only the refill's events can, and the decider does not know their times.

Two fixes were coded and failed. The first did not wait if only a refill was announced and the witness had none of its entries. That passed this bug's test. The second did not wait
if the witness was dated after the start of the refill. Both raised a false alert in `events_that_are_sent_again_to_two_nodes_during_a_refill_raise_no_alert`: one node had three events
of a host whose clock is ten minutes ahead, and after the loss of the disks they are sent again to two nodes. Until the refill arrives, they look like new events.

A mirror could send the newest event time of its offer, so that later events need no wait. That change of the protocol was not tried.
