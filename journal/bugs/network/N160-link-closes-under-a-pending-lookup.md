# N160: slow original lines are lost when a link on their path closes as unused
- Class: P
- State: fixed
- Found by: a protocol test, when a change shifted its random numbers
- Test: `lines_cross_an_uplink_behind_live_traffic_and_may_take_long` in hmesh-proto. With its present seed it passes without the fix too
- Cost: a link stays open until the lookups on it have ended

A request for lines arrived on a link that its receiver had dialled. The receiver closed that link 4 s after it last needed it itself, and the answer had no way back. The lines were reported as unreachable.
A pending lookup now keeps both of its links. The first attempt kept only the next hop, and the test still failed.
