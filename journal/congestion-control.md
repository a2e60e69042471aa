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
| 512 | NewReno | 22–28 | 594–676 | 1540–2019 | 1916–3078 | 120–151 | 1.5–1.9 |
| 512 | Cubic | 25–33 | 563–614 | 1234–1724 | 1743–2841 | 137–177 | 1.7–2.2 |
| 512 | Bbr | 92–93 | 1222–1229 | 2580–2825 | 2866–4423 | 507–508 | 6.2–6.2 |
| 512 | Paced | 88–88 | 386–396 | 1075–1125 | 1288–1884 | 480–481 | 6.1–6.1 |
| 512 | Paced, capped at 95% | 88–88 | 367–368 | 862–1110 | 1127–1245 | 482–482 | 6.1–6.1 |
| 64 | NewReno | 84–91 | 1493–1744 | 3400–4136 | 4252–5378 | 58–63 | 0.8–0.8 |
| 64 | Cubic | 89–93 | 1582–1807 | 2681–3932 | 4175–5225 | 61–64 | 0.8–0.8 |
| 64 | Bbr | 87–90 | 2354–2668 | 7087–8376 | 8357–11284 | 120–168 | 1.2–1.6 |
| 64 | Paced | 90–90 | 540–547 | 1528–1778 | 1858–3207 | 62–63 | 1.0–1.0 |
| 64 | Paced, capped at 95% | 86–86 | 493–495 | 1163–1416 | 1573–2039 | 60–60 | 1.0–1.0 |
| 512, no backlog | Paced | 3–3 | 358–358 | 840–1090 | 1091–1821 | 20–20 | 0.9–1.0 |
| 512, no backlog, duplicates | Paced | 3–3 | 358–358 | 358–367 | 395–404 | 36–36 | 0.6–0.6 |
| 512, first 30 s | Paced | 79–81 | 372–399 | 932–1105 | 977–1245 | 442–446 | 5.8–5.9 |
| 512, cut for 8 s in 30 | Paced | 83–84 | 393–400 | 1351–1765 | 1916–2197 | 347–350 | 4.3–4.3 |
| 512, no loss, beside a CUBIC upload | Paced | 9–12 | 1959–2043 | 3893–4434 | 5057–5188 | 50–69 | 0.9–1.1 |
| 512, 5% loss | Paced | 83–84 | 375–377 | 1246–1688 | 1960–2846 | 474–476 | 6.6–6.7 |
| 512, 100 ms jitter each way | Paced | 85–87 | 447–452 | 1149–1315 | 1375–1836 | 466–475 | 5.2–5.3 |
| 512, half taken at times | Paced | 83–87 | 383–427 | 1265–1487 | 1516–2987 | 365–381 | 4.7–4.9 |
| 64, no backlog | Paced | 25–25 | 420–420 | 776–1246 | 1247–2246 | 20–20 | 0.9–1.0 |
| 64, no backlog, duplicates | Paced | 25–25 | 420–420 | 420–490 | 723–793 | 36–36 | 0.6–0.6 |
| 64, first 30 s | Paced | 86–88 | 550–569 | 1707–2707 | 1858–3207 | 63–63 | 1.3–1.3 |
| 64, cut for 8 s in 30 | Paced | 61–78 | 591–662 | 5134–6152 | 5569–6592 | 37–46 | 0.6–0.7 |
| 64, no loss, beside a CUBIC upload | Paced | 40–42 | 1907–2003 | 5238–6293 | 7470–8032 | 29–31 | 0.8–0.8 |
| 64, 5% loss | Paced | 82–84 | 546–552 | 1815–2375 | 2591–3207 | 60–61 | 1.0–1.1 |
| 64, 100 ms jitter each way | Paced | 87–89 | 598–615 | 1898–3811 | 2394–5314 | 60–62 | 1.0–1.1 |
| 64, half taken at times | Paced | 75–82 | 555–575 | 2049–2948 | 3450–4325 | 42–46 | 0.8–0.9 |
| 32, 700 ms | Paced | 86–88 | 739–776 | 6461–7599 | 7398–8773 | 31–32 | 0.8–0.8 |
| 4000, 700 ms | Paced | 86–86 | 363–373 | 843–1076 | 1140–1826 | 3648–3671 | 50.4–50.9 |
| 10000, 60 ms | Paced | 91–91 | 33–33 | 41–94 | 105–143 | 9676–9695 | 122.4–122.5 |

## Choice

`Paced` is the default. NewReno and CUBIC leave two thirds of the faster link unused and fill the queue of the slower
one. quinn's BBR fills both links and both queues, and at 64 kbit/s sends twice what the link carries. quinn's pacer
cannot help any of them: it ignores the controller's rate, and its smallest burst is ten packets, or 1.5 s at 64 kbit/s.
So the connection holds stream data back itself, and hands QUIC one packet at a time. Stating the rate (the capped
rows) improves the p99 by at most 0.4 s, so it stays optional.

## What each part gains

| change | without | with |
| --- | --- | --- |
| ignore the two rounds that include an outage (512 kbit/s, cut for 8 s in 30) | goodput 23–64% | 83–84% |
| reset the bandwidth at a long queue (512 kbit/s, half taken at times) | p99 4.9–7.4 s | 1.5–1.6 s |
| a PING after live data, so that a gap is reported at once (512 kbit/s, no backlog) | p99 1,068–1,318 ms, 18 kbit/s | 840–1,090 ms, 20 kbit/s |
| base RTT over 12 rounds instead of 32 (512 kbit/s, beside CUBIC) | goodput 6% | 12–14% |
| flight limit of 1.25 instead of 1.5 bandwidth-delay products (64 kbit/s, cuts) | goodput 61–70% | 76–78%; 61–78% in the final version |

The first two rows come from one revision, which also acknowledged every fourth packet instead of every tenth.

## What failed

- Heavy loss first always meant congestion, so each cut halved the estimate, and probing took longer than the next 22 s.
- A minimum rate of 44 instead of 28 kbit/s competed better with CUBIC, but raised the median live delay at 32 kbit/s to 10 s.
- Treating a queue of 200 instead of 350 ms as long cut the goodput at 64 kbit/s with 5% loss to 62%.
- Some seeds had a 9 s outlier that looked like start-up overshoot. A trace showed a lost last handshake flight: the
  shore discards all data until it is repeated, three round trips later. A vessel now sends that flight twice, which
  lowered the worst delay at 64 kbit/s with jitter from 8.7 to 5.3 s.

## Trade-offs left

One lost packet costs a round trip, and at 1% loss that sets the p99. `duplicate_live_packets` removes it (360 instead of
1,090 ms) for 16 kbit/s more. It is off because uplink bytes are metered.

Beside an upload that keeps the queue full, the mesh yields: it gets a tenth of 512 kbit/s, and live messages wait in
the other sender's queue. Only queue management on the vessel's router can prevent the wait. At 64 kbit/s and below, the
initial rate of 128 kbit/s delays live messages during the first seconds of a backlog.
