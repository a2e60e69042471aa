# Asking the fleet about an entity

The console knew only the events that first crossed a threshold. It only dials, and few nodes of a site can be dialled.

| question | chosen | not built, and why |
| --- | --- | --- |
| whom to ask for events | one holder of each site, on the link that carries its verdicts | the key's ring owners: they hold one timespan, and no log entries |
| the watchlist | each site's top keys, and each ring owner's through its site's holder | sites alone: an intruder with a little evidence in each is in no site's top list |
| following incidents | the console sends key hashes, and the holder returns those that changed | a lookup for each incident, site and round: the cost grows with their product |
| sharing annotations | holders and three delegates of each shore site | the control logs' scope: every collector and satellite link would carry analysts' notes |

The top-key table ranks by an estimate, and the nominated keys are then evaluated exactly. A plain sum of weights would rank a
host that repeats one value above a careful intruder, so the estimate models distinct values, caps and temporal rules.

A close records the alerts, sites and detection rules that it saw, and the state is derived from those sets. So consoles agree in
any order of arrival, and reopening needs no write.

## Measured

96 nodes in 6 sites, `hmesh load run steady` for 25 s on empty disks, development build, on a contended 32-core VM. Runs without
and with queries alternated. A query run asked for the watchlist and for its entity with the most sources (up to 302 events), with pauses of 0.5 s.

| seed | alerts | slowest detection, ms: without / with | watchlist, ms: median / max | entity, ms: median / max |
| --- | --- | --- | --- | --- |
| 1 | 92 | 1,298 / 1,293 | 225 / 294 | 47 / 87 |
| 2 | 87 | 1,190 / 1,125 | 245 / 286 | 48 / 64 |
| 3 | 89 | 1,122 / 1,473 | 228 / 327 | 48 / 71 |

No alert was missed, false or repeated. The emulated round trip is 40 ms. These samples are too few to compare a p99. Not measured:
1,000 nodes, aged disks, and what the top-key table adds to an insert.

## Faults found when observations were connected

- A mirror's engine has no bounds, and the top-key table was filled next to them. So a vessel's watchlist froze at its first query.
- A site-local key belongs to an incident only if that names the site. The entity page reads both keys of every site.
- A rule that sums a field derives its own fingerprint, so events are told apart by log position first.
- A test that failed at random asked 5 s after the start. The mirror had the vessel's evidence, but the console no report of the
  vessel yet, so the answer rightly named it as missing. The test now waits the 10 s after which a node counts as connected.
- The alert store ignored every second report of a verified alert, so a revocation marked none. The console also dropped a second
  report of a notice, so an alert stayed unverified after its source's history had been retained.
