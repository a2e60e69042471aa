# N101: an old episode is not marked retroactive if a revoked operator's pack matched its events
- Class: W
- State: fixed
- Found by: the simulator, default seed 3047 on db584bb8, and seed 339 on 0.3.2
- Test: `crates/hmesh-proto/src/tests/rule_changes/dates.rs`: `old_events_are_retroactive_although_their_pack_never_reaches_the_decider`, `late_events_are_live_although_the_decider_lacks_their_pack`
- Cost: 21 bytes in each entry whose event precedes the date of its pack. The wait for unknown packs is deleted

A cut-off vessel acknowledged old events under a pack that was published on board, and whose operator was revoked before the heal. A later pack lowered the threshold. The ring owner waited 15 s for the
pack that the entries name, and then took the unknown pack for a later one. So the events looked like late evidence. The alert was a true episode.

A decider needs only an upper bound of the pack's date. For almost every entry the event time is one. The others now carry the date, so no decider waits for a pack.
Letting void packs travel would not have covered a pack that is lost with its site's disks.

An earlier release writes no date. If its late event names a pack that the decider lacks, the alert is `retroactive`, as its event time implies, and a ring owner evaluates an optional one again when the pack arrives.
