# Previews: summaries ahead of a vessel's waiting evidence

## Problem

[Outlines](backlog-outlines.md) needed a ring owner's facts of all keys, which the [ring on summaries](summaries.md) does not have. They also scanned the
gateway's whole index for 40 s or more, in rounds, so on a link that live evidence exceeds an alert took up to 653 s. 80cf8946 is the last commit with them.
A metered link needs the same exchange permanently.

All wall times below are single runs on a machine with two to four times as many busy threads as cores.

## Decisions

| question | choice | the alternative, and why not |
| --- | --- | --- |
| what a record is | an increment, which the owner adds to the mirror's summaries | the state of the vessel's whole record, merged by maximum. That counts nothing twice, but needs a lookup in summaries that may be on disk, and an update for every live event too: 9 waiting events and 1 sent one have a maximum of 9 |
| double counting | accepted until the preview ends. A watch in vain fetches only what still waits | |
| a short backlog | read from the logs, up to 262,144 entries | the stored summaries of its days can be larger than the backlog itself |
| a long one | the stored summaries, which the gateway and its standby keep from 16,384 waiting entries on | keeping them always costs every vessel CPU time and memory for a rare case |
| the default | the peak of what was dropped | the peak of what is still queued is high at the start, and watches that it starts never end |
| several defaults | the highest counts, and none if it alone is one event short | their sum made every ordinary key a candidate under outlines |
| a proof | the gateway sends the whole chunk | a proof of one entry is about a third of the bytes (estimated), but needs a cache at the mirror, and the entry crosses again later |
| which mirror relays | each keeps every preview by its link and number | the outlines elected the newest by the gateway's clock, which fails after a failover to a slower clock |

## Results

| | outlines | previews |
| --- | --- | --- |
| simulator, two backlogs of 150,000 distinct entities: last of 153 late alerts | 19.6 s (their first version) | 16.5 s |
| production load, 140 minutes at 512 kbit/s: last late alert decided ashore | 23 to 25 s (1.5 million entries) | 12.2 s (0.8 million) |
| a key that is weak on three vessels, among 12,000 stronger ones on each | waits for the backlogs | precedes them |
| 64 kbit/s and 5,000 spoofed addresses a second: slowest of 60 attacks | not measured | 4.4 s |

Three days were not measured. A run of one day was killed for its memory before it printed its latencies ([N120](../bugs/test-tools/N120-outage-check-exhausts-memory.md)).

## A link that ordinary evidence exceeds

`hmesh bench uplink steady --workload production --kbit-s 64 --nodes 6 --probe-rate 1 --duration-s 60` on all three paths, for attacks that end on the vessel:

| | `--match-percent 2`: median, slowest | 5: median, slowest |
| --- | --- | --- |
| first version | | 9.7, 13 s (92 s for those that end ashore) |
| urgent facts pull no chunk out of the backlog, and a diverted log has no exceptions | 6.0, 22 s | 11.6, 45 s |
| also, live evidence waits while a quarter of the window is in flight | 3.2, 18 s | 6.4, 58 s |

A preview takes three round trips. A log of the gateway's pieces showed 19 to 25 kB in flight on the live channel, about 3 s each time. Diverting the
busiest logs does not help: the others then fit the link exactly, and keep its queue full.

## Wrong guesses

- **The exceptions of diverted logs can go.** Without them an attack on a flooded node took 6.4 s in the simulator, so they are back. The rest of the
  urgency machinery stays too: it takes 0.4 s, and a preview 2.1 s. 
- **A preview should start after 0.7 s.** After a failover a few hundred entries wait for seconds while the link gathers speed. Under 512 entries it now waits 5 s.
- **Beyond the budget, 120 kB of records at once are enough.** In the simulator, 25,000 waiting entities then took minutes. The burst became 2 MB, and outlasts a reconnection.
  Four failovers used that up ([V125](../bugs/detection/V125-missed-episode-of-two-vessels.md)), so the stored records now have half of their daily limit at once.

## The daily budget

The transport's byte counters are used, since the protocol sees neither handshakes nor retransmissions. One number for each day, merged by maximum along the tree,
replaces a counter for each node: it omits only the standby's heartbeats.

Without failures ([N121](../bugs/detection/N121-metered-vessel-after-a-failure.md)), a budget of 0 keeps P2: the slowest of 60 attacks took 3.3 s. The vessel then sent 16 kbit/s instead of 31 in its first four minutes, when every entity is new.
A whole day was not measured.

## Not done

- A new uplink sends all records again, also to the same mirror.
- A suspended watch ends at the gateway, so a further waiting event of a saturated key is found only with the backlog.
- Proofs of single entries, and records in batches of a second beyond the budget.
