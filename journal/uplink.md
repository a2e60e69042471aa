# The uplink on real processes

## Problem

`hmesh bench` showed a vessel receiving 10 to 18 kbit/s against a goal of 8, and the other uplink goals had been
measured only in simulation. `hmesh bench-uplink` now measures them; docs/uplink-performance.md has the method. All
figures here are single runs on a heavily loaded machine, not three alternating ones, so only large differences count.

## What was no fault

Without planted attacks the downlink carries 2.6 kbit/s, and with four alerts a second 56 kbit/s. The excess was
the vessel's own alerts, at 1.7 kB each.

The drain first seemed to use 69% of the link. The benchmark took two waiting live entries for a backlog, and so
included the time after the drain. The share is 91%.

## Changes

| change | measured by | without | with |
| --- | --- | --- | --- |
| a starting node waits 1.5 s, or until all members are ready, before it acts as gateway | kB up at start-up, 512 kbit/s | 158–220 | 35–36 |
| digests of buckets of logs replace the mirror's coverage | bytes to resume with 2,500 logs, 100 of them changed (unit test) | 65,262 | 16,315 |
| a live window that follows the link's rate, urgent chunks first, and no urgency for hot keys | `flood` at 64 kbit/s, p50 and p99 | 38, 119 s | 3.2, 35 s |
| the same | 4% matching at 64 kbit/s | 21, 47 s | 4.9, 50 s |
| a new uplink sends the last 32 urgent chunks first | `flapping` at 64 kbit/s, p99 while connected | 54 s | 13 s, but see below |
| a working uplink is kept for a minute | the same | 13 s | 7.0 s |

The three parts of the third change work only together: the former window of 256 kB was a first-in, first-out queue of 32 s
at 64 kbit/s, and it also hid the lag from the metric (16 entries, against 9,800 now).

## What failed

- A live window of one round trip plus 800 ms grew too slowly. With 10% matching at 512 kbit/s it raised the p99 from 1.9 to
  5.4 s. The first guess was that it shrank while a lost packet was repaired, but keeping its peak for 5 s changed
  nothing (5.3 s before and after). With 1,500 ms the p99 is 2.4 s, and the flood's median rises from 3.2 to 3.5 s.
- Cancelling a search's pending dials once the shore answers showed no gain: the p99 of `flapping` at 64 kbit/s was
  33 s before, and 54 s in the revision that added it together with the window.
- In the 13 s run, 20 of 90 probes had no alert when the benchmark stopped; 1,088 entries were queued at the end of the load.
  That figure is therefore a lower bound. The benchmark stopped after 10 s without an alert; it now waits up to 120 s for
  the probes. In the next run, which also kept its uplink, all arrived, the last after 18 s.

## Left

- The tail under overload (29 s) was not traced.
- After 24 hours the last verdict took 57 s, and the drain cost 26 bytes an entry. One of ten nodes had decided 122 of
  the 225 episodes, so the likely cause is duplicate verdicts: a day's events were ingested in five minutes, and standby deciders
  acted before the first decider's verdict reached them.
- Repeating unacknowledged packets only for urgent messages was not built. With the built-in rules nearly every contribution is
  urgent, so it would cost as much as `duplicate_live_packets`, and the p99 is 1.6 to 1.7 s without it.
- An alert on the downlink repeats certificates and its rule, which a dictionary on the link could omit.
