# V142: one host's events under two different relay names pass for two hosts
- Class: W
- State: open
- Found by: a draft test of the fix of V137, also with that fix off. It was not shown on real processes
- Test: none
- Cost: none
- Remaining: all of it

Two relays each give a part of one host's events their own name. The events then have the hosts `{crane, relay-a}` and `{crane, relay-b}`, which passed the test of two sources by host, and raised an alert.
