# Slow and metered links

## An L-band fallback

At 22 kbit/s, a round trip of 2 s and 10% loss, every timeout expired before its answer. QUIC repeated each handshake packet
after 1.1 s, the search started a handshake every second, and the congestion controller's floor was above the link's rate.
With `max_wan_kbit_s`, handshakes used up the whole allowance.

Route tests now measure the round trip. Its lowest of three samples gives a factor from 1 to 5 for all satellite timeouts and
dial intervals, which heartbeats pass to the mirror. A slow dial also starts QUIC with a longer round trip and a lower rate.
These were measured only together, on real processes and a heavily loaded machine, one run each:

| backlog | before | after |
| --- | --- | --- |
| 100 attacks | 88 s, 522 kB | 17 s, 28 kB |
| the same with `max_wan_kbit_s = 20` | no alert in 150 s, 413 kB | 26 s, 37 kB |
| 250 attacks (about 100 kB on a clean link) | | 46 s, 98 kB; with the limit 63 s, 128 kB |
| the same at a round trip of 700 ms | | 56 s, 217 kB |
| 500 attacks (200 kB) | | 443 alerts in 150 s, 354 kB; with the limit all in 128 s, 305 kB |

The rate itself is not measured. At 700 ms the link counts as slow only while its queue is full, so the factor oscillates, and
half of the bytes are wasted. The last row wastes a third too, and was not traced.
By the end of the release, the 250 attacks needed 73 to 91 s and 174 to 233 kB in 14 runs. That regression was not traced either.

## Resuming an uplink

Digests of buckets cost 2.7 bytes for each log that the vessel ever had. A tree of digests would need a round trip for each
level. An invertible Bloom lookup table needs one in the usual case, and its size follows the difference. If it is too small,
the mirror asks for four times the cells. Bytes of all subscription messages, in the test harness:

| changed logs | 2,500 logs | 16,000 logs |
| --- | --- | --- |
| the plain coverage | 65,132 | 416,132 |
| 10 | 1,057 | 1,055 |
| 100 | 7,209 (digests: 16,315) | 19,517 (one more retry) |

The gateway's own `Subscribe` still lists the shore's settlement logs, which grow with the restarts of mirrors.

A backlog of 25,000 entries on a 64 kbit/s link that is up for 15 s in every 35, with real processes and new disks, one run each:

| | uptime needed on a steady link | while flapping | bytes sent while flapping |
| --- | --- | --- | --- |
| 0.1 | 53 s | 75 s | 1,168 kB |
| now | 58 s | 74 s | 917 kB |

A flapping link with a history of 16,000 logs was not run on real processes.

## Cut off

A vessel of 10 nodes sends 1.1 kbit/s of route tests, and its first alert reached the console 3.7 s after the heal. If tests
are answered but handshakes fail, the search slows to one dial in 15 s after 60 dials.
