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

## Second round

The promise check and `flapping` at 64 kbit/s still failed. The first four changes were timed together (50ec4e7 against
3c51a29, side by side, one run each). Each row names the figure that its change should govern.

| change | figure | before | after |
| --- | --- | --- | --- |
| one zstd stream across a link's verdicts | downlink at four alerts a second | 59 kbit/s | 25 kbit/s |
| a silent link is suspended for 12 s, not closed | `flapping` at 64 kbit/s: p99 while connected; from the heal | 4.8 s; 46 s | 2.3 s; 7.4 s |
| an origin drops its own recent repeats | busier vessel's uplink in the promise check (consecutive runs) | 231 kbit/s | 130 kbit/s |
| one verdict a chunk: a new one had carried up to 24 kB of older ones, and split the coverage | not isolated | | |

Traces of the gateway during the promise check then showed four more causes of 5 to 67 s delays. Each took one
run to find, because the previous one hid it. I had blamed the backlog's size, but with the link in use it drains in about 20 s.

| cause | fix |
| --- | --- |
| A returning gateway took over with no connection, and repeated all unsigned entries. | The demoted one uploads until relieved, and only heads are repeated. |
| The congestion controller stayed at a sixth of the link ([congestion control](congestion-control.md)). | Probes last until they meet a queue. |
| A new mirror answered with its empty coverage, so the vessel uploaded its whole history: days of it, in production. | The mirror also claims what the other mirrors are sending it. |
| A request for heads went one hop between mirrors, and missed an uplink that ended at a former mirror. The owner then waited 2 s more. | It follows the live path back, and the retry counts from the attempt's start. |

With seed 1799380161410, the p99 in the minute after the heal went from 8.4 s to 6.4, 6.0, 5.4 and 3.7 s over these
revisions, and the slowest recovered alert from 68 s to 8.5 s.

## Slow alerts after faults

With seed 2302009449, one live alert of the 200-node promise check took 17 s. That run's logs were gone. Its plan heals a split
vessel at 450 s, wipes the gateway at the same moment, and isolates the mirror at 462 s. Repeated with message traces, its slowest
alert took 9.2 s, and that of seed 1041084722 took 7.8 s.

I first suspected the failover's timers. But the test harness, which has no bandwidth limit, stayed within 4.2 s for 198
combinations of two failures or returns. Most of the causes are bytes on a connection that starts at 16 kB/s.

| cause | seen in a trace | fix |
| --- | --- | --- |
| The healed vessel decides hundreds of late episodes, and live verdicts precede all evidence. | 13 s without any evidence, on a saturated host | Verdicts of events over 10 s old join the backlog beyond two a second, in bursts of 8. |
| A heal or a new uplink puts recent verdicts and sealed chunks into the backlog, with those verdicts. | only in a test | The last 10 s stay live. |
| A new mirror answered with an empty coverage, and again at the start and the end of its transfer. Each answer restarts the upload. | 69 kB and 3 s until the live channel had caught up | It waits up to 300 ms for the other mirrors, and answers again only if its claim is outdated. |
| All mirrors fail, and the standby keeps their links for 35 s. | 4.6 s on two dead links | The standby also keeps a link to an ordinary shore node. |
| A new gateway abandoned a subscription for a better mirror just before the answer. | 0.8 s, once or twice | It waits 1.2 s for the answer. |

The fixes were timed only together, on a shared host, in the `simulation` profile with traces. Each figure is one run.
† marks a revision that still had one or both of the failed changes below.

| figure | before | after |
| --- | --- | --- |
| promise check, seed 2302009449: slowest live alert | 17 s, 9.2 s | 5.2 s †, 4.2 s † |
| `restart --kbit-s 64 --probe-rate 1`: maximum | 20, 26, 19 s | 11, 14, 13 s |
| `flapping --kbit-s 64 --probe-rate 1`: maximum while connected | 1.6, 2.1, 1.2 s | 1.2, 1.5 s |
| `outage --nodes 10`: the vessel's last verdict | 6.9 s | 6.7 s † |
| `steady`: kbit/s up, down | 34.5, 2.5 | 33.0, 2.7 |
| `idle`: kbit/s, both directions | 1.8 | 1.9 |

Two changes failed. The search skipped addresses that already had a link, and the standby dialled its extra link at once. Both add
handshakes when the link is busiest. Together, at 64 kbit/s, they raised the start-up from about 70 to 115 kB, and the maximum of
`restart` to 49 s. The first was removed, and the standby now waits 30 s.

## Left

- `restart` at 64 kbit/s still has a p99 of 9 to 12 s. The uplink averages about 60 kbit/s there; what fills it was not traced.
- The tail under overload (8.4 s) was not traced.
- After 24 hours the last verdict takes 20 to 26 s. Duplicate verdicts are the likely cause: a day's events are ingested in
  90 s, and standby deciders act before the first decider's verdict reaches them.
- Every new connection measures the link from 64 kbit/s again, which costs about 3 s at each change of gateway or mirror.
- Repeating unacknowledged packets only for urgent messages was not built. With the built-in rules nearly every contribution is
  urgent, so it would cost as much as `duplicate_live_packets`, and the p99 is 1.6 to 1.7 s without it.
