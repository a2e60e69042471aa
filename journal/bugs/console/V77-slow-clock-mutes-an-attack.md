# V77: a decider's slow clock mutes an attack that follows the unmute
- Class: L
- State: fixed
- Found by: an independent test of 0.3.3
- Test: `an_event_after_an_unmute_is_not_muted_by_the_date_of_a_slow_decider`
- Cost: none

A mute was selected by the verdict's date, which is the decider's own clock. With that 25 s slow, an attack 8 s after an unmute was muted, and one 8 s after a mute was not.

An unmute now ends the mute for later events, whatever the verdict's date. A decider that is behind the median of its peers dates its verdicts by that median.
The first version subtracted the measured error of the clock, which was stale just after a correction, and dated one simulated verdict 12 days ahead.
If most of its peers are slow too, an attack in the first moments of a mute still alerts, which is the safe direction.
