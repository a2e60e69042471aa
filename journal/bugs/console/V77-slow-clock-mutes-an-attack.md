# V77: a decider's slow clock mutes an attack that follows the unmute
- Class: L
- State: partly fixed
- Found by: an independent test of 0.3.3
- Test: `an_event_after_an_unmute_is_not_muted_by_the_date_of_a_slow_decider`; the expected failure `an_event_during_a_mute_is_muted_although_its_decider_is_slow`
- Cost: none
- Remaining: for as long as the decider's clock is slow, an attack just after the start of a mute alerts and blocks

A mute was selected by the verdict's date, which is the decider's own clock. With that 25 s slow, an attack 8 s after an unmute was muted, and one 8 s after a mute was not.

An unmute now ends the mute for later events, whatever the verdict's date.

Dating verdicts by the peers' clocks fixed the other direction too, and was undone. The simulator could then no longer tell when a verdict was decided, so its check of false alerts would have been weaker.
