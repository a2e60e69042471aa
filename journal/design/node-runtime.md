# The node's threads

## Problem

A typical node gets ten requests of 33 events a second and has 1% of a core in all. A wake-up costs about 50 µs, more
than parsing such a request. The same node must also take a million events a second without delaying the mesh's timers.

## Options

Only the chosen design was built. The others were rejected on arithmetic.

| option | finding |
| --- | --- |
| parse every batch on a worker | two more wake-ups a request, about 0.1% of a core, and a third thread on every node |
| parse every batch on the event loop | one 16 MiB request blocks probes for 50 ms or more, and many requests without bound |
| the mesh on a thread of its own | two wake-ups for every submission and query |
| **chosen:** small batches inline, within a quarter of the loop's time; the rest on workers that start on demand | an ordinary node has two threads |

A job runs in steps of at most 10 ms or 2,048 contributions, because one line can stand for 1,000 events. A request
reserves its `Content-Length` before its body is read. Reserving as bytes arrive would let every request of an overload
fail half read.

## Measurements

Release build, on a shared 32-core VM with a load average above 20. Single runs, so they are estimates.

A one-node site with the built-in rules and 1% of events matching:

| load | CPU, event loop + disk thread | anonymous memory |
| --- | --- | --- |
| idle | 0.22% + 0 | 1.9 MB |
| 10 requests of 33 events a second | 0.58% + 0.09% | 2.1 MB, and 18 MB of shared code |

| events a request, one client back to back | events per CPU second |
| --- | --- |
| 128 | 400,000 |
| 1,000 | 700,000 |
| 50,000 | 1,210,000 |

With 1,000 events a request, the worker takes 49% of the CPU time, the event loop (HTTP, signing, merging) 36%, and the
disk thread 14%. Small requests stay far below a million because each pays for one fsync, one signature and several
wake-ups before its client sends the next.

At twice its capacity, `hmesh bench-ingest overload` saw 72% of requests refused with 429, and the node stayed alive
for its peers. Peak resident memory was 167 MiB with a budget of 64 MiB for bodies; the difference was not profiled.
