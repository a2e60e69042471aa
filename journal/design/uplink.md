# The uplink on real processes

## Problem

`hmesh bench` showed a vessel receiving 10 to 18 kbit/s against a goal of 8, and the other uplink goals had been
measured only in simulation. `hmesh bench-uplink` now measures them; journal/measurements/earlier-uplink-figures.md has the method. All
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

## A change of gateway, and a busy start

Message traces of `restart` at 64 kbit/s and with 10% matching showed these causes. I had expected the congestion controller
to be the main one at 10%. The mirror's late acknowledgements mattered as much, and at first I took their stalls for packet loss.

| cause | seen in a trace | fix |
| --- | --- | --- |
| The new gateway, the new standby and the returning gateway dial all their links at once, at about 4 kB each. | 11 handshakes in 18 s, and a queue of 0.9 s | One dial at a time, spaced by the uplink's load. |
| That queue delays the mirror's answer, which starts a search and changes mirrors. | 7.4 s until the returning gateway had an answer | Only a silent shore or an answer 2.8 s overdue starts a search. |
| A demoted gateway takes its own report, echoed by the changing tree, for its successor's. | it stopped 7.4 s too early | It reports nothing while demoted. The overlap of 1 s was then removed. |
| Each alert that a mirror sends down postpones its heartbeat, which carries the acknowledgement. | the 12 kB window idle for 1.4 s | It acknowledges every 4 kB or 400 ms. |
| The rate and the window doubled every two or three round trips. | 6 s to reach 50 kB/s | Both grow in every round trip. |
| A new uplink measures the link from 64 kbit/s. | 4 s to catch up; 1 s with the fix | It starts at the rate that the mirror's coverage of the last 10 s implies. |
| Urgent chunks go in the order of their logs, in 4 kB messages, and before the chunks of the gap. | the oldest probes arrived last, after 6 to 7.6 s | Logs take turns, in 1 kB messages, and the gap is urgent. |
| Every change of the backlog's size sends a report. | two a second | Changes under 1,024 entries usually wait for the refresh. |

The changes were timed in groups, not singly. These are the maxima of single runs, which packet loss moves by seconds.

| revision adds | `restart` at 64 kbit/s | `restart` with 10% |
| --- | --- | --- |
| nothing | 13.1 s | 12.2 s |
| spaced dials, the handover, faster growth, small messages, fewer reports | 5.3 s | 6.4 s |
| turns | 7.2 s | |
| the inherited rate | | 7.6 s; 2.7 s at the second kill |
| an urgent gap | 5.0 s | 6.0 s |
| prompt acknowledgements | 9.9 s, after a needless search | 4.7 s; 4.0 s at the second kill |
| a search only after silence, no overlap | 4.8, 5.0 s; 2.6, 2.7 s at the second kill | |

The final runs alternated, with new seeds. The old build was a release build, the new one had the `simulation` profile.

| maximum, s | before | after |
| --- | --- | --- |
| `restart` at 64 kbit/s | 9.6, 8.3, 7.5 | 5.3, 5.4, 5.0 |
| `restart` with 10% | 11.5, 11.8, 11.6 | 4.4, 6.1, 3.7 |
| `bench steady` with 10%, first 15 s, over the satellite | 4.4, 2.2, 3.3 | 1.4, 1.6, 2.0 |
| `flood --nodes 8` at 64 kbit/s | 3.5, 5.2 | 4.2, 3.9, 3.4 |
| `flapping --nodes 8` at 64 kbit/s: connected; from the heal | 0.7; 6.4 | 0.8; 7.4 |

The later search has a cost when several mirrors fail. In 800 simulated seeds, 5 alerts took over 5 s instead of 4, and the slowest
10.2 instead of 7.4 s. Over the first 600, the p99 near a fault rose from 1.1 to 1.4 s. Seed 7100490 also showed that heartbeats
across a one-way cut cancelled the search (7.8 s). After 2.8 s, only a link with a new handshake now counts as answering.

## Duplicate verdicts after 24 hours

The vessel had written 973 verdicts for 222 episodes: a day's events are ingested in two minutes, and standby deciders act before
the first verdict reaches them. Sending one verdict of each episode first cut the last alert from 26.6 to 13.2 s (one run each).
The duplicates follow, since the gateway checks no verdict. The median stayed at 8.5 to 8.7 s. By estimate, 222 verdicts of 1.4 kB
need 5 s of the link, so 10 s is within its capacity if reconnecting and start-up take under 5 s.

Strict priority let one node block a true verdict: it logs a false one for that episode, and then keeps the backlog filled. With 200
verdicts of that node, the true one was the 214th chunk. The oldest duplicate now goes after at most 32 other chunks have been read.
By estimate, that adds 30 verdicts (0.7 s) to the run above, which was not repeated.

## Left

- A gateway that fails in the first seconds of the load still costs 4 to 6 s. No rate is known then, and each log's certificate
  crosses the link uncompressed. Passing certificates through the verdicts' zstd stream was not tried.
- The tail under overload (8.4 s with 50 nodes) was not traced.
- The remaining 13 s after 24 hours were not traced.
- Repeating unacknowledged packets only for urgent messages was not built. With the built-in rules nearly every contribution is
  urgent, so it would cost as much as `duplicate_live_packets`, and the p99 is 1.6 to 1.7 s without it.
