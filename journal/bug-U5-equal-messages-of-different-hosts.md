# U5: equal messages of different hosts are merged
- Class: W
- State: open
- Found by: a model that read the refused work
- Test: expected to fail: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `equal_messages_of_two_hosts_on_two_connections_are_two_events`
- Rerun: none of its own; see T50
- Cost: see T50
- Remaining: as for T50

This file covers only the merging of equal messages. [T50](bug-T50-equal-lines-of-several-servers.md) has the cause, the failed attempts,
and the proof that a node cannot tell two hosts' equal messages from two relays' copies of one.
