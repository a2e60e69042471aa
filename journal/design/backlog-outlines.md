# Sending first the part of a backlog that can raise an alert

[Previews](previews.md) have replaced this design.

## Problem

Release 0.1 uploads a backlog in log order, so the last cross-site alert comes when the last entry does. For 1.4 million entries at
512 kbit/s that was 356 to 358 s. Three days of a 50-node vessel are 43 million entries: about 3 hours (extrapolated). Few keys can
cross, so nearly all of that wait is for entries that change no result.

## Options

These come from a model of 43 million events that computed times from bytes. They are minutes to the last late alert.

| design | reference load | production load | with 10 million spoofed addresses |
| --- | --- | --- | --- |
| log order | 219 | 222 | 271 |
| the shore sends a Bloom filter of keys at half their threshold | 39 | 128 | 178 |
| rarest keys first, with no exchange | 140 | 8 | 59 |
| the shore sends its scores | 1.7 | 1.1 | 54 |
| **the vessel sends an outline, and owners request windows** | 1.0 | 1.1 | 1.1 |

The outline is the only design whose size a flood cannot raise. `hmesh-proto/src/outline/mod.rs` describes the exchange. It changes
only the order: the whole backlog follows, so a wrong bound or a lost message costs time and never an alert.

## The first version (ad6f3f9)

Simulated, with two backlogs of 150,000 entries, the last of 153 late alerts went from 61.6 s to 19.6 s. On the way:

- The proof server returned early, before it had asked for the chunks.
- Outlines reached only the mirror that held the uplink, but owners take their feeds from any mirror.
- An outline could reach an owner before its feed selected such old facts, so the answers were filtered out.
- The first test passed without the feature, and was replaced.

With real processes and 1.4 million entries (`bench-uplink outage`, since removed), three runs each:

| | last late alert | live p99 | bytes an entry | vessel's verdicts |
| --- | --- | --- | --- | --- |
| 489a4a4 | 356 to 358 s | 1.62 to 1.95 s | 15.3 | 5.1 to 5.6 s |
| ad6f3f9 | 201 to 206 s | 0.67 to 0.69 s | 15.9 | 7 to 9.5 s |

The pause between rounds of outlines counted the outage's time (130 s), and 1.6 MB of answers were not needed. 4e428e0 fixed both,
and reached 86 s (one run).

## Measuring at full size

The old benchmark timed the alerts that arrived, and could not tell whether others were missing. `hmesh bench-outage` checks every
episode of the outage against the oracle. It posts 43 million back-dated events in 5 minutes (reference) or 15 (production), so
writing aged disks directly was not worth losing the real thinning and the vessel's real verdicts. The oracle runs in passes over
shards of the keys, and takes 23 s for 56 million events on 8 cores.

Every defect below was invisible or harmless at 1.4 million entries. Each failure is one run on a virtual machine.

| what the run showed | cause | change | effect |
| --- | --- | --- | --- |
| Reference: 404 of 913 late episodes had no alert after 400 s. One verdict of the vessel took 312 s | answers had strict priority over verdicts | verdicts get 8/9 of the backlog channel | all 605 verdicts in 36 s |
| 2,700 facts a second at best | a feed's encoding repeats the key: 15 to 22 bytes a fact | `FactBatch`, about 9 bytes | 4,800 facts a second |
| 16,722 requests from one owner for a rule with a few late episodes | three common ports counted once for each site | a second term without the shared values | at 1.4 million entries, from about 1,300 relayed requests to a few dozen |
| One owner requested 20 chunks a second, for one alert a second in all | a proof timed out behind 4 s of queue, so the owner chose other facts, with other chunks | the mirror sends no partial proof while chunks are in transit | in a test with a slow link: no alert before, 2 chunks after |
| Planted attacks waited behind keys of 5,000 facts | requests were answered in key order | small keys first; for busy keys, first one timespan for two windows | planted attacks by 50 s; about 750,000 facts in all |
| | | the five together | over 400 s to 186 s; 86 s to 36 s for 1.4 million |
| Production: the first outline left after 220 s, and 22 of 27 episodes had no alert after 240 s | the scan decoded every fact of 200 site-local keys | seek past a site-local key | all outlines in 40 s |
| Sampled shore: three owners at 100% CPU, the link a third full, 157 s, live p99 4.5 s | hundreds of candidates searched their witness again every 3 s | keep the witness, and repeat only the request | 60 to 67 s, live p99 1.0 to 1.5 s |
| Ten vessels, production: answers filled every link, no backlog drained, and 77 episodes had no alert after 330 s | each vessel has 3 names of each of 20,000 domains, so ten defaults exceed the threshold of 10 | count one default in that case; after 4 million facts, answers yield to the backlog | all 242 episodes in 73 s |
| Reference at 64 kbit/s: the vessel's verdicts took 21 minutes, and cross-site alerts still arrived after 40 | each urgent fact pulled up to 16 old chunks of its key onto the live channel | leave chunks from over a minute before the upload to the outlines | in the first minute after 10 hours: 4 verdicts and a live p99 of 13.8 s before, 25 and 2.1 s after |

The first five changes were measured together, because a run takes ten minutes. Their own effects are from the debug log.

Reading the code found one more: facts that an owner loads after the outline never started a new search. Searches now wait until the
load is evaluated, which also keeps them from requesting windows that the shore has decided. Several fleet tests passed
without that fix, because the load ended before the throttled outline arrived, so its test is one of the part alone. A feed that left a slow
owner's backlog to the logs would also have dropped answers, which are not in the logs yet; they now stay queued.

journal/measurements/earlier-outage-figures.md has the final figures. All but the reference run at 64 kbit/s predate the last row's change. 489a4a4 cannot
run under this benchmark, because its configuration and its link emulator's file differ, so its runs did not alternate with these.

## Wrong guesses

- **The sampler's slices lose episodes.** It answered 583 of 585 random episodes. Rewritten on the terms of flood thinning, with first
  and newest sufficient sets, it answered the same number (2,475 of 2,478 with more seeds). The rest probably need one particular copy
  of an event as their second source. So keys with under 256 facts a window are now sent whole.
- **Shared values cover `dns_tunnel`.** Its counted value is the whole name, which no two keys share, although all vessels do.
- **A small shore is the easy case.** It is the hard one for the reference load. Against 15 nodes, the keys that cross have three
  quarters of their 2,000 to 5,000 events on the vessel. Against 4,000 nodes they have 25 to 75.

## Not done

- Sending only as many facts of a busy key as the shore lacks: about 20% fewer (estimated).
- Choosing a large witness's sample from entries that are ashore would save its chunk requests, but no vessel's fact would be proven.
- Keeping outlines up to date during the outage, or outlining only new entries. Each round scans the whole backlog, so on a link that the
  live load alone fills, live alerts took up to 13 minutes. Waiting for the next round is the probable cause; it was not traced.
- The verdicts that a new upload starts with travel in log order, not by level.
- The backlog channel holds 4.4 s of data, and outline, facts and chunks each wait behind that once.
