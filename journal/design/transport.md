# Transport

## Problem

A node may use about 1% of a core, and sends about 15 small messages a second over four connections. At that rate the
cost is wake-ups and packets, not bytes. A vessel also needs address migration, stream priorities and a short handshake.

## Driving quinn-proto directly

The `quinn` crate runs a task for the endpoint and one for each connection. `Endpoint` drives `quinn-proto` from the
caller's task instead, with one timer for all connections. The task-based variant was not built, so the gain of this
choice is not measured. It did make the transport testable in virtual time, and the pacer of
[congestion-control.md](congestion-control.md) possible.

## Acknowledgements

The first guess was that the ACK_FREQUENCY extension would remove the packets that only acknowledge. It does not:
quinn-proto 0.11.19 limits the requested delay to the larger of the round trip and 25 ms, and messages are about 250 ms
apart. Giving quinn a clock that runs 24 times slower turns the limit into 600 ms, consistently at both ends.

`cargo run --release -p hmesh-net --example measure_cpu`, three alternating runs each, on a 32-core VM under other load:

| variant | packets/s for 15 messages/s | % of a core |
| --- | --- | --- |
| quinn's clock (`ACK_DELAY` = 25 ms) | 28.5–28.7 | 0.74, 0.78, 0.78 |
| slow clock (chosen) | 15.9–16.0 | 0.47, 0.50, 0.52 |
| slow clock, and the ACK timer fired early when data leaves (commit 3889bdb) | 15.9–16.0 | 0.46, 0.50, 0.54 |

The third row rests on a misreading of quinn, which already adds a pending acknowledgement to outgoing data. It gained
nothing and was removed. Of the remaining CPU time, `perf` puts 59% in the kernel, most of it in switching and waking tasks.

In a 24-node cluster at the reference load, quinn's counters showed 41,305 packets for 38,957 stream and heartbeat
frames, handshakes included.

The delay has two costs. The loss of a last packet is noticed after 600 ms instead of 25; any later packet, such as a
heartbeat, reveals it at once. And a congestion window below ten packets would wait 600 ms for each flight, so
terrestrial paths use CUBIC with a minimum window of 30 packets.

## Handshake and certificates

The dialling side can send after one round trip. A certificate has 257 bytes for a typical name, because it has no
extensions; `openssl verify` accepts it. Session resumption is off: it would skip the expiry check, and the saving is
small because QUIC pads the first flights to 1,200 bytes anyway.

Flipping every bit of a certificate showed that x509-parser accepts several encodings of the unsigned envelope, so
anybody could have turned one certificate into many cache keys. Verification now demands the canonical encoding.

The accepting side must choose its congestion controller before it sees a certificate. The dialling side therefore puts
the kind of path, and a vessel's rate cap, in its first connection ID.

## Link emulation

A relay process would add a hop and two wake-ups to every packet, and `tc netem` needs root. Instead each process maps
one control file. A capped link is one atomic word, the time at which it becomes idle, so all processes of a vessel
share its rate and its 2 s queue without a lock that a paused process could hold. The receiver applies the delay and its
own site's cap, so that the shore side may run on another machine.

## Packets inside a site

A batch of evidence is about 80 packets. Each was allocated separately, above the size of glibc's thread cache, and quinn got
the stream one packet at a time, which only a pacer needs. The receiver sent QUIC's acknowledgement, handled the batch, and then
sent a heartbeat, so the sender woke twice.

- A site connection writes whole messages to quinn, and packets are parts of one reused block.
- The caller handles received messages before the acknowledgement leaves, so that one packet carries both replies.
- A read has two buffers. If one stays unused, the call that would return `EAGAIN` is skipped.
- One MTU probe raises the payload from 1,200 to 1,452 bytes. quinn's binary search would add several probes to each of the
  repair connections, which last 20 s. Jumbo frames were not tried, because the gain on loopback would not carry over to most LANs.

Together with the [other changes of that step](../measurements/replication-cost.md#wake-ups-packets-and-verdicts), the busiest node of 160 went
from about 1,000 to 770 packets a second, but the transport's CPU time fell by only 6%. I had expected a quarter.
