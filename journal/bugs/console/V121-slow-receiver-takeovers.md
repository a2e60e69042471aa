# V121: senders abandon connections to a slow receiver in turn
- Class: P
- State: partly fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-output/src/yield_timeout.rs`: `stalls_of_peers_double_the_timeout_and_only_needed_doublings_remain`. It covers the timeout, and not the lease's announcements or a reload
- Cost: each further sender that cannot connect delays a takeover twice as long as the one before
- Remaining: the first message to such a server still waits for takeovers after 1, 2 and 4 s, which 0.3.3 did not. That is the cost of V62's takeover

A regression of the fix of [V62](V62-slow-takeover.md), never released. Each process doubled only its own timeout, so six nodes took 34 to 36 s and 13 connections for a mail server that greets after 5 s, and a reload reset the timeout.

A process now also doubles it for each peer that stalls, and keeps it across a reload. Nodes keep as much of it as the peer that delivered has needed.
