# V141: a storm on thin shore links delays another rule's alerts
- Class: P
- State: open
- Found by: an independent test of the fix of V17
- Test: none
- Cost: none
- Remaining: all of it

A burst of 600 episodes across ports with links of 2 Mbit/s delayed another rule's alerts by up to 18 to 21 s in three runs, against 14 to 16 s on 0.3.3 and 1.6 s without the cap. With a paused or stuttering node they took 27 and 15 s,
against 9 and 8 s, and four were not listed when the test stopped waiting. The storm's evidence fits the links. The new build was not optimized, and 0.3.3 was. The cause is not traced.

The simulator's storm tests have one rule, so they cannot show it.
