# The load generator and the oracle

Figures are from single runs on a shared 32-core VM that was also compiling (load average 30 to 60).

## An oracle that is naive, yet copes with hot keys

Evaluating the definition at every event time is quadratic in a key's events, and a scanner's key has
millions. A sliding-window evaluator would be linear, but it is the same kind of code as the node's and
could share its mistakes, so it was not built. The oracle uses only monotonicity: it skips a range of times
if even the union of their evidence fails, and bisects otherwise. A seeded test compares it with the
exhaustive search for all six types.

Ten minutes of the 6,000-node `all` scenario have 17.6 million matching events. Generating and evaluating
them twice took 65 s and 1.3 GB in the test profile. Nested correlations are not modelled, so the load has
none.

The oracle answers two questions, because the promises leave a gap. An episode is *required* if it exists
whichever unacknowledged copies were stored. An alert is *permitted* if all that was sent could prove it.

## Background weights

With Zipf(1) over 300,000 entities and 20,000 matching events/s, the entity of rank 300 gets 5 events/s.
So "99.9% stay under the threshold" forces thresholds of thousands of events. At 2,000, 0.054% of the
entities cross in ten minutes of the whole fleet's load. The weights are fixed, not scaled to the run, so
a longer run has more crossings and a small cluster almost none. Latency samples therefore come from
planted attacks, and background episodes are a class of their own.

## Generator cost and record size

Lines that match nothing are copied from 4,096 pre-rendered tails, and only matching events are formatted.
Two million events/s to 200 nodes cost the generator 0.68 of a core. That run's acknowledgement latency was
134 ms at p50 and 5.1 s at p99; the host and its disk were busy, and the cause was not isolated.

Each batch has its own random stream, so a record stores one latency per batch and no events. The record of
that run (16,947 latencies, 2,000 resource samples) has 65 KB.

## Ports

Asking the kernel for free ports lets another program take a stopped node's port. A loopback address per
cluster avoids that, but port forwarding and proxy exceptions usually cover only 127.0.0.1. Clusters
therefore lease blocks below the ephemeral range, through symbolic links into their own directories;
deleting a cluster frees its ports.

## What failed

- The first 1,000-node run, on the busy host, needed 185 s to become ready and kept all cores busy for the
  ten minutes until it was stopped. One delegate had 805 connections for 81 links, and 12,755 link failures.
  That suggests a loop of timeouts, redials and handshakes; it was not profiled.
- The same run showed a fault in the harness: each round of `/metrics` requests waited for every node's
  timeout, so a 30 s load had not ended after 6 minutes. Rounds now end with their interval.
- The first 24-node heal reported whole membership after 9 ms. Its third consisted of whole sites, so no
  membership had been split. The cut now keeps a tenth of its nodes for minorities of sites.
- Members run in their own process groups, so an interrupted test run would have left them behind. A
  temporary cluster now has a watchdog that stops it when a pipe from its owner closes.

## Optional alerts

The 6,000-node run listed 14 more alerts than required episodes, and its report did not say why. It now counts them by cause.
`bench all --duration-s 180 --attack-rate 20 --churn-percent 20 --seed 1799405283859` (200 nodes, 3,558 required episodes) gave
16 in each of two runs:

- 13 real attacks with an event that was unacknowledged or on a disk that was wiped within 5 s.
- 3 of the 3,600 decoys, the same in both runs. Each had all events on one node of a vessel, and a later copy on another.

The cut gave that vessel a new mirror. A new subscription first sends the last chunk of each log, which held the copy and the
later events, but not the original. The mirror refuses to prove a witness over such a gap only while it is receiving a backlog.
A trace showed that it saw the gap, but had received no backlog yet and had no unfinished subscription, so a ring owner got the
proof. The first guess, a backlog that had paused for over 3 s, was wrong.

In a prototype, a mirror counted as receiving a backlog for its first 15 s. One run with that seed then had no decoy alert and no
missed episode. The committed fix is narrower: a live chunk that follows a gap counts as the start of a backlog.

## Cost per node and the attack rate

`--attack-rate` is fleet-wide, so a smaller fleet has more verdicts per site. A comparison of fleet sizes must scale it.
`steady --duration-s 60`, in sites of 50 of which half are vessels, on 9 cores with data in tmpfs:

| nodes | `--attack-rate` | median CPU, % of a core | median memory, MB |
| --- | --- | --- | --- |
| 100 | 4 | 1.02 | 20.2 |
| 100 | 0.4 | 0.80, 0.78, 0.75 | 19.1–19.2 |
| 300 | 1.2 | 0.68, 0.70, 0.70 | 19.2 |
