# Baseline

Tag `baseline`, commit 3557173: the first commit on which the whole main job ran on real processes.

```sh
cargo run --release -- bench steady --topology 200
```

One run of 180 s: 200 nodes (2 vessels, 2 ports), 66,597 events/s, on a 32-core machine whose load average was
about 40 because of builds and other tests. 715 of 715 episodes, none missed, false or duplicate.

| | samples | p50 | p99 | max |
| --- | --- | --- | --- | --- |
| detection, all, ms | 715 | 206 | 1,869 | 2,460 |
| in a shore site | 188 | 82 | 204 | 204 |
| across shore sites | 184 | 149 | 296 | 462 |
| in a vessel, read at the console | 165 | 488 | 1,294 | 1,481 |
| across a satellite | 175 | 919 | 2,152 | 2,460 |
| acknowledgement, ms | 102,488 | 4 | 289 | 550 |
| node CPU, % of a core | 200 | 0.96 | 4.13 | 4.44 |
| node memory, MB | 200 | 21.7 | 28.9 | 29.2 |
| node traffic, kbit/s | 200 | 17 | 1,329 | 1,436 |

The acknowledgement p99 missed 250 ms in this run; the disk was shared with the builds. This commit does not
survive overload at 1,000 nodes or more ([overload.md](../design/overload.md)), so compare against it at 200.
