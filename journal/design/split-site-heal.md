# The heal of a split site

## Problem

At 6,000 nodes, 17 late alerts took 30 to 63 s. All had evidence in a 333-node site that the cut had split 133 to 200.

A model on 16 cores has that site, 14 sites of three nodes, and a temporary patch that makes the same split. After the heal, the
host stayed saturated until the run ended 50 s later. Counters and a per-second trace of each node showed five causes.

| observation | cause |
| --- | --- |
| Up to 470,000 duplicate records in 5 s | Half of a node's neighbours held the backlog, and each sent all of it. Nodes also relayed it to neighbours that already had it. |
| The top nine nodes got 10% of a core, and waited for one 75% of the time | A saturated host gives each process an equal share, and live traffic alone takes that much there. |
| Over 130 grafts in 4 s | A backlog looked like lost entries. Each graft added a sender, and announced a backlog to the whole site. |
| The live rate tripled for 10 s | Nodes that had restarted during the cut had forgotten their events, and logged the replay again. |
| Cross-site alerts came up to 40 s after those in the site (6,000 nodes) | Probably owners that stayed on a former delegate for 10 to 50 s. Not confirmed. |

## Steps

One run each, on a shared host whose speed varied. To save time, the cut lasted 60 s at five times the matching rate.

| each row adds | last late alert | acknowledgement p99 | backlog in the top nine after 16 s |
| --- | --- | --- | --- |
| one source for a backlog; no graft for announced evidence; no evaluation outside the core; owners leave a former delegate in 1 to 8 s; longer pauses after a slow slice outside the core | 32 s | 339 ms | 34% |
| instead of those pauses, pauses by the lateness of timers; a 32 KiB window outside the core | 17 s | 168 ms | 56% |
| lateness sampled at every wake-up (commit "Slow a backlog outside the core when timers are late") | 14 s | 211 ms | 60% |
| pauses by the neighbours' slack instead (chosen) | 10 s | 141 ms | 100% |

I expected the duplicates to be most of the problem, but without them the host was still saturated. A node outside the core cannot
see that by itself: it stays within its share, so its slices are not preempted and its timers are nearly on time. The signal has to
come from the starved node, and heartbeats already carried it.

With the real cut of 300 s:

| | last late alert | acknowledgement p99 | live p99 after the heal |
| --- | --- | --- | --- |
| before (4e729c8) | 37 s | 1,333 ms | 4.5 s |
| the first row above | 33 s | 529 ms | 2.0 s |
| all four rows | 23 s | 68 ms | 0.6 s |
| and the repeat filter recovered at a restart, no live relay of what a peer holds, omissions for mirrors | 13 s | 60 ms | 1.0 s |
| and half the pause (another seed) | 16 s | 80 ms | 0.6 s |

[The figures of 0.1](../measurements/release-0.1-figures.md#the-heal-of-a-split-site) compare the versions on six machines. The 55-site model of
[overload](overload.md) had its last late alert after 19 s. The 6,000-node run has not been repeated.

## Cost

On that host, nodes outside the core have the whole backlog only after about 65 s. Their backoff ends after 50 s, which saturates
the host again for about 10 s. Without such an end, a collector that is always busy would need days for a long backlog.

## Mistakes

- Postponed candidates first checked the site's verdicts at every retry, and computed a hot key's score each time.
- The smaller window stalled a transfer when a link's window grew between a flush and its acknowledgement. A new test caught it.
- The recovered repeat filter first took unverified entries, so a forged one could suppress a real event. A review reproduced that.

## Each mechanism by itself

These mechanisms came from one saturated host, and were only measured cumulatively. For release 0.2, a temporary environment
variable disabled each in turn. Every cell is one run of `hmesh bench heal`, with one seed for each column. A higher matching rate
stands in for a longer cut. No run had a missed, false or duplicate alert.

| set-up | nodes, cores | arguments | host CPU: median, busiest 5 s | commit |
| --- | --- | --- | --- | --- |
| A | `--topology 1000`, 32 | `--duration-s 120 --cut-s 84 --match-percent 3` | 60–66%, 93–99% | 01b29ad |
| B | a port of 250 and four sites of 4, 8 | `--duration-s 150 --cut-s 110 --match-percent 2 --attack-rate 2` | 50–72%, 87–100%; 5–12% withheld | 4df3d98 |
| C, D | a port of 70 and four sites of 4, 8 | as B, with `--match-percent 8` | 19–28%, 49–86% | 4df3d98 |

Each cell lists A; B; C; D.

| disabled | last late alert, s | live p99 after the heal, s (17 to 51 samples) | acknowledgement p99, ms | median node, % of a core | median node, kbit/s |
| --- | --- | --- | --- | --- | --- |
| nothing | 11.8; 9.3; 3.1; 4.6 | 0.6; 1.4; 0.4; 0.4 | 53; 100; 10; 15 | 1.64; 1.09; 1.31; 1.49 | 51; 65; 40; 47 |
| backlog backoff | 14.3; 20.9; 3.5; 4.0 | 1.4; 0.9; 0.4; 0.4 | 66; 265; 10; 18 | 1.53; 1.14; 1.19; 1.49 | 49; 86; 45; 47 |
| `Omit` and `Restore` | 11.2; 8.1; 4.1; 4.0 | 0.5; 0.5; 0.4; 0.4 | 34; 57; 16; 18 | 1.47; 1.04; 1.26; 1.40 | 52; 74; 51; 66 |
| deferred evaluation outside the core during a backlog | 11.0; 10.7; 4.6; 3.3 | 0.8; 0.5; 0.4; 0.4 | 36; 107; 19; 15 | 1.50; 1.13; 1.49; 1.46 | 50; 66; 43; 43 |
| those three together (A only) | 16.3 | 2.1 | 100 | 1.56 | 51 |
| deferred heads and batches outside the core (B; C; D) | 16.9; 3.7; 4.6 | 1.8; 0.4; 0.4 | 194; 11; 17 | 1.15; 1.45; 1.59 | 63; 41; 44 |

The hypervisor withheld 90 CPU seconds from A's first run and under 9 from the others, so that baseline is too slow, if anything.

- **The backoff stays.** It gains on both hosts that the heal saturates, and nothing on the others.
- **Deferred heads and batches stay.** Without them the median node used 6 to 11% more CPU in all three set-ups. That is about the
  spread between runs, but has the same sign as in [the earlier measurement](../measurements/release-0.1-figures.md#one-machine).
- **`Omit` and `Restore` gain no time and no CPU.** They save 2 to 29% of the median node's bytes over a run, on the LAN.
- **Deferred evaluation gains nothing** that these runs can resolve.

The last two should be deleted. They are still there, because the results came too late to repeat the release's simulator seeds
and fleet runs without them. Before deleting `Omit`, measure a site that is restored from its mirrors: they obey it too, and there
the duplicates would cross the WAN.
