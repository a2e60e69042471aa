# T156: two relays' copies of one event count twice in one session
- Class: W
- State: fixed
- Found by: the tester of the input fixes, a model
- Test: `crates/hmesh-event/tests/parsing/identity.rs`: `copies_in_one_connection_count_once_whatever_header_a_relay_wrote`
- Rerun: `relay_copies` failed for the tester and passes now. `identity` still passes
- Cost: reopens the part of T50, J10 and U5 that had been fixed

The partial fix of T50 numbered equal lines of one connection if their host names or milliseconds differed. A relay may write
both: it stamps an undated message, and an aggregator may put each relay's name in the host field. Two such copies have the same
bytes as two real events, and duplicates must never inflate a score. So that fix is undone, and equal lines over the network
count once, as in 0.1. Its test now asserts one event in each of its cases.
