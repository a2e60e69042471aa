# T721: a small node keeps a floor in the future after its clock steps back
- Class: P
- State: fixed
- Found by: a model that read the code; reproduced in the protocol's harness
- Test: `crates/hmesh-proto/src/tests/archives.rs`: `a_floor_that_a_wrong_clock_has_set_ends_with_the_correction_of_that_clock`, `a_clock_that_steps_back_does_not_lower_the_floor`
- Cost: none
- Remaining: the floor stays while a connected peer's clock is that far ahead too, or the node has no peer

The peers' clocks tell a corrected clock from one that has become slow. A node drops a floor that is over two days ahead of its own clock and of every connected peer's.

## Until 0.2.3

A node that ran short of space while its clock was a month ahead set its floor by that clock. If it then used 25 to 80% of its budget, the floor stayed. Until that date it kept none of its
peers' evidence, so it needed an archive for every score and for every episode without two hosts.

Dropping a floor that is further ahead than any event can be passed the test. It was undone, because a clock that becomes slow looks the same, and that node then refused events
([T780](T780-slow-clock-drops-floor.md)). A floor that is less than two days ahead is [T604](T604-future-floor-stops-detection.md)'s case.
