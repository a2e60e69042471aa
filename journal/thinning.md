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

## Results

With weight 25, threshold 100 and a timespan of four half-lives, an hour's flood publishes 199 contributions at 1, 10
and 100 events/s alike: 18, 181 and 1,809 times fewer.

The property test compares the episodes and their earliest times, with and without thinning. Its first version passed
with a planted bug that ignored decay, because its random half-lives were rarely near the timespan. It now catches that
one, withholding events older than `p`, and never releasing.

## Limits

- During a steady flood, no episode is delayed unless another node's event is dated about half a timespan ahead of it.
  Such an episode waits for the next release.
- A flood with gaps above 2.5 s is hardly thinned.
- If every published event was also sent to the only other source, but a dropped one was not, the episode is missed. The
  origin cannot know of those copies.
