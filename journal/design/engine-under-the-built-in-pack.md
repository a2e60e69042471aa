# The engine under the built-in pack

[Entity records](entity-records.md) have since replaced the sketches and watches described here, and the benchmark has other options.

## Problem

The engine was tuned on one uncapped `risk_score` of one hour. The built-in pack has caps, alternatives, nested sequences
and timespans of 7 days, and a line gives five facts. One address with a login and 200,000 port touches, with one source 40
minutes behind, took 86 to 94% of a core on every node.

`cargo run --release -p hmesh-store --example pack_benchmark -- OPTIONS` inserts the unthinned lines of a 250-node site, 833 a
second. Figures are the thread's CPU time as a share of the event time, from one run each on a shared VM with a load average of
60 to 100. The counts of facts read are deterministic. No run holds a full timespan: the longest has 6 hours.

## Changes

| change | options | before | after |
| --- | --- | --- | --- |
| 1 and 2 | `--minutes 60` | 125 million reads, 4.7% | 4.7 million, 0.71% (both without deriving) |
| 1 and 2 | `--rate 0 --scanner-rate 55 --lag-minutes 40 --nodes 3 --minutes 5` | 21.7 million reads, 3.1% | 192, 0.02% |
| 1 and 2 | the same for 60 minutes: 198,000 touches | stopped after 15 minutes | 192 reads, 0.015% (without deriving) |
| 3 | `--minutes 360` | 284 million reads, 1,044,000 candidates | 89 million, 252,000; 1.3% in all |
| 4 | `--minutes 120 --entities 100000000 --batch-facts 8` | stopped after 200 s, mostly in serialization | 1.0% |
| 6 | `--minutes 360`, deriving | 0.28% | 0.17% |

The first two were not measured apart. The reference load's cost did not change: 915 and 1,042 ns a fact before, 1,112 and 935 after.

1. **A bound for each capped rule and alternative.** One sketch summed all weights, so four port touches made `ip_risk` a
   candidate although their cap is 26. A condition with `or` passed if any listed rule was present.
2. **Inert leaves.** For an ordered or nested rule every insert caused a search, and a lagging source made each replay 40
   minutes. A search that finds nothing now works out which leaves could get any number of facts without completing the
   episode, busiest first. A leaf is inert if it is capped, if another step is missing or has expired, or if the last step
   has no match after the insert. The last two hold only after some time, which the shortfall records.
3. **Watches of open windows stay.** They were dropped after 250,000 inserts without use. That is a minute here, while a
   window lasts a week. A decided key then became a candidate again, and an undecided one was read from the start.
4. **Bounds in use are never spilled.** Once all rules' sketches exceeded 32 MB, each rule's insert spilled another's
   megabytes. Batches of 512 facts hid this, since all rules were then used at once. The budget now covers only the other
   periods. The price is memory: the engine peaked at 83 MB in that run, and at 67 MB with 200,000 addresses.
5. **Saved bounds.** A restart rebuilt the sketches from two timespans of facts while candidates waited. At the 40 ns a fact
   of [counter.md](counter.md), a vessel's 14 days would take about 40 s (extrapolated). A commit now saves one rule's sketches
   after 2 million inserts. The checkpoint has their checksum and the range of times inserted since, which a restart adds again.
   Counting a fact twice keeps an upper bound, so the file needs no ordering against the manifest. A test checks the reads; the time
   was not measured.
6. **`site-local` once for each observation and selection**, not for each leaf. It formats and parses the address.

A publication also no longer resets a ring owner. It evaluates what it has loaded again, and loads only the rules whose
derivation or horizon changed. Feeds omit site-local keys.

## What failed

- **Peaks over the whole window.** A rule with an early, since decayed event seemed to be at its threshold for the rest of the
  window: 147 million reads for 20,000 facts. A sweep now also keeps the peaks since shortly before the recent inserts.

## Not built

Several snapshots for each key, with a replay that stops where two states agree, would cover every lagging source. So a
lagging source still causes long replays for a key that stays just under its threshold, or that meets it on one source that two nodes share.
A changed rule rebuilds its sketches, and its candidates wait for that.
