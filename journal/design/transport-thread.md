# A thread for a busy transport

## Problem

On the dense fleet, 0.3.4's open nodes used 42 to 69% of a core, 97% of it on one thread. The transport took 14.7% of the samples of the busiest nodes, and `epoll_wait` 2%.
Such a node sends 3,600 to 5,500 packets a second. The limit for the protocol thread is nothing but a queue: a lock for each message, and one wake-up for each batch.
A leaf sends 22 packets a second, and [a wake-up costs it more than the work](node-runtime.md), so it must keep one thread.

## Options

| option | finding |
| --- | --- |
| a transport thread in every process | not built: two more wake-ups for each message of 6,000 leaves |
| a second tokio runtime that waits for the socket and for commands | not built: the protocol thread would pay a system call to wake it in most turns |
| **a worker that runs once a millisecond, only in a busy process** | sending is a push to a queue, and the protocol thread is woken at most once a tick. The sleeps are 27% of the worker's time at 2,000 packets a second |
| ticks of 2 or 4 ms | no measurable gain (below), and each hop would wait longer |
| flush only the feeds of an urgent fact, not those of its whole piece | not built. By arithmetic it saves a tenth of the packets and 4 B an observation, and adds 20 ms to the median of the other facts. With real sites of 250 nodes a piece has 4 entries, not 40, and the gain mostly vanishes |

Segmentation offload, delayed acknowledgements and reads in batches [existed already](transport.md).

The first version started the worker at 2,000 packets a second. The dense fleet's plants and several delegates stayed below that with a busy protocol thread, whereas a node with many packets and
little work would only get the delay. It now starts at 1,000 packets a second and a fifth of a core, and ends when either falls to 40% of that. That version has not been timed.

## What assumed one thread

| assumption | how it is kept |
| --- | --- |
| After a pause, the socket is read before a timer fires, so a paused node does not take its peers for silent | A turn waits until the worker has read the socket within the last 20 ms. A descheduled worker so makes the protocol thread late, which the slack and the test for slowness already measure |
| A completed handshake is a sign of life | The worker stops reading when an event has waited 0.2 s |
| A busy node leaves datagrams in its socket, where its probes wait too | It also stops at 128 KiB of events. Probes share that queue, so their round trips still show the delay |
| No event follows the close of its connection | A close filters both queues, and the events of the tick in progress |

So the worker does not keep acknowledgements flowing through a long turn, although it could. That would hide an overload from the senders.

## Results

One binary changed its mode every 0.7 s on all nodes at once, so the modes shared a run. These are the mean % of a core of the shore nodes' protocol thread, and of their whole process, in three slices.
The host was saturated by other work, and withheld up to 11% of the time.

| slice | inline | ticks of 1 ms | 2 ms | 4 ms |
| --- | --- | --- | --- | --- |
| 5 ports of 3 | 29.6, 32.6 | 27.1, 34.0 | 26.8, 33.3 | 25.4, 31.3 |
| 3 ports of 5 | 27.1, 30.6 | 24.1, 30.9 | 25.3, 31.4 | 26.6, 32.6 |
| the same again | 31.8, 34.9 | 28.9, 36.5 | 29.1, 36.0 | 29.4, 35.8 |
| the console in those three | 11.9, 13.5, 19.7 | 9.6, 10.4, 13.5 | 10.3, 10.0, 14.5 | 9.8, 9.7, 15.1 |

The console's row has only its protocol thread. A slice's nodes have few links, and a fifth of the dense fleet's packets. On the dense fleet, with the first version and the other changes of that day,
the busiest nodes of all 12 ports had no transport work on their protocol thread, and their workers took 8 to 18% of a core. Those of the three plants had started no worker, and spent a fifth of their time in the transport.

**The cost:** the process uses more CPU time in all, 0.3 to 1.6% of a core in those slices, and each hop between busy nodes waits up to 2 ms longer. In one pair of separate runs,
on cores that compilers shared, the median detection took 128 ms instead of 111.

## What remains

The protocol thread's own sleeps are 2.6% of the samples, and the fixed work of its turns about 5%, of which `Backpressure::update_window` is 1.3%. Nothing here reduces packets or bytes.
