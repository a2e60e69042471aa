# Deterministic simulation

## Problem

The promises must hold under combinations of faults that real clusters produce too rarely to test,
and a failure must be repeatable. `docs/simulator.md` describes the model. All figures here are simulated.

## Runs

| scenario | commit | seeds failed | virtual hours | episodes |
| --- | --- | --- | --- | --- |
| `random` | af6ab19 | 1 of 10,000 (seed 15, below) | 365 | 140,147 |
| `random` | 7c1aef3 | 0 of 10,002 (13 seeds had an alert over 5 s, the latest 10.4 s) | 365 | 140,163 |
| `loaded` | af6ab19 | 0 of 300 | 13 | 22,589 |
| `extended` | af6ab19 | 0 of 300 | 72 | 15,332 |
| `large` | e1a027c | 0 of 60 | 2 | 1,022 |
| `vessel-outage` | b7f7cda | 0 of 1 | 336 | 481 |
| `churn` | b7f7cda | 0 of 1 | 24 | 1,352 |
| `vessel-outage`, seed 71 | 587c0b4 | 0 of 1 | 336 | 492 |
| `churn`, seed 71 | 587c0b4 | 0 of 1 | 24 | 1,338 |
| `random` from 730000 | 587c0b4 | 1 of 2,000 (seed 731468, below) | 73 | 27,714 |
| `random` from 730000 | f9ec2eb | 0 of 2,000 | 73 | 27,740 |
| `large` from 750000 | f9ec2eb | 0 of 30 | 1 | 453 |

The 10,000 seeds take 79 minutes of CPU time, the outage 14 and the churn 8. Latencies over
the 10,000 seeds on af6ab19:

| class | samples | median | p99 | maximum |
| --- | --- | --- | --- | --- |
| in a site | 46,245 | 22 ms | 1,009 ms | 8,860 ms |
| ashore | 9,501 | 80 ms | 268 ms | 1,136 ms |
| over a satellite | 21,573 | 378 ms | 1,385 ms | 8,317 ms |
| within 10 s of a fault | 33,341 | 33 ms | 1,342 ms | 8,860 ms |

21 of the 77,319 episodes took over 5 s.

## Bugs found in the mesh

| seeds | fault | fix |
| --- | --- | --- |
| 69 of the first 100 | A node that caught up with a parent that was not ready yet never became ready. | The parent repeats `CaughtUp` when it becomes ready. |
| 638, 833, 2301, 2431 | After disk losses ashore, only a vessel held an alert, as a notice. Notices flowed only toward vessels. | They flow both ways, and to the console. |
| 1583 | An isolated node's last list of delegates replaced its site's true list, and hid the site from the console for as long as the cut lasted. | When a link fails, the list comes from a remaining link. |
| 15 | Six losses of one packet stalled an uplink's live stream for 62 s while its heartbeats arrived. | Commit 7af2b70 replaces a link whose live stream makes no progress. The seed passes since, but other changes also altered its run. |
| 731468 | When a one-way cut ended, relays answered indirect pings that were 70 s old. Four dead members revived, and a minority counted unreachable nodes. | A member's nonce changes when it is declared dead. |

Not fixed: in `loaded` seed 740039, a ring owner with a full disk decided while the console was down. No other
node served an alert, so it was unreadable for 11.8 s, until both faults ended.

Not fixed: after a one-way cut, a server that hears nothing still sends heartbeats, so its subscriber
stays with it until the server's standby timeout. That is my diagnosis of a 13 s latency in seed 985.

For seed 15 I first removed the retransmission backoff from the model (d901d64). That hid a stall
that the mesh should survive, so the next commit restored it.

## Bugs found in the simulator

| seeds | fault | change |
| --- | --- | --- |
| 339, 473, 483, 574 | The final score query was the first to read a corrupt index, and was rightly refused. | Scores are also queried 8 s earlier. The final query is as strict as before. |
| 493, `extended` 230 | The P3 check counted 30 s from the first of several overlapping cuts. | Each cut may go unnoticed for 30 s. |
| 1170, 1268 | After a clock jumped back, `detected_at` was mapped to the earlier of two true times. | It takes the last one before the alert. |
| 1272 | Closing an old endpoint again unregistered a connection that reused its id after a restart. | Only the first close unregisters. |

## After the work on heals

At "Age sites' reports during a pause", seeds 0 to 9,999 pass, and 9,999 of the 10,000 from 2,000,000. Of their 280,000 episodes, 41
were reported as taking over 5 s, the slowest 14.5 s. The 14-day outage and 24 hours of churn passed at the protocol revision
before, as did 200 `loaded` and 100 `large` seeds; one alert in `large` took 19.8 s.

| seed | finding |
| --- | --- |
| 2002108 | A mirror resumed after a 49 s pause and relayed its reports of other sites as fresh, because the protocol's clock omits stalls. A minority took itself for the majority. Fixed. |
| 2009332 | The P3 check was wrong (below). |

## The P3 check and one-way cuts

In seed 2009332 one cut dropped a vessel node's packets to the decider from 23 s to 61.7 s, and another the opposite direction from
58.2 s. The decider got a fresh report and a new event from the vessel at 63.0 s, and decided at 63.6 s. The first cut had healed, and
P3 allows 30 s to notice the second. The check required both directions open at one instant of the last 30 s. It now requires a round
trip: outward at one time, and back then or later. A cut that replaces one of the same direction, or a two-way one, still gets no new 30 s.

The check was also weaker than P3 in two ways, both removed: it excused a decider that had been stopped, paused or on a faulty disk in
the last 30 s, and it gave a whole shore site to any side with one of its nodes.

A scripted neighbour of that seed then found a real violation. A gateway that hears nothing keeps its link for up to 17 s, and went on
sending reports, each good for 18 s. A minority that received them but could not answer counted the vessel's evidence 30 s after the
cut in 16 of 16 seeds, after 32 s in 12, after 34 s in 4, and after 36 s in none. Reports now go only to a peer heard in the last 6 s,
and none of those runs fails. Random seeds had never hit it: the last event must fall into those few seconds.

| planted bug | scripted P3 scenarios that fail, of 3 |
| --- | --- |
| no masking | 3 |
| reports stay fresh for 36 s | 2 |
| half of the shore sites is a majority | 1 |

Seeds 2,009,000 to 2,009,999 pass with the new check and the fix. At db1f1e9, so do 2,000 `random` seeds from 5,310,000,
24 `large` from 5,320,000 and 100 `extended` from 5,330,000.

## Release 0.2

The random scenarios gained the features of `docs/simulator.md`. A seed's run changes with every protocol change, so each bug below has a
scripted test that fails without its fix.

| commit | `random` | `extended` | `loaded` | `large` |
| --- | --- | --- | --- | --- |
| 85234bd | 8 of 10,000 failed | 2 of 300 | 0 of 300 | 0 of 128 |
| the first two fixes, and `backlog` | 3 of 6,000 | | | |
| the first five fixes | 5 of 10,000 | 1 of 1,200 | 0 of 1,200 | 0 of 400 |
| the first six fixes | 3 of 20,000 | 0 of 4,000 | 3 of 4,000 | 0 of 800 |
| 8c52fc6 | 15 of 24,000 | | | |
| e2a727b | 2 in an unfinished run | | 0 of 3,000 | |
| 15e7d9e | 0 of 8,000 | | | |
| 6b42cb7, seeds from 0 (`large` from 7000) | 0 of 10,000 | 0 of 300 | 0 of 300 | 0 of 80 |
| 7c47683, seeds from 0 | 0 of 10,000 | | | |

The rows between the first and the last two used new seeds. Nearly each found another cause, so further seeds probably would too.
The 10,000 on 6b42cb7 have 262,065 episodes in 405 virtual hours, and took 3.4 hours of CPU time. In each third of them the p99 was at most
951 ms in a site, 380 ms ashore and 1,119 ms over a satellite. The slowest alert took 11.5 s.

| seeds | promise | cause | fix |
| --- | --- | --- | --- |
| 1560, 5649, 7998 | P2 | A node over its disk budget refused evidence, but stayed a mirror. | It is no server, and says so to gateways and feeds. Closing their links instead would also stop verdicts when the whole shore is full. |
| 2088, 7976, 9326; `extended` 30002, 30115 | P4 | A cut-off node refused events, because the archives were full when it last heard them. | Only live archives count. |
| 7194 | P6 | An urgent datagram overtook the answer to a `Resend`, and was refused for the same missing certificate. The rate limit dropped the second request, so the entry was missing until the chunk changed again. | That request is deferred. |
| 104994 | P5 | The console had a verdict only as a notice, before its pack. It took the second check for a duplicate. | A new pack resets the duplicate filter. |
| 102061 | P3 | With 1.5 s of jitter, two checks waited 10 s of slack each, and the suspicion 12 s more. | The suspicion counts from the check's last ping. |
| `extended` 220609 | P7 | A node with an empty disk got new evidence from a revoked peer, and then the revocation without the site's answers. It retained that evidence. | It retains nothing new if the sender is revoked. |
| 206626 | P1 | A new rule is derived one timespan back, but older events that arrive later are indexed. Their earlier copies were missing, so one source looked like two. | Such events give no second source by node. The episode precedes the publication, so it is optional. |
| 305036 | P1 | A new owner decided by node on live facts, while it was still loading its own site's copies. | It awaits that load if its site's index has the witness's first and last event. Waiting for every load would delay each failover. |
| 318713; `loaded` 331355 | P6 | A mirror lost a chunk to a corrupt byte. Only a new subscription would have fetched it again. | Damage starts an expiry pass, which requests the lost chunks. |
| 301055 | P6 | All open nodes of a port had given up their history, and waited 2 minutes after other files were deleted. | They recover at once if those files have halved. |
| `loaded` 333660 | P2 | After an outage, gateways passed over the other ports for 60 s, and stayed with an exhausted one. | They dial all sites if no remaining one offers mirrors. |
| 400254 and nine others | P6 | My fix of 206626 dropped the whole window of the publication if its first witness was too old. | A rule is derived from the start of that window, less a timespan. That can raise up to twice as many retroactive alerts. |
| 405103 | P4 | A node acknowledged a repeat without logging it, although the first copy's log had lost its certificate. | The repeat filter skips such logs. |
| 500006 | P4 | A node with an empty disk never learned the budget of a dead archive, and sent its old lookups to a sixth member. | It asks the first live archive. |
| 503131 | P3 | A resumed member answered a ping of 50 s before across a one-way cut, and so made a majority. | Answers after 15 s are ignored. |

Not fixed, in seeds 411464, 413297 and `loaded` 331554: a node without peers acknowledged events into a chunk whose stored part was already
corrupt, or took them for repeats of its events, and lost them with it. Avoiding that needs a read of the chunk before each acknowledgement.
It is now a stated limit of P4. The checks exempt a node's repeats and its first 64 events after a corrupt byte in a segment, unless it
then has 5 s of contact with a peer.

These were faults of the simulator:

| seeds | fault | change |
| --- | --- | --- |
| 1920 | A node lost its disk and was revoked, so one entry existed only inside a proof. The console listed the alert as revoked and unverified, which P5 permits. | The check accepts that if the node's entries were lost. |
| 202837 | An optional episode was decided in the run's last second. | P5 skips alerts of the last 5 s. P6 is unchanged. |
| 202776, 204901 | A close dropped the queued revocation on a satellite link. The real transport sends it once. | So does the model. |
| 206934 | Two clock faults ended in one millisecond, and a node decided between them. | The timeline keeps that period. |
| 415937, 421196 | A decider had its reports from a peer that had left its side a second earlier. | P3 counts what a former member of the side reached until it left, within the same 30 s. |
| 103010 | The new backlog moved a node across 90% of its budget, while the checks took it for healthy. | Those seeds have 16 times the budgets. |

With the first seven fixes, seed 72 passes the 14-day outage (494 episodes) and 24 hours of churn (1,335).
`large` 7016 failed P6 on an earlier commit and passed on 85234bd. Its cause was not found.

### What the seeds exercise

No random scenario reached the 16,384 entries from which a backlog is outlined, so the feature `backlog` was added. With it, the traces
of seeds 0 to 199 have:

| | seeds |
| --- | --- |
| urgent datagrams | 153 |
| a full disk | 112 |
| nodes without an inbound port | 87 |
| a publication; a revocation | 77; 74 |
| a node that demotes itself for lack of a route | 67 |
| a settlement | 32 |
| a node over its budget; full archives; entries left to the archives | 28; 19; 7 |
| outlines, requested windows and their answers; requested chunks | 13; 9 |
| a reconnection by sketch | 0 |

## Planted bugs

Each was planted alone at commit 4f68326, and run on seeds 0–199.

| bug | how | seeds failed | promises broken (seeds) |
| --- | --- | --- | --- |
| no fsync | `begin_sync` syncs no file | 35 | P4 (35), P6 (8), P5 (2) |
| no deduplication | the evaluator counts each copy of an event | 198 | P4 (198), P1 (184), P6 (103), P2 (32), P8 (10) |
| no handoff | a new owner does not load its partitions | 20 | P6 |
| one source suffices | `find_sole_source` finds none | 186 | P1 |
| a checkpoint across a gap | a subscriber claims each log from 0 to its highest position | 0 of `random`, 13 of `loaded` | P6 (11), P4 (4) |
| no masking | all evidence is visible | 1 | P3 |
| slow failure detection | terrestrial links time out after 90 s | 1 | P8 |

In `random`, nearly every log fits one chunk, so no transfer can leave a gap. Only `loaded` detects
that bug, and `cargo test` therefore runs 24 of its seeds. The last two bugs are rarely detected by
random seeds; `cargo test` has a scripted scenario for each of P3 and P8.
