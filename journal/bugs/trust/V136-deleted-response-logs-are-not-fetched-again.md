# V136: after `duration` is lowered and restored, one process serves a partial list of blocks
- Class: L
- State: open
- Found by: an independent test on real processes, during the work on 0.3.4
- Test: none. It is a race, and needs over 5,000 blocks of one origin
- Cost: none, since nothing has changed
- Remaining: that process answers 200 with a partial list until it restarts
- Workaround: restart it, which restored the list in 4 s

With 8,000 automatic blocks, a pack lowered `duration` to 1 s, and the next restored 4 h after 3 or 4 s. In 2 of 12 rounds, one process stayed short until the run ended: a vessel had 4,866 blocks for 101 s, and a console 7,277 for 64 s.
It is probably a regression. The early deletion is new, and 0.3.3 passed 8 of 8 rounds.

The cause is inferred from the code. From 5,000 entries of one origin, a response log is deleted within 1 s of its end under the pack in use. A peer that has not yet loaded that pack keeps the log, and its subscription counts it as delivered.
A fix would subscribe to the response logs again after a change of the pack, if any was deleted early.
