# Old and full disks: figures of releases 0.1 to 0.3.2

This was a page of the manual until 0.3.2. "Now", "current" and "this release" mean builds of 0.3.0 to 0.3.2.

All figures are from real processes on one virtual machine of 6 or 8 cores (AMD EPYC), one run each. Memory is the resident set,
with about 23 MB of shared executable pages. [Operations](../../docs/operations.md#size-the-disks) has the disk sizes.

Unless a section says otherwise, the figures are from builds up to commit ed030bc, which precedes the [correctness fixes](verification.md) of 0.2.0 and later releases.

## Aged disks

```sh
hmesh bench promises --topology aged.toml --history-millions 100 --duration-s 300 --seed 1
```

`aged.toml` has 2 vessels of 4 nodes and 3 shore sites of 3. One vessel and one shore site are cut off for the first 225 s, and there are
about 37 faults. The run needs 35 GB; five shore nodes had theirs in memory. The 8 cores were saturated after the heal.

| | 1,000 contributions | 100 million over 20 days |
| --- | --- | --- |
| missed, false or duplicate alerts of 1,187 | 0 | 0 |
| detection p50 / p99, ms (samples) | 90 / 1,001 (311) | 158 / 1,460 (338) |
| across shore sites after a fault, maximum, ms (samples) | 98 (56) | 1,171 (59) |
| acknowledgement p99 / maximum, ms | 11 / 88 | 151 / 2,634 |
| last of the returned vessel's 50 old episodes, s after the heal | 1.0 | 3.8 |
| each node's peak memory, median / maximum, MB | 41 / 49 | 86 / 195 |
| CPU of the median node, % of a core | 2.4 | 41 |

Every check of the promises passed in this run. Two results vary with the roles that the faults hit. In the run before it,
the last old episode took 149 s, and copies of the history raised P9's packet ratio to 2.5; here it was 1.6.

Without faults (`steady`), 20 million contributions change detection from 69 / 428 ms to 70 / 445 ms (105 samples), and memory from
30 / 33 MB to 40 / 55 MB.

## A restarted or wiped archive

```sh
hmesh bench steady --workload production --topology five.toml --duration-s 5 --attack-rate 1 --seed 1 --aged-millions 3 --recovery
```

`five.toml` has one shore site of 5 nodes. They held 2.8 million entries of 20 days, with 6,304 episodes. This is one run of the current release,
without link-time optimization, on 32 cores that builds kept saturated.

| | s from the start of the process |
| --- | --- |
| after SIGKILL: ready | 1.0 |
| with an empty disk: holds every entry | 8.2, or 340,000 entries a second |
| with an empty disk: has indexed them, and is ready | 28.7, with 21 s of CPU |

## A holder by age

```sh
cargo run --profile quick -p hmesh-store --example pack_benchmark -- --hours 8
cargo run --profile quick -p hmesh-store --example pack_benchmark -- --hours 504 --rate 10
```

One thread derives, bounds, indexes and searches the matching lines of 300,000 Zipf(1) addresses under the built-in pack. Logs, signatures, proofs and
the network are not included. These are µs of CPU for a line, from one run each, with `CARGO_INCREMENTAL=0`, on 32 cores that other work kept saturated.
Both releases find the same episodes, and an oracle checks a sample of the addresses.

| lines a second | age | 0.2.3 | current | of that, searches | memory, MB |
| --- | --- | --- | --- | --- | --- |
| 833 | hour 2 | 10.5 | 3.4 | 0.6 | 75 |
| | hours 5 and 6 | 34 | 3.6 | 0.6 | 95 |
| | hours 7 and 8 | 69 | 3.4 | 0.6 | 99 |
| 100 | hour 2 | | 2.8 | 0.5 | 28 |
| | day 20 | | 4.2 | 0.9 | 126 |
| | day 21, when the weekly windows end | | 7.3 | 3.8 | 125 |
| 10 | hour 2 | 5.2 | 2.4 | 0.4 | 7 |
| | day 20 | 22 | 4.2 | 0.8 | 97 |
| | day 21 | 29 | 8.1 | 4.0 | 98 |

In one run on that host, 100,000 episodes of 50 events at once, across two ports of three nodes, were listed in 324 s. Each node used 1.7 to 2.2 ms of CPU for an alert,
and at most 202 MB. Of another rule's 335 alerts, 42 took over 5 s, and one took 75 s.

## The index

```sh
cargo run --profile quick -p hmesh-store --example pack_benchmark -- --hours 0.3333 --entities 200000
cargo run --profile quick -p hmesh-store --example pack_benchmark -- --hours 504 --rate 2
```

These are CPU times of the current release under the built-in pack, without link-time optimization, on 32 cores that builds kept saturated.

| | 1 million lines of 20 minutes (three runs) | 3.6 million of 21 days |
| --- | --- | --- |
| deriving facts, µs for each line | 0.92 to 0.99 | 0.8 in hour 2, 0.8 to 0.95 on days 19 to 21 |
| inserting, merging and reading postings, µs for each line, from a profile | 0.44 to 0.55 | |
| bytes for each line | 16.3 | 18.2 |
| opening the index and its saved records, ms | 9 to 16 | 26 |
| reading a rare address; one without events, µs | | 12; 4.5 |

Three nodes that had lost the indexes of 1.5 million events were ready after 4.1 s. While they rebuilt them, for 11 s more, new episodes alerted in 50 to 200 ms.

## A small budget

A node with 1 GiB in a site of seven received 47 million contributions in 25 minutes: 16 hours of a 250-node port. Of those, 6.7 million
were its own, which is a retention period's worth. The other shore site was down. Its directory peaked at 832 MiB, and it refused no event for lack of space.

## Two hours with churn

```sh
hmesh bench churn --workload soak --topology 100 --duration-s 7200 --attack-rate 1 --match-percent 3 --rate 100
```

The retention period is 5 minutes. With 600 faults and 72 million events, none of 7,188 episodes was missed, and no alert was false or listed twice.

| from minute | memory p50 / max, MB | disk p50 / max, MB | descriptors p50 / max | detection p50 / p99, ms |
| --- | --- | --- | --- | --- |
| 24 | 34 / 64 | 15 / 42 | 34 / 60 | 29 / 422 |
| 48 | 36 / 67 | 20 / 49 | 35 / 63 | 30 / 581 |
| 84 | 38 / 66 | 27 / 53 | 36 / 57 | 31 / 461 |
| 108 | 39 / 74 | 28 / 73 | 35 / 64 | 32 / 487 |

Descriptors and latency are flat. Memory and disk are not: most of the disk's growth is the alert store, which stops at an eighth of the budget.
The run precedes two fixes of growth, whose effect over two hours has not been measured. A console keeps every alert.
