# Thinning floods

## Problem

A scanner at 100 events/s on 6,000 nodes would send 600,000 contributions a second to each of three owners. An origin
may withhold those that cannot change which episodes exist, but it knows nothing about other nodes' events.

## Choice

Each window of a key is thinned on its own. A set is *sufficient* if it meets the condition alone while its oldest
member is evidence. The origin publishes the first sufficient set `F`, anything older than `F`'s newest event `p`, and the
newest sufficient set `S`. Take a dropped event at `u`: it is no older than `p`, and no newer than any member of `S`.

- At a time in `[u, window end)`, all of `F` is evidence. From there until `u + timespan`, all of `S` is. So wherever
  the event counted, the condition still holds, and its origin is still a source.
- If an episode exists at `u` itself, another node has an event at `x` in `(u − timespan, u]`. Then the episode also
  exists at `max(p, x)`, which is in the same window.

For `value_count` and `temporal`, the same holds for the first and the newest event of each value. Ordered and nested rules
are not thinned, nor are those whose sufficient set exceeds 4,096 contributions.

One sliding set for each key would publish two sets a timespan instead of three. But one event dated ahead would stay
in it and disable thinning for hours.

`S` is released after half a timespan, when the next window begins, and when the flood pauses. A fixed pause of 1 s
would release everything for a shipper that posts once a second, so the pause is three times the longest recent gap,
between 0.7 and 2.5 s.

## Copies

The argument above assumes that no other node has the same events. With copies, the first version broke two promises:

- **P6.** A node that had every published event was the sole source, although it lacked a withheld one.
- **P1.** A node with few events in one timespan could have withheld some, at the end of a flood. It was the sole source
  and no longer flooded, but another node's copy passed for a second source.

No choice of published events is exact: any withheld event may be the one that the other node lacks. But the contract
permits an alert if the sole source is flooded, so the error can be moved there.

| option | finding |
| --- | --- |
| Publish at least 64 events at each end | Exact unless both nodes are flooded. Then it misses two streams that each lack one event of the other |
| Also never treat a node with over 64 events as the sole source | Complete, but a large file sent to two nodes would always alert. Not built |
| Also publish a digest of the dropped events (chosen) | Complete unless 32-bit digests collide. Equal floods with equal releases raise no alert |

A digest is a contribution without weight whose fingerprint is a hash of the events dropped since the last release. A
node that has the same digest has all of those events. It is dated twice, at the oldest and the newest of them, so every
timespan that contains one contains the digest. An event is dropped only with 64 older and 64 newer ones in its window,
so a sole source that lacks only a digest has more than 64 events in that timespan.

| contributions published of an hour's flood | before | after |
| --- | --- | --- |
| `risk_score` as below | 199 | 203 |
| `event_count`, threshold 10 | 84 | 196 |

A second property test sends the flood to two nodes, and checks that no episode is lost and that every alert is
permitted; 6,000 seeds pass. It caught two planted bugs: no digest at the newest time, and a tail of 8 events. It missed
a third, no digest at the oldest time, which now has its own test.

## Results

With weight 25, threshold 100 and a timespan of four half-lives, an hour's flood publishes 203 contributions at 1, 10
and 100 events/s alike: 18, 177 and 1,773 times fewer.

The property test compares the episodes and their earliest times, with and without thinning. Its first version passed
with a planted bug that ignored decay, because its random half-lives were rarely near the timespan. It now catches that
one, withholding events older than `p`, and never releasing.

## Limits

- During a steady flood, no episode is delayed unless another node's event is dated about half a timespan ahead of it.
  Such an episode waits for the next release.
- A flood with gaps above 2.5 s is hardly thinned.
- An episode that rests on a digest waits for the next release.
- Two nodes that get the same flood but release at different events publish different sets, which raises an alert. The
  contract permits that.
