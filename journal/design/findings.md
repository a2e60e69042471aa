# Findings

## Problem

An alert needs two sources. In a trial, credential dumping, deleted shadow copies and cleared logs on one host scored 320 of 100, and nobody was told: the
watchlist is computed on request, is unsigned, and forgets. A *finding* is the durable record of such a condition. It has its episode's id, and must never stand in for the alert.

## Who decides

Evidence without two sources has been acknowledged by one node, so that node's site holds all of it. This made most of the expected work unnecessary.

| option | outcome |
| --- | --- |
| the site's deciders, by rank | chosen. No new message, no request for copies, and a cut-off vessel needs nothing from the shore |
| the origin alone | its death within the wait would lose the finding, although its evidence survives. Not built |
| the ring as well | it can add no finding. It could only tell that one is unnecessary, at the cost of a satellite round trip and a wait when cut off. Not built |

One host's stream to collectors in two sites gives one finding in each site, with one id, and the console lists it once.

A site cannot see a second source elsewhere, so it waits 3 s for an alert. Vessels already got the ring's alerts as notices. Shore sites did not, so they would have written a finding for
each such episode and never marked it. They now get a notice if their own part of the witness meets the condition.

## How the engine finds them

| option | outcome |
| --- | --- |
| a twin of each rule without the test for sources | every fact of a `high` rule would update two counters, and the twin needs an id in the index and the summaries. Not built |
| the alert's own search reports them | chosen. Two filters assumed two sources: the bound's `may_have_two_sources`, and a watch's `sole_source`. For a rule with findings the first is skipped, and the second applies once the condition has held. A flood from one source then costs one search a window |

The sweep needs a flag of its own. Its recorded peak includes the score just before the window, at which no finding exists.

`single-source` is no field of `Correlation`. Verdicts sign that structure and earlier releases refuse unknown fields, so the rule's *alerts* would have become unreadable on an old vessel.

## Keeping findings apart from alerts

Five places read only a verdict's header: the verdict table, the answer to a query for notices, the uplink's duplicate filter, the storm detector and the urgency filter. Earlier releases do so too, also for a kind that they cannot read.

| option | outcome |
| --- | --- |
| test the kind in each reader | the kind follows the proof, so each would decode the whole verdict, and released code cannot be changed |
| a header with the complement of the rule's id, and level 0 | chosen. Every reader of headers sees another episode of another rule, so findings also get their own storm rate and the lowest weight on a link |

`Verdict::check` refuses a finding, so code that checks verdicts is safe by default. Only the reporter and the finding's own decider accept one. Drivers get a separate outcome, and the store a separate table.
`superseded` is derived at each read, so the order of arrival and the withdrawal of an alert need no code.

## Storms

Findings have their own queue, and four steps a slice. With more than 256 waiting, a lower rank waits in proportion to the queue.
The first version also limited a node to 100 findings of a rule a second. A simulated scenario with 20,000 at one node then missed the deadline of P6, and alerts needed no such limit, so it was removed.
In the protocol's test, 2,000 findings on a vessel of three nodes are written with under 10% duplicates, and alerts of the same rule reach the console within 5 s meanwhile.

The reverse matters too. In a storm of alerts whose first source meets the condition, the alerts queue for longer than 3 s, and each would get a finding. So a finding waits while its episode has a witness with two sources.
At first a witness by node counted only while the rule had 256 candidates, and the tail of a storm of 2,000 gave 15 findings. It now counts for 30 s in any case.

On real processes (development build, ten nodes, load average 42 on 32 cores, one run), single findings reached the console after 3.0 s from a port, and after 3.4 s (at most 4.3) from a vessel.

| storm at one node | all listed after | duplicates written | 40 alerts of the same rule and site meanwhile |
| --- | --- | --- | --- |
| 10,000 in a port | 10.6 s | 0 | median 0.04 s, at most 0.25 s |
| 1,000 on a vessel | 9.6 s | 0 | median 0.40 s, at most 1.11 s |

## The built-in pack

The detection benchmark got five classes of intruders on one host, and administrators who take the same steps. It no longer counts the watchlist. Seeds 1 to 3 were used to set the keys.
Findings were expected to need many `single-source: ignore`, but the `high` rules add only one or two false entities a week on one source, so none has it. `dns_beacon` got `finding`, which found 2 more of 285 intruders and added no false entity.
The key is at the document's top level, so that a 0.2.3 vessel still loads the pack.

`host_takeover` and the generator's commands for it have one author, so its 25 of 25 says little about real intruders.
