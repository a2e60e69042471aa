# An alert crosses the satellite once

## Problem

Release 0.1 had a p99 of 1.5 s over a link whose delay is 0.35 s. It sent at most 12 heads a second early, so other alerts paid a
round trip for their proof, and one lost packet blocked the ordered stream for another. A head for every entry would cost 100 kbit/s.

Unless stated, figures are single runs of `hmesh bench-uplink` with real processes. Bytes by message type come from a temporary trace.
journal/measurements/earlier-uplink-figures.md has the final, repeated runs.

## Rooflines

**Latency:** 350 ms for the link, then 20 ms each from the mirror to the owner, back and forth for the proof, and to the console: 430 ms
if all are in different sites. The measured median is 440 ms.

**Bytes**, in kbit/s, in the first 80 s without attacks:

| | reference, before | reference, after | production, before | production, after |
| --- | --- | --- | --- | --- |
| routine pieces without a head | 16.0 | 15.5 | 26.2 | 20.8 |
| routine pieces with a head | 6.9 | 6.9 | 6.0 | 6.9 |
| urgent pieces, both copies | 2.9 | 2.1 | 35.6 | 7.8 |
| verdicts | 0 | 0 | 2.4 | 2.4 |
| packet headers, acknowledgements and the rest | 4.4 | 4.0 | 11.1 | 5.4 |
| total | 30.2 | 28.5 | 81.3 | 43.3 |

*Before* is step 2 below, and *after* is step 4. An entry takes 11 bytes on the reference load, so the entries alone need 15 kbit/s.

## Steps

1. **Urgent pieces in datagrams, with their heads, and a copy on the stream.** Simulated p99 for attacks that end on the vessel, end
   ashore and lie inside it: 1,487, 1,089 and 1,364 ms became 508, 363 and 468 ms.
2. **Ranks by rule and score, with a rate that falls with the cube of the score.** Two-step attacks had a p99 of 510 ms at 40 kbit/s.
   It failed under the built-in pack. The background filled the middle ranks with 12 urgent pieces a second, and with attacks it
   used up the site's budget: the median of attacks that end on the vessel was 1,198 ms.
3. **Ranks by listed rule too, and a vessel's rank earns its rate.** It starts with one fact in 8 s (one a second from half of the
   threshold), and regains four for each of its facts whose key alerts. So the cost follows the alert rate, and a rare step, such as a
   login after failures, is always urgent. Production: urgent bytes fell from 35.6 to 7.8 kbit/s, and that median to 448 ms.
4. **Encoding.** A piece omits its sequence number if it is the expected one: 0.7 kbit/s on both loads. A literal omits the suffix that
   it shares with the previous value, since a DNS name and its domain are adjacent: about 5 kbit/s on the production load.
5. **No limit for a whole vessel**, since ranks and the byte budget already bound it. The attacks' early steps had displaced their last
   ones. The slowest `ip_risk` attack fell from 1.8 s to under 1 s; the tree's pace was shortened between the same two runs.
6. **The copy follows after 120 ms instead of 60, and no routine flush takes it earlier.** With single losses the p99 rose from 510 to 526 ms.

| p99 and kbit/s with 2% loss in bursts of 100 ms, 10 nodes | 1 attack a second | 3 | 5 |
| --- | --- | --- | --- |
| copy after at most 60 ms | 1,348 ms, 25.8 | 1,229 ms, 32.9 | 1,347 ms, 40.8 |
| copy after 120 ms (chosen) | 541 ms, 25.6 | 572 ms, 33.2 | 1,268 ms, 41.1 |
| that, and a second datagram (commit be99d46, removed in the next) | 574 ms, 27.2 | 572 ms, 39.1 | 549 ms, 50.6 |

At five a second, a burst often takes a datagram and the previous copy, which blocks the stream. The second datagram repairs that, but
no vessel has that many alerts for long, and every vessel would pay.

## Wrong guesses

- A 1,000-node fleet showed 126 kbit/s on the production load, and I suspected duplicate verdicts or redundant collectors. There were 201
  verdicts for 200 addresses, and copies are a tenth of the entries. Beyond the table's 81 kbit/s, that load plants attacks: each
  costs about 10 kB with its decoy.
- The production load's `ip_risk` attack scored 99 and never alerted, and its brute-force decoy did alert. The oracle agreed with
  the nodes both times, so no run failed. A test now checks the attacks against the oracle.

## Not done

- **Hints from owners.** If the vessel has only one step of an attack, and that step looks like its background (one more port, one
  more DNS name), it is not urgent: 1.2 s, and 2 s after a loss. A hint needs 0.4 s to arrive, so it helps only slow attacks, and for those every
  vessel would need every key that is near a threshold for a whole timespan.
- **Heads every 30 s instead of 8** would save about 3 kbit/s (computed). But ashore, an entry without its head
  proves nothing, so a cut would take 30 s of evidence with it until the heal. `mesh.uplink_signature_interval_ms` leaves the choice to the operator.
- Events beyond a listed rule's threshold are not urgent, yet a witness may use them. With 15 failed logins on the vessel where 10 suffice, and the login
  ashore at once, the median was 1.2 s.
