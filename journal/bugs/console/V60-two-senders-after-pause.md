# V60: after one pause, two consoles both send every message, and a standby repeats its peer's
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `tests/system/output_failures.rs`: `a_paused_sender_causes_a_repeat_of_only_the_unconfirmed_message`
- Cost: after a pause of over 1 s, a process that holds no lease sends nothing for 6 to 13 s

A resumed sender renewed its lapsed lease and finished its batch, and a console that held the lease never looked at its rivals. A resumed standby claimed before its links were back, so nobody answered.

A lapsed lease is not renewed. Before each attempt a sender checks that it still holds the lease, that no sender with a lower id does, and that no peer has reported the message. It makes no claim while the mesh is resuming, nor for one lease time after that.
