# Where a node's ingest time goes

## Problem

The goal is three times rsigma's events per CPU second. The first run of `hmesh bench-ingest` gave 6.1 times at 1,000
events a request, but 1.9 at 128 and 1.0 at 33.

## Two faults of the benchmark

- Parsing seemed to cost 500 ns, with UTF-8 validation at 7% of the profile. The lines were scattered heap strings, so
  this was cache misses. From one buffer, as in a request, it is 175 ns.
- The profile showed `accept4` and `shutdown`: the cluster's client opens a connection for each request. With
  keep-alive, the ratios at 128 and 33 were 2.4 and 1.6 (a later run, under different background load).

## Profile

`perf record` of the node, 20 rules. The machine was heavily oversubscribed, which inflates the kernel's share.

| share of samples | JSON, 33 a request | RELP, 128 | JSON, 1,000 a request |
| --- | --- | --- | --- |
| kernel | 51% | 45% | 38% |
| of which fdatasync | 24% | 24% | 13% |
| largest function in user space | 1.8% | 2.4% | 6.8% (the JSON scanner) |

Small batches pay for durability and wake-ups, which rsigma does not have. No function in user space stands out. One
sequential client also gives group commit nothing to merge. Delaying the sync would only slow such a client.

## Tried

| change | result |
| --- | --- |
| the matcher changes in rule-matcher.md | 48% fewer instructions in matching 20 rules; kept |
| parse bodies up to 1 MiB on the event loop, for up to half its time, to save the hand-off to a worker | 704, 820 and 909 thousand events per CPU second, against 735, 862 and 769 (alternating, busy machine). Within the noise, and it takes time from the mesh's timers; dropped |

Not tried: syncing on the event loop. It saves two wake-ups, but a slow disk would then stop the heartbeats.

## Second pass

### The floor

A C program that waits in `epoll_wait`, reads 10 KB and writes a reply, with no parsing and one thread. CPU µs a
request, range of three or six runs:

| | no sync | append and fdatasync in 28% of requests, as at 33 events | in 72%, as at 128 |
| --- | --- | --- | --- |
| back to back | 40–49 | 75–96 | 119–138 |
| every 100 ms | 104–123 | 170–212 | |

Three times rsigma allows 72 µs at 33 events, so that goal is below the floor on this machine. At 128 it allows
279 µs, and the node takes about 440. Overwriting a preallocated file, instead of appending, gave 76–78 µs against 79–96.

At the usual rate a node of a three-node site takes 0.94% of a core: 0.40 idle, 0.28 for ten requests a second without
a match, and 0.26 for signing, syncing and broadcasting three of them. Parsing and matching are under a tenth of the
samples. No function in user space reaches 1.5%, which suggests cold caches; the machine has no hardware counters to
confirm it. A request without a match already took only three system calls, and woke no other thread.

### Method

Consecutive runs of one binary differed by up to 70%, which hid every gain. So one build had a temporary switch for each
change, one cluster ran for each switch, and one client sent the same requests to all of them in shuffled slices of
about 30 ms. That is how the earlier result on inline parsing turned out to be wrong. CPU µs a request, three runs:

| change alone | 1,000 events | 33 events | |
| --- | --- | --- | --- |
| none | 1,250, 1,225, 1,269 | 160, 162, 185 | |
| parse up to 1 MiB inline, for up to half the loop's time | 1,118, 988, 1,162 | 170, 159, 185 | kept |
| reuse the body buffer, which glibc returned to the kernel after each request | 1,104, 1,126, 1,168 | 162, 159, 184 | kept |
| test sampled n-grams before the substring automaton | 1,174, 1,124, 1,170 | 165, 162, 181 | kept |
| compare JSON gaps without `memcmp` | 1,220, 1,137, 1,229 | 159, 153, 186 | kept |
| `/v1/events` bypasses the router | 1,239, 1,065, 1,212 | 157, 157, 177 | kept |
| the same, without hyper's header timer, vectored write and `Date` | 1,219, 1,164, 1,187 | 155, 150, 179 | kept, except that HTTP requires `Date`; the three were not measured apart |
| the first five | 983, 936, 936 | 150, 148, 167 | |

At the usual rate, in percent of a core: none 0.85, 0.84, 0.89; the bypass 0.83, 0.82, 0.85; with the three hyper
settings 0.83, 0.77, 0.82. A file input without wildcards also makes 2 `statx` calls a poll instead of 9; that gain
was within the noise.

### Before and after

Later, on a busier machine, with the same slices. The usual rate ran side by side.

| | before | after | after, with fat LTO and one codegen unit |
| --- | --- | --- | --- |
| 1,000 events, µs | 1,592, 1,482, 1,590 | 1,284, 1,181, 1,446 | 1,201, 1,234, 1,264 |
| 128 events, µs | 653, 548, 591 | 627, 523, 601 | 650, 466, 585 |
| 33 events, µs | 250, 230, 244 | 227, 213, 216 | 207, 214, 220 |
| usual rate, %, seed 92 | 1.03, 1.09, 0.97 | 0.93, 1.03, 0.94 | 0.89, 0.95, 0.85 |
| usual rate, %, seed 91 | 0.99, 0.97, 1.13 | 0.87, 0.90, 1.06 | |

Fat LTO saves 7% more at the usual rate. It is not enabled, because its build took 13.5 minutes on eight busy cores.

Not tried: an HTTP parser of our own for events. It would repeat hyper's logic, and can save only part of the 170 µs by
which a request without a match exceeds the floor.

## Third pass: the larger built-in pack

The pack grew from 7 detection rules to 25, with lists, networks and filters. One node of a three-node site got a mix of
seven kinds of raw line, of which 1% matched, with a new address each. One client alternated slices of 50,000 lines
among one cluster for each row. The load average was about 100 on 32 cores. Thousands of lines per CPU second of the
whole process, with fsync, in three rounds of 300,000:

| | HTTP, 1,000 a request | syslog over TCP |
| --- | --- | --- |
| release 0.1 | 713, 611, 550 | 663, 831, 711 |
| new pack, before | 384, 299, 363 | 317, 369, 396 |
| new pack, after | 410, 443, 439 | 458, 404, 492 |
| pack `builtin-0.1`, after | 614, 574, 587 | 769, 772, 642 |

So with one pack the releases are equal within the noise, and the new pack costs about a third. The goal of 1 million is missed.

The guess was that the new parsers had caused it. But callgrind gave about 3,900 instructions a line to parsing, and 7,600 to
matching. The cost model made `message|contains` a trigger, so every line's message was folded and scanned. It also took a
network for a rare value, although one was `0.0.0.0/0`.

| change | instructions a line in matching |
| --- | --- |
| before | 7,600 |
| cost `message` and networks higher; skip a lookup by the value's length; compare short texts as words; read integers as such | 5,100 (not measured apart) |
| of equal triggers choose the last; words for texts of up to 24 bytes instead of 16 | 4,900 |

Comparing field names as words gained nothing by itself: `load_event` stayed at about 1,050. The rest of the profile is flat, with no
function in user space above 7%: a fifth each for parsing and matching, a sixth for the kernel, and the remainder mostly for the
1% that match, each of which now gives facts to more rules. Not tried: numbering the parsers' field names, so that `load_event` needs no lookup.

## Fourth pass: 33 detection rules

The third pass's client was not kept, so `bench-ingest builtin-pack` replaces it, with another mix of lines. Each step was measured with
callgrind, as instructions to parse and match one of 20,000 ordinary lines. Parsing is about 4,000 of them.

| change, cumulative | instructions | |
| --- | --- | --- |
| before | 11,874 | |
| rules as a list of jumps; no scan of an absent field | 10,811 | kept |
| the pack reads a URL with one regular expression, not three, and a DNS name with two fewer | 10,139 | kept |
| IPv4 networks by first octet, and our own IPv4 parser | 9,729 | kept |
| open addressing for short texts, with the test for upper case on their words | 9,468 | kept |
| generation stamps instead of sorting the triggered rules; local slices in `load_event` | 9,408 | dropped: 0.6% for more code |
| domain suffixes in a table, not the automaton | 9,483 | kept: `rules check` with 100,000 domains takes 67 MB and 0.3-0.5 s, not 131 MB and 0.6-0.9 s |
| one codegen unit | 9,445 | dropped |
| no n-gram filter where it would test every offset | 9,439 | kept |

A parser also keeps its line buffers between requests. Freeing them was 1.1% of the profile; the gain was not measured apart.

On a virtual machine of 8 cores, in thousands of lines per CPU second, median (range) of 3 alternating runs:

| | HTTP, 1,000 a request | syslog over TCP |
| --- | --- | --- |
| before | 483 (424-500) | 431 (417-461) |
| after | 498 (461-503) | 518 (500-565) |

Over HTTP that is within the noise. Both goals are missed, and the matcher alone cannot reach them. Shares of the node's time over HTTP: matching 26%,
parsing 24%, thinning, signing and indexing the matches 13%, the disk thread 9%, the mesh's turn 7%, and the health of sources 4%.
With equal rules, release 0.1 remains faster. The work added since includes the health of sources, BIND's lookups and the codes of stored lines.
