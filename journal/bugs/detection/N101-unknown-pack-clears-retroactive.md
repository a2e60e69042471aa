# N101: an old episode is not marked retroactive if a revoked operator's pack matched its events
- Class: W
- State: open
- Found by: the simulator, default seed 3047 on db584bb8
- Test: none. A replay of the seed would stop failing at the next change of timing
- Cost: none
- Remaining: an alert from before its rule's last change lacks `retroactive`, and is 15 s late, if its events were acknowledged under a pack that its decider never gets

A cut-off vessel acknowledged old events under a pack that was published on board, and whose operator was revoked before the heal. A later pack lowered the threshold. The ring owner waited 15 s for the
pack that the entries name, and then took the unknown pack for a later one, as it does in doubt. So the events looked like late evidence. The alert is a true episode.

That the pack never reached the shore was inferred from the wait. The entries could name their pack's date, or a revoked pack's header could still travel.
