# Benchmarks of age, window boundaries and slow nodes

No benchmark aged the built-in pack, crossed the boundary of its weekly windows, or slowed a role holder without killing it. Those are the cases in which 0.2.3 is slowest.

## History

| option | result |
| --- | --- |
| write signed logs to the disks, as `--history-millions` does | It must know which node holds what, so it changes with the design. Nothing is thinned or decided |
| **send back-dated events through the HTTP API** | It works with any release (`--executable`), and leaves real indexes, withheld logs and verdicts. It is bounded by the fleet's own speed |

The history is a function of the seed, so the oracle checks its episodes with the load's. On 24 nodes of 0.2.3, beside builds, 300,000 events took 28 s to send
and 53 s until the fleet was idle, and all 645 alerts were right.

## The window boundary

| option | result |
| --- | --- |
| shift the events' times by up to a week | They would be late events, below the floors of most nodes: another code path |
| choose a timespan near 7 days whose boundary falls in the run | It changes the pack under test, and the oracle's rules with it |
| **set the clock with `faketime`** | No code in the product. It adds a library call to each reading of the clock |

With 2,000 continuing keys on 24 nodes of 0.2.3, their episodes of the first window kept the fleet busy for 81 s after the history. Those after the boundary had a p99 of
259 ms. 100,000 keys were not run.

## Slow role holders

The first version treated a stopped node as failed, and so left the episodes with its events out of the latency: 191 of 435. P2 holds while nodes are slow, so they now count.
The emulation has no loss for a single node; loss and thin links are set for a site.
