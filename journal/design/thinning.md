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
between 0.7 and 20 s. An episode that needs `S` sooner [demands it](#releases-on-demand).

## Release 0.3

A decider [asks a flooded node for copies](asking-for-copies.md), sets are [reserved together](../bugs/detection/N3-many-floods-not-thinned.md), and the [backups](flood-backups.md) cover every unreleased event.
A pause may last [up to 3 minutes](../bugs/detection/J17-slow-acknowledgements-and-unthinned-floods.md).

## Release 0.2

Entries are now observations, and the contract changed, so the sections from "Copies" on describe release 0.1 only. Its
thinner, digests and demands were deleted.

- The argument above is applied to each *term*: one listed detection rule in one slice of event time. A slice is a timespan, at
  most six half-lives, or 1% of the longest timespan for ordered and nested rules. A capped rule's set only has to reach its cap.
- The newest set is released when its slice ends by the wall clock or by the key's event time, at most every 20 s, and at a pause.
  That meets the 30 s that P2 allows without any request from a decider.
- Hosts are a term of their own, with a sufficient set of two.

A scanner at 100 denied connections a second on each of four vessel nodes, under the built-in pack, on real processes: after the
first 15 s the vessel sent 0.8 kbit/s ashore, the same as when idle. With 50 nodes it sent 102 kbit/s for the first 10 s and
0.8 to 0.9 kbit/s after that, and withheld 149,900 of 150,000 events. Each is one run on a contended machine.

At first, the end of the first set was fixed once it was known. So if two hosts fed one node and one lagged by 40 minutes, all of the
lagging host's events preceded it: 30,067 of 60,000 were published. Published events before that end now accumulate, and
replace the first set once they are sufficient. The test requires fewer than 600.

### Thinning again

The withheld log is closed every 10 minutes, and the closed logs are the checkpoint. The first version skipped events older than
the new rule's timespan, and expired a log one timespan after its closing. Tests on virtual time showed two losses: a flood that arrived
five hours late, and one dated two hours ahead. A log's age now counts from the later of its closing and its newest event, and whole
logs are skipped instead of single events.

The thinner takes 7.2 µs for a port touch under the built-in pack (development build, contended machine). Extrapolated, a 7-day flood
at 100 events/s takes 7 minutes, before reading the log. That is close to the 10 minutes promised, and was not run at that size.

### What the property tests can and cannot show

They caught planted bugs: three half-lives instead of six, one host instead of two, and slices of 10%. For ordered and nested rules
the contract excuses an episode if *any* move of the flood's events by 1% undoes it, but the test tries one move. Seed 537 of 3,000
fails for that reason: the inner timespan is 300 s, the outer 15 s, and moving the flood by 0.3 s undoes the episode. Adding that move
to the test made it miss the planted 10% slices, so it was not kept. The default 300 seeds pass.

Three simulator tests had no latency sample, because their runs ended before the future event time from which P2 now counts. Their
floods now continue past that time without a pause, so only the timer can release them. The test of two hostless floods that
differ in one withheld event checked an alert that the contract no longer requires; it now has a second host inside a shared flood.

A review found those tests weaker in two ways. All their sources had become sources by host, and the crash preceded the needed release
by 9 s. Three now also run by node, the crash is 0.1 s before the window's end, and each asserts that its episode needs withheld events.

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
| `event_count`, threshold 10 | 84 | 197 |

A second property test sends the flood to two nodes, and checks that no episode is lost and that every alert is
permitted; 6,000 seeds pass. It caught two planted bugs: no digest at the newest time, and a tail of 8 events. It missed
a third, no digest at the oldest time, which now has its own test.

## Results

With weight 25, threshold 100 and a timespan of four half-lives, an hour's flood publishes 203 contributions at 1, 10
and 100 events/s alike: 18, 177 and 1,773 times fewer.

The property test compares the episodes and their earliest times, with and without thinning. Its first version passed
with a planted bug that ignored decay, because its random half-lives were rarely near the timespan. It now catches that
one, withholding events older than `p`, and never releasing.

## Twenty slow scanners

`bench scanner --duration-s 130 --scanner-count 20` (200 nodes, 9 cores, data in tmpfs, commit 4e729c8, without demands) missed the goal of 1.25
times the background's packets. Each key gets Poisson arrivals at 1 event/s, so 8% of its gaps exceed the pause limit of 2.5 s.
A pause comes about every 12 events and releases up to 64, so nearly everything is published: late in a run, each node withheld
20 contributions/s and still merged 900 to 1,100. At 11 bytes each, that is about 10 packets/s on top of 24. The first 64 events
of each key raise only the first of the four measured intervals.

| prototype | packets | packets/s in the first minute | p99 in a site, ms |
| --- | --- | --- | --- |
| none | 1.54, 1.55, 1.56 × | 48 | 293, 328, 276 |
| no urgency for hot keys on any node, not only on gateways | 1.51, 1.48, 1.47 × | 38 | 116, 121, 130 |
| the same, with 1,452-byte packets in a site and a repeated entity omitted | 1.38 × | 38 | 117 |
| upper limit of `PAUSE_LIMITS_MS` at 20 s | 1.23 × | 47 | 323 |
| that limit, and no urgency for hot keys | 1.10 × | 38 | 107 |

The longer limit alone meets the goal but breaks P2. In a site of four, a flood with one 5 s gap ended, and another
node got an event dated almost a timespan ahead, which needed the flood's last events. The alert took 14.4 s instead of 2.8 s.
Any member of the newest sufficient set can decide such an episode, and the origin cannot see other sites' events. So a pause must
release all of them, unless deciders can request a release.

Other entities' p99 ratios of 1.40 (20 scanners) and 2.04 (`--scanner-rate 100`) rested on about 90 samples from before the scan.
Three more such runs with 20 scanners gave 1.05, 1.00 and 0.48. With `--duration-s 300 --attack-rate 10`:

| | packets | p99 before, ms (samples) | p99 during | ratio |
| --- | --- | --- | --- | --- |
| `--scanner-rate 100` | 1.01 × | 1,905 (594) | 1,809 (2,385) | 0.95 |
| `--scanner-count 20` | 1.46 × | 1,833 (590) | 1,956 (2,389) | 1.07 |
| the same, with no urgency for hot keys | 1.39 × | 2,036 (616) | 1,906 (2,372) | 0.94 |

## Releases on demand

Even with the short pause, a continuing flood broke P2. In the simulator (100 events/s, timespan 1 min), an event dated 58 s ahead
waited 17 to 18 s for the next release, in one site and across sites. Two floods that differed only in withheld events took 29 s.

Withheld events of window `w` matter in two ways only: for the condition at an event of `w + 1`, and for the two-source test when
one node has a copy of all that another has published. Published facts show both. A *demand* gives the range of timespan starts
that the events of `w + 1` imply, and a flag for copies. The origin releases only if its published events do not cover that range.
So a demand ends by itself, and at an ordinary boundary the set from half a timespan earlier usually covers it.

| option | finding (only the last was built) |
| --- | --- |
| The origin watches its site's evidence, and nothing else | No messages, and needed while a vessel is cut off. Blind to other sites |
| Request a full release while `w + 1` is undecided | Never ends for a scanner that stays below a `value_count` threshold |
| Requests as log entries | Reliable, but signed, synced and retained for weeks, although they matter for seconds |
| Follow the path of head requests | Ends at the gateway, and follows the last live evidence, which may predate a failover |
| Origins subscribe at the owners | Traffic for every flood, although most need nothing |
| The origin polls its site; owners broadcast a leased demand to other sites | Silent for decided keys and single-site floods |

An owner must know who withholds. A node with 64 published events had written nothing to its flood log, so the 64th now goes there.
Releases stay in the flood log, because thousands of origins may answer one demand. The release at a pause stays too: it bounds how
long the end of a flood is on one disk, and lets owners forget a window.

Simulated latency in ms, with sites of 4 to 16 nodes, 24 seeds each, and the event dated ahead:

| flooded node, other source | median | maximum |
| --- | --- | --- |
| one port | 424 | 1,118 |
| one vessel | 811 | 1,504 |
| two ports | 1,052 | 1,169 |
| port, vessel | 1,375 | 1,529 |
| vessel, port | 2,442 | 2,597 |
| two vessels | 2,832 | 3,876 |

With a random owner, uplink mirror or tree root killed 0.1 s before the event, 1 of 413 alerts took over 5 s (5,042 ms).

`bench scanner --duration-s 130 --scanner-count 20` (200 nodes, 4 cores, tmpfs, alternating runs, based on commit 2a97909):

| | packets | uplink, kbit/s | other entities' p99, ms |
| --- | --- | --- | --- |
| before | 1.45, 1.48, 1.39 × | 117, 119, 118 | 1,651, 4,593, 2,104 |
| demands alone | 1.44 × | 120 | 2,281 |
| demands, and a pause limit of 20 s | 1.11, 1.15, 1.12 × | 101, 101, 100 | 1,693, 2,358, 1,745 |

The first version, which the fault runs and these benchmarks used, released the tail only for a demand with the flag for copies. A
property test requires every episode after one demand, and failed at seed 3,175: a difference outside the timespan hid the copies
until the set was published. A set now takes the tail along whenever the tail's budget is full; 12,000 seeds pass.
One benchmark of that version, based on commit ed4f4bf, gave 1.17 ×.

One simulated alert took 5.3 s: a satellite packet was lost twice (2.9 s), and the owners then waited for their next check of the key.
A site's first flood entry now causes a check at once.

With a role holder killed 0.1 s before the demand, 15 of 271 alerts for a flooded vessel took over 5 s, and up to 7.2 s: every request was lost
during the uplink's failover. A new link now gets the last 5 s of requests again, and a requested release takes its head along, which saves a
round trip (about 0.7 s in the median). The slowest of the same 271 then took 4.9 s.

## Limits

- Any shore node can send a demand, so each window has budgets. A demand that stays unsatisfied exhausts them: a `value_count` key
  below its threshold while another node keeps sending events a whole timespan ahead, or two floods that stay equal. A release of
  `n` contributions then comes every `n / 2` seconds.
- A flood with gaps above 20 s is hardly thinned.
- Two nodes that get the same flood but release at different events publish different sets, which raises an alert. The
  contract permits that. Demands make it likelier, because equal floods look like ones that differ in a withheld event: 6 of 24
  simulated floods of 20 s alerted. A window's first demanded release waits 1 s, so that a short flood ends first.
