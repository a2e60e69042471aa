# Congestion control over a satellite

## Problem

After an outage, a vessel's backlog should use 80% of a link with a 700 ms round trip and 1% loss, at 512 or 64 kbit/s,
while live evidence stays fast. The operator should not have to state the rate, which varies on a shared beam anyway.

## Measurements

`cargo run --release -p hmesh-net --example compare_controllers`. These figures are **simulated**: the real QUIC stack
and link emulation run in virtual time. Each range covers five seeds of 300 s, start-up included. The vessel sends a
500-byte live message every 250 ms beside an endless backlog. Goodput is message content as a share of the link's rate;
headers and loss limit it to about 93%. A live delay is one way, so 350 ms is the minimum. The constants were tuned on these
scenarios and seeds; the tests use another seed.

| link, kbit/s | sender | goodput % | live p50 ms | p99 ms | max ms | up kbit/s | down kbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 512 | NewReno | 22–29 | 604–670 | 1584–2197 | 2414–3767 | 120–158 | 1.5–2.0 |
| 512 | Cubic | 25–32 | 525–639 | 1205–1554 | 1735–1962 | 138–176 | 1.7–2.2 |
| 512 | Bbr | 92–93 | 1217–1226 | 2363–2819 | 2848–3526 | 507–508 | 6.2–6.2 |
| 512 | Paced | 88–89 | 419–430 | 1104–1183 | 1335–1491 | 484–485 | 6.1–6.2 |
| 512 | Paced, capped at 95% | 88–88 | 367–368 | 857–870 | 1118–1245 | 482–482 | 6.1–6.1 |
| 64 | NewReno | 85–90 | 1480–1635 | 2706–4064 | 3954–5190 | 58–62 | 0.8–0.8 |
| 64 | Cubic | 88–93 | 1503–1785 | 3349–3875 | 4725–5613 | 60–65 | 0.8–0.8 |
| 64 | Bbr | 86–90 | 2364–2553 | 7090–7854 | 8340–8517 | 115–166 | 1.1–1.6 |
| 64 | Paced | 88–89 | 610–614 | 1672–2071 | 2092–3207 | 61–62 | 1.0–1.0 |
| 64 | Paced, capped at 95% | 86–87 | 493–496 | 1309–1461 | 1582–2598 | 60–60 | 1.0–1.0 |
| 512, no backlog | Paced | 3–3 | 358–358 | 840–1090 | 1090–1821 | 20–20 | 0.9–1.0 |
| 512, no backlog, duplicates | Paced | 3–3 | 358–358 | 358–367 | 395–404 | 36–36 | 0.6–0.6 |
| 512, first 30 s | Paced | 79–81 | 376–395 | 1060–1172 | 1116–1422 | 446–452 | 5.8–6.0 |
| 512, cut for 8 s in 30 | Paced | 84–85 | 446–450 | 1347–1761 | 2148–2874 | 352–354 | 4.3–4.3 |
| 512, no loss, beside a CUBIC upload | Paced | 12–19 | 1817–2096 | 4175–4549 | 5112–5270 | 66–102 | 1.1–1.5 |
| 512, 5% loss | Paced | 83–84 | 430–441 | 1395–1939 | 1752–3689 | 472–476 | 6.6–6.7 |
| 512, 100 ms jitter each way | Paced | 86–87 | 451–454 | 1080–1297 | 1446–1534 | 469–475 | 5.2–5.3 |
| 512, half taken at times | Paced | 88–89 | 442–464 | 1225–1420 | 1430–2110 | 382–388 | 4.9–5.0 |
| 64, no backlog | Paced | 25–25 | 420–420 | 746–1246 | 1247–2246 | 20–20 | 0.9–1.0 |
| 64, no backlog, duplicates | Paced | 25–25 | 420–420 | 489–490 | 723–793 | 36–36 | 0.6–0.6 |
| 64, first 30 s | Paced | 84–88 | 626–699 | 1707–2707 | 1887–3207 | 62–64 | 1.3–1.3 |
| 64, cut for 8 s in 30 | Paced | 76–77 | 798–825 | 5306–5644 | 6026–6196 | 46–46 | 0.6–0.7 |
| 64, no loss, beside a CUBIC upload | Paced | 41–43 | 1851–1959 | 5210–7537 | 5714–10537 | 30–32 | 0.8–0.8 |
| 64, 5% loss | Paced | 82–84 | 652–712 | 2361–2761 | 3300–4153 | 60–61 | 1.1–1.1 |
| 64, 100 ms jitter each way | Paced | 88–89 | 638–659 | 1888–3311 | 2394–5311 | 61–62 | 1.0–1.1 |
| 64, half taken at times | Paced | 86–87 | 728–800 | 2406–3190 | 3501–4940 | 48–49 | 0.9–0.9 |
| 32, 700 ms | Paced | 88–89 | 885–1000 | 6461–7599 | 7398–8740 | 32–32 | 0.8–0.8 |
| 4000, 700 ms | Paced | 87–87 | 393–399 | 918–1170 | 1361–2026 | 3699–3722 | 51.6–52.0 |
| 10000, 60 ms | Paced | 92–92 | 46–46 | 94–103 | 95–221 | 9741–9765 | 124.4–124.7 |

## Choice

`Paced` is the default. NewReno and CUBIC leave two thirds of the faster link unused and fill the queue of the slower
one. quinn's BBR fills both links and both queues, and at 64 kbit/s sends twice what the link carries. quinn's pacer
cannot help any of them: it ignores the controller's rate, and its smallest burst is ten packets, or 1.5 s at 64 kbit/s.
So the connection holds stream data back itself, and hands QUIC one packet at a time. Stating the rate (the capped
rows) improves the p99 by at most 0.6 s, so it stays optional.

## What each part gains

| change | without | with |
| --- | --- | --- |
| ignore the two rounds that include an outage (512 kbit/s, cut for 8 s in 30) | goodput 23–64% | 83–84% |
| reset the bandwidth at a long queue (512 kbit/s, half taken at times) | p99 4.9–7.4 s | 1.5–1.6 s |
| a PING after live data, so that a gap is reported at once (512 kbit/s, no backlog) | p99 1,068–1,318 ms, 18 kbit/s | 840–1,090 ms, 20 kbit/s |
| base RTT over 12 rounds instead of 32 (512 kbit/s, beside CUBIC) | goodput 6% | 12–14% |
| flight limit of 1.25 instead of 1.5 bandwidth-delay products (64 kbit/s, cuts) | goodput 61–70% | 76–78%; 59–78% in the final version |

The first two rows come from one revision, which also acknowledged every fourth packet instead of every tenth.

## What failed

- Heavy loss first always meant congestion, so each cut halved the estimate, and probing took longer than the next 22 s.
- A minimum rate of 44 instead of 28 kbit/s competed better with CUBIC, but raised the median live delay at 32 kbit/s to 10 s.
- Treating a queue of 200 instead of 350 ms as long cut the goodput at 64 kbit/s with 5% loss to 62%.
- Some seeds had a 9 s outlier that looked like start-up overshoot. A trace showed a lost last handshake flight: the
  shore discards all data until it is repeated, three round trips later. A vessel now sends that flight twice, which
  lowered the worst delay at 64 kbit/s with jitter from 8.7 to 5.3 s.
- A burst of loss could end start-up for good. At 40 ms and 10% loss, 1,000 transfers took 3 s in the median, but 57 s
  at p99 and 114 s at worst. Resuming start-up after any 14 uncongested rounds gave 5 s and 20 s, but raised the live p99
  at 64 kbit/s to 2.4 s. Resuming only if no queue was seen since the loss gave 5 s and 111 s.
- That rule, with a probe of one round in six, failed on real processes. Handshakes of the gateway's other connections and
  delayed acknowledgements look like a queue, which ended start-up at 11 kB/s on a 64 kB/s link. A trace showed the estimate
  still there 30 s later, because a one-round probe is within the noise of the measured rate. A probe now lasts until it meets a
  queue, and becomes a start-up after four rounds. That costs 0.2 s of live p99 at 64 kbit/s (1.5–1.8 s before), and raised
  the goodput with half the link taken at times from 73–80% to 86–87%.

## A faster start-up

Start-up doubled the rate every second round, because a round acknowledges what the previous one sent. A sample of 100 ms or more
that shows 1.5 times the bandwidth and no queue now raises the rate at once. The table above predates this. Simulated again:

| link, kbit/s | figure | before | after |
| --- | --- | --- | --- |
| 512, first 30 s | goodput | 79–81% | 83–85% |
| 512, first 30 s | live p99 | 1,060–1,172 ms | 930–1,459 ms |
| 512 | live maximum | 1,335–1,491 ms | 1,470–2,035 ms |
| 64, first 30 s | goodput, live p99 | 84–88%, 1,707–2,707 ms | the same |

A new uplink also passes its predecessor's rate to the controller ([uplink](uplink.md)). With 25 kB/s, the first 100 kB take 2.2
instead of 3.2 s (simulated). The suggestion is at least 64 kbit/s: a connection that had shared the link during a handover kept an
estimate of half the link, and used it at the next failover.

Slowing down in start-up at any queue, even in a round that was not saturated, failed. The lower rate made the next round count as
saturated, and the queue of a handshake then halved the estimate at 64 kbit/s. It is in c75e92f.

## Trade-offs left

One lost packet costs a round trip, and at 1% loss that sets the p99. `duplicate_live_packets` removes it (360 instead of
1,090 ms) for 16 kbit/s more. It is off because uplink bytes are metered.

Beside an upload that keeps the queue full, the mesh yields: it gets a sixth of 512 kbit/s, and live messages wait in
the other sender's queue. Only queue management on the vessel's router can prevent the wait. At 64 kbit/s and below, the
initial rate of 128 kbit/s delays live messages during the first seconds of a backlog.
