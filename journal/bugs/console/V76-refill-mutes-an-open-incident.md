# V76: a refill turns an open incident into a muted one, and its alert is never sent
- Class: L
- State: fixed
- Found by: an independent test of 0.3.3
- Test: `an_episode_that_was_decided_before_a_mute_is_unmuted_in_any_order_of_its_verdicts`
- Cost: one more write for a verdict that precedes the stored one

An episode had one verdict from before a mute and one from after it. The store judged whichever arrived first.

An alert now keeps `first_detected_at`, the date of its earliest verified verdict, and mutes apply to that.
