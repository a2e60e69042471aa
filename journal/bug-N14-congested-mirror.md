# N14: a congested shore site delays alerts that do not involve it
- Class: P
- State: open
- Found by: a tester of 0.2.3, a model
- Test: none. It was shown only on real processes, with a link that a load of three minutes fills
- Cost: none
- Remaining: while a shore site's link is full, alerts between a vessel and a healthy port can be tens of seconds late. None is lost

A plant had a link of 384 kbit/s, which the ring's feeds and the mirroring of two busy ports filled. No attack touched the plant, but it was one of each vessel's three mirrors.
On release 0.2.3, alerts between a vessel and a port were 26 s late.

Roles go by hash and reachability, and ignore the delay that a holder delivers. No fix was attempted. The intended one ranks mirrors and owners by that delay, as for [N22](bug-N22-slow-role-holders.md).
