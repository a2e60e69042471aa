# Acknowledgements of 1,000 nodes on one machine

## Problem

With 1,000 nodes on 32 cores and one virtio disk, acknowledgement p99 was 2 to 3 s in a run with a heal, and 1.4 to 3.6 s
with 10% of events matching. I had put both down to a saturated CPU. Sampling the state and wait channel of each node's
threads showed three separate causes.

| observation | cause |
| --- | --- |
| During the heal, the generator's share of the host fell from 4.5 to 1.1% | Its four threads each needed 38% of a core, and got one share among ten runnable threads. Its lateness counted as latency. |
| The median node sent 360 to 440 kbit/s instead of 50 | A later summary was merged under an earlier one's pull deadline. With over 300 ms of slack, nodes grafted constantly, so overload doubled the traffic. |
| At 10%, 75 to 85% of the disk threads slept in `rq_qos_wait` | The block layer's write throttle had a standing queue. |

The load needs 9,000 syncs a second at 10%. The disk completes that while the throttle has no queue, but only 5,000 to
7,000 once it has one. Each node then starts its next sync at once, so the queue never drains. In a block trace, completions
took 25 µs each on the interrupt's CPU; the additional wake-ups of queued threads probably explain the lower capacity.

## The heal

`hmesh bench all --topology 1000 --duration-s 420 --cut-s 300 --seed 21`, one run each:

| | before | with the kept changes below and the short time slice |
| --- | --- | --- |
| acknowledgement p99 | 2.9 s | 177 ms |
| last waiting verdict | 12.7 s | 7.0 s |

Part of that gain corrects the measurement, and I did not separate the parts.

## Each change

`hmesh bench steady --match-percent 10`, one run each, with 1,000 nodes unless stated. The kept rows are from builds without
LTO, beside other work on four cores.

| change | result | kept |
| --- | --- | --- |
| a second disk thread, so that the WAL never waits for a segment, an index or the directory | p99 9.7 to 7.7 s, within the noise | yes |
| a runtime for every 16 nodes in the generator | 45,000 requests became 163,000; p99 7.3 s | yes |
| routine evidence leaves the core once a second | 250 nodes: median CPU rose from 3.51 to 4.15%, with 93 grafts in 10 s. That exposed the deadline bug | yes |
| a deadline for each summary | 250 nodes, with the rows around it: no graft, and 3.12%. 1,000 nodes: p99 7.2 to 2.9 s | yes |
| whole chunks outside the core; flush thresholds that differ between nodes (two changes) | 250 nodes: 4.15 to 3.94% together | yes |
| a 100 µs time slice for the disk threads | worse. Without it: p99 0.75 s against 1.3 to 1.5 s, and 2.37% against 2.6% | no; see "Remove the disk threads' short time slice" |
| rotating the WAL once a minute (0cfaa73) | no gain, and **it lost data**: a record that is flushed before it is logged needs the new manifest. The crash test caught it | no |
| `O_DIRECT` for the WAL (prototype) | p99 1.6 s | no |
| a preallocated WAL (outside the product) | three requests a sync either way: ext4 without a journal always writes the inode | no |
| huge pages for the heap; mimalloc | 2.60 and 2.64% against 2.67% | no |
| background syncs in slices of 256 KiB (prototype) | p99 475 ms with the backoff | no |

Three alternating runs of all kept rows (7b02451) against a5ab201 showed no gain at 10%: p99 1.3 to 2.2 s against 1.8 to 3.6 s.
Detection p99 was 4.2, 4.4 and 5.6 s against 3.7, 4.6 and 22.8 s, so each failed the 5 s limit once.

## Backoff

After a sync that took longer than a tolerance, a node pauses before the next, so that the queue can drain. With the short time
slice this had failed (p99 1.1 s), and I nearly dropped it.

| tolerance, longest pause (ms) | acknowledgement p50, p99 (ms) | detection p99 (s) |
| --- | --- | --- |
| no backoff | 294, 1,040 | 3.5 |
| 2, 90 | 235, 532 | 2.6 |
| 6, 130 | 56, 491 | 3.0 |
| 10, 160 | 22, 471 | 2.5 |
| 6, 200 (chosen) | 11, 381 | 2.2 |
| 15, 400 | 9, 636 | 2.4 |

The gain did not hold. Two later runs of the committed version (299f806) had a p50 of 391 and 426 ms, a p99 of 1,009 and 954 ms,
and a detection p99 of 13.1 and 4.2 s. The rows above are single runs, and I chose the best of them. The fastest sync, from which
the tolerance counts, also includes empty ones, so a disk whose syncs take 16 ms pauses after each.

The backoff was the switch `mesh.shared_disk`, from 299f806 until 0b5d55d removed it. The promise check at 1,000 nodes (seed 2931478082)
failed with it: acknowledgement p99 was 499 ms, and p50 reached 409 ms during the heal. A shipper holds events during a request, so they
can wait for two pauses of 200 ms. Without it, that seed passed at 46 ms. Two other things changed: verdict reports were paced by the
neighbours' slack, and 251 idle processes of an earlier run, which had used one core, were stopped.

## Single remedies

At 10%, p99 is still above 250 ms on one disk. Without the backoff, it is 52 ms on tmpfs, and 71 ms on that disk with
`--batch-ms 250`. I took the rate of syncs for the only limit, but a later run with that interval gave 1.9 s. A C program with 1,000 threads and no other work gets 10,000 syncs a second
and 260 MB/s from the disk, with a p99 of 4 ms; at 12,500 larger syncs and 180 MB/s its p99 is 162 ms. The nodes write 220 to
370 MB/s in all. 
Later samples showed that the CPU is saturated too: 90 to 93% busy, with 200 to 430 main threads runnable on 32 cores. The queue at
the throttle forms 10 to 25 s into the load, as the written bytes rise. None of these helped (40 to 45 s, one run each unless stated):

| attempt, without the backoff | acknowledgement p99 | detection p99 |
| --- | --- | --- |
| none, with the backoff | 1.8 s | 4.3 s |
| each sync as one `O_DIRECT` write to a preallocated file, which the throttle exempts (two runs) | 2.0, 1.8 s | 3.8, 4.9 s |
| main threads at nice 10, so that a disk thread never holds the throttle while it waits for a core | 2.2 s | 5.6 s |
| main threads under `SCHED_IDLE` | 6.8 s | 37 s |

My earlier CPU comparisons were made on the saturated host, where every variant gets the same share. So I repeated them in sites
of 250, three side by side. Against 2.47% of a core, mimalloc used 2.46% and batches of 2 s used 2.50%. Against 2.59%, huge pages
and a heap that is never trimmed each used 2.57%. The profile is flat: index 9%, signatures 8%, bounds 6%, transport 9%.

What is left is to do less outside the core, such as [holding only part of the site's evidence](broadcast-or-owners.md). Postponing
those nodes' index would pass a run of one minute, but only by leaving the work undone.

## Two remedies together

That conclusion was wrong. The C program had lacked CPU contention. With 1,000 further threads that used 85% of the cores in bursts
of 3 ms, it showed the same queue, at times without any bulk writes. My explanation is that a thread holds its slot in the throttle while it
waits for a core. These runs had 9,000 syncs a second, 300 MB/s of bulk writes, and one stall of up to 120 ms to start the queue:

| WAL write | busy threads | p99, ms (runs of 6 to 8 s) |
| --- | --- | --- |
| buffered, preallocated | nice 0 | 3,730, 2,394, 5,575 |
| direct | nice 0 | 2,456, 2,449, 3,551 |
| buffered | nice 19 | 231, 291 |
| direct | a time slice of 20 ms | 502, 1,918 |
| direct | nice 10 | 138, 162 |

I had tried direct I/O and nice only separately. In the product, with direct I/O, one run each of 55 to 100 s at 10%:

| nice of the core, relays, leaves | CPUs of a node | detection p99, s | acknowledgement p50, p99, ms |
| --- | --- | --- | --- |
| 0, 0, 0 | all | 3.3 | 146, 626 |
| 8, 8, 8 | all | 3.6 | 7, 544 |
| 0, 6, 10 | all | 4.8; 8.2 | 14, 2,289; 37, 2,156 |
| 5, 12, 16 | all | 2.7 | 6, 1,764 |
| 10, 10, 10 | all, with a tenth of the CPU time withheld | 17 | 774, 6,596 |
| 10, 10, 10 | all but the disk interrupt's | 6.0 | 4, 633 |
| 10, 10, 10 | one for the disk threads | 8.6 | 12, 888 |
| 10, 10, 10 with `SCHED_BATCH` | all | 7.2 | 8, 1,143 |
| 10, 10, 10 | four | 2.6 | 8, 572 |

The median was cured, but not the tail. The slow alerts showed two other causes. The console listed decided alerts 7 s late during a queue,
probably in SQLite's checkpoint, which now runs beside the commits. And each vessel stalled a minute after its start, when its gateway moved
to another mirror and [measured the link again](uplink.md).

The tail went away with about a fifth less CPU ([contributions](../measurements/contribution-cost.md), [messages](../measurements/replication-cost.md)). The same build
polls the HTTP sockets after every long turn; that change and the checkpoint were not measured alone. Runs of 50 s:

| nice | CPUs | detection p99, s | acknowledgement p99, ms |
| --- | --- | --- | --- |
| 0, 0, 0 | all | 1.9 | 29 |
| 5, 8, 10 | 2; 4; 8 | 2.0; 1.8; 1.9 | 40; 30; 72 |
| 5, 12, 16 | 4 | 2.1 | 40 |
| 10, 10, 10, with up to 16% of the CPU time withheld | 4 | 3.5 | 833 |

So priority and affinity gain nothing while the host has spare CPU. `shared_host` keeps them (nice 5 and 10, four CPUs) for when it has
none, on the evidence of the single runs above. Direct I/O belongs to that switch too. As the default it failed a test: the `Synced`
marker then waits for the next batch, so after a crash a corrupt last record was reported as a torn write.

Alternating runs of 60 s, each with a new seed:

| | 10ee7f2 | 83e5587 |
| --- | --- | --- |
| detection p99, s | 3.3, 3.5, 4.9 | 1.8, 2.0, 1.9 |
| acknowledgement p99, ms | 1,124, 629, 725 | 27, 44, 54 |
| median node, % of a core | 2.51, 2.36, 2.36 | 1.87, 1.90, 1.95 |
| median node, MB | 30 | 32 to 33 |

The promise check's seed 1741311150, which had failed P4 at 528 and 984 ms, passed with 11 ms at 128f752. New seeds passed at 83e5587:
2855381861 with 1,000 nodes and 1167055784 with 200.

A run of 280 s still had an acknowledgement p99 of 4.1 s. It reached the index's second merge tier, and the hypervisor withheld
260 CPU seconds. I did not separate the two.
