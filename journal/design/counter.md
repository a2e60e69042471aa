# The counter

## Problem

Every peer of a 250-node site merges 833 contributions a second, in any order, late and repeatedly. Scores must be
bit-identical everywhere and never too high. A 24-hour timespan holds 72 million facts, which take 1 GB even in the
index's encoding, and the goal is 64 MB.

## Choice

**Arithmetic.** Weights and summed values are decimals scaled to 128-bit integers, so ten weights of 0.1 are exactly
1. Each half-life interval is its own landmark for forward decay. One landmark a window would need
timespan / half-life extra bits, which rules out 24 h with 1 min. Every step rounds down; the property test allows
an error of 1e-7.

**Three tiers**, of which the first two may only overestimate:

1. A count-min sketch for each rule and timespan, whose cells saturate at the threshold. Its size follows the smaller
   of the number of keys and total / threshold. Sketches were rejected as counters because they overestimate; for
   a filter that is the safe direction.
2. For each episode that passes, its *shortfall* at the last exact evaluation: the missing score, and the node that
   held all the evidence. It is no candidate until inserts have made up both.
3. One evaluator that reads the key from the index in time order. It is the only code that computes a score, for
   searches, proofs and queries alike. A snapshot of it from 3 s before the recent inserts makes the next search
   incremental: a key that stays one event under a threshold of 36,001 costs under 3 reads an insert.

A sorted set of facts for each near-threshold key was not built: it grows with timespan × rate for hot keys that
never cross, such as an ordered rule with its steps in the wrong order.

## Measurements

`cargo run --release -p hmesh-store --example correlation_benchmark -- OPTIONS`: one `risk_score` rule over 300,000
Zipf(1) entities, with every candidate evaluated every 2 s. The time is that of all calls: inserts, merges, commits,
searches and witnesses. It is wall time on a shared 32-core VM whose load average was 20 to over 300, and each
figure is one run. "Process" includes the generator and the witnesses.

| load | options | ns a fact | engine MB | process MB | longest call, ms |
| --- | --- | --- | --- | --- | --- |
| site, 833/s, threshold of 2,000 events | seeds 2, 3, 4 | 851, 1,062, 780 | 5.1 | 12 | 58 |
| 8,330/s | `--hours 1 --rate 8330` | 717 | 7.9 | 18 | 25 |
| 24-hour timespan, 75 million facts | `--hours 25 --timespan-hours 24` | 802 | 13.1 | 25 | 31 |
| the same | `… --threshold-events 20000` | 703 | 8.3 | 53 | 26 |
| ring owner, one key at 1,500/s | `--hours 2 --nodes 6000 --rate 300 --scanner-rate 1500 --threshold-events 30000` | 605 | 2.8 | 14 | 32 |
| scanner on 6,000 nodes | `--hours 2 --nodes 6000 --rate 300 --scanner-rate 6000` | 671 | 3.1 | 12 | 36 |
| a vessel's 3 days, newest first | `--hours 72 --rate 167 --nodes 50 --order newest-first` | 1,898 | 5.2 | 15 | 33 |
| the same, one log after another | `… --order by-origin` | 1,487 | 4.6 | 15 | 20 |
| threshold of 5 events | `--hours 2 --threshold-events 5` | 5,793 | 22.3 | 36 | 42 |

The first row has one candidate every 4 s. The last has 26,000 episodes an hour, and key loads dominate it.

21 days by origin (`--hours 504`, 303 million facts) hit its 12-minute timeout at a load average of up to 800. It had
written 3.1 GB of about 4 GB in 11 CPU minutes, with 32 MB of process memory.

With 75 million facts, a restart opens the index in 0.6 ms, and rebuilds the sketches in 3 s of background slices.
Candidates of that rule wait for the rebuild.

## What failed

- **One LRU for partials and shortfalls.** With the 24-hour timespan, large partials evicted the shortfalls that
  would have prevented their reload: 577 million reads, 2,241 ns a fact. Evicting partials first gave 46 million and
  703. Part of that gain is the benchmark's, which from then on remembered its verdicts as a node does.
- **Forgetting shortfalls at a restart** cost 10.4 s of searches in the first minute. With them in the checkpoint (and
  the remembered verdicts) it is 0.04 s.
- **A second sketch of weights decayed to the end of the period** (commit e43d222) saved 18–23% of the key loads.
  It gained no time at a threshold of 300 events, and cost 10 MB at 5. Removed.
- **`value_count` counted a value in both periods**, so a hot key with 3 values and a threshold of 4 was a candidate
  1,800 times in an hour. Omitting values that the previous period has seen makes it under 10.
- **Salting the sketch's hash with its size** lost counts when a small sketch doubled. The comparison with the naive
  evaluator found it within four seeds.

## Limits

- The bound ignores decay, so keys at about a sixth of the threshold get an occasional exact evaluation.
- A score query reads all of the key's evidence in one call, and so does a witness's search for nested matches
  within the inner timespan. Other searches stop after 65,536 facts and continue in the background.
- A witness holds its facts in memory, so its size follows the threshold.
