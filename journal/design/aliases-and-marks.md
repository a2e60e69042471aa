# Aliases and marks in other sites

Two kinds of copies can refute a witness although no request for copies found them. One has another host name, and undoes a pair of hosts
([V7](../bugs/detection/V7-reload-takes-an-alias-for-a-host.md), [V8](../bugs/detection/V8-alias-in-another-site.md)). The other has another identity, which a [mark](marks.md) names
([V9](../bugs/detection/V9-summary-before-the-watch.md), [V10](../bugs/detection/V10-summary-as-second-source.md)).

Nearly every real witness has two hosts, so it cannot take the request of a witness by node, which polls the members of every shore site and may cross a satellite.

## The search of indexes

Every request for copies now ends with the witness's marks, which earlier releases skip. For a witness by host, one cheaper request finds both kinds. It has the witness's events and marks, and goes to the key's owner. That asks the holders of the sites that may have such a copy, and whose facts of those times it has not loaded.
A holder answers from its index with the copies, and with the facts of each node that has an event under another identity. The decider pairs those with the code that pairs its own.

| asker | asks |
| --- | --- |
| the ring | after its pages have reached the older of the two hosts' events. Normally no site is left to ask |
| a shore site | the owner, which answers at once if the episode has a verdict. So a scanner costs one search, and not one for each site |
| a vessel | nobody |
| the console | about every alert by host, on a schedule of its own, so that those displace no alert by node |

A decider waits 1 s for aliases, and up to 2.25 s if it has marks. It waits 4 s if the next hop says that its answer is late, or its own or the asked shore site reports a lag.
Without that, 2 of 24 seeds of `identities` had false alerts in saturated sites. Releases up to 0.3.3 ignore the request, so each such wait runs out until the shore is upgraded.

## Options

All but the first were rejected by reasoning.

| option | why not |
| --- | --- |
| find the marks' copies only in the indexes, also for a witness by node (built first) | 6 of 24 seeds of the scenario `identities` had false alerts, because the originals were at a lagging member or the answer was late |
| ask only about the pair's two events | If those are aliases, another pair of the witness may hold, which takes a second request. All events are about 12 bytes each |
| await every reachable site, as by node | One stuck owner, or one on an earlier release, would delay nearly all alerts by 27 s |
| extend the ring's watch back to a mark's first line | It helps neither a site nor the console, and loads all facts of an unbounded time |
| a holder returns its facts whenever the key has a mark | `message repeated 2 times` is common for failed logins, so every site would return proofs for every scanner. A mark's fingerprints select the node |
| a vessel asks too | It adds a satellite round trip to nearly every alert on board |

## After a refutation

A decider's index cannot count another site's refuting copies, so its search would find the refuted witness again ([V137](../bugs/detection/V137-refuted-alias-hides-an-episode.md)).
It counts the hosts of that witness as one host instead. That needs only the witness's stored hash, and one request for each further host name. These options were rejected by reasoning:

| option | why not |
| --- | --- |
| mask the refuting copies of an unreachable site | V8's false alert returns in every cut |
| add the refuting copies to the search | It is exact, also for two hosts behind one relay name. But an answer covers only the witness's events, so each further copy takes a request, and any of those can time out into a false alert. The copies would also have to be stored |

## Cost

Simulated latency on the same seeds, as median and p99 in ms. The second build has all fixes of this page, [deferred candidates](deferred-candidates.md), and a fixed wait of 1 s. Few of these samples are by host, and the tails depend on single seeds.

| seeds | class | 0.3.3 | with the fixes |
| --- | --- | --- | --- |
| default, 30000 to 30199 | site | 391, 4,709 | 398, 4,413 |
| | shore | 193, 10,508 | 199, 4,011 |
| | satellite | 1,091, 6,609 | 1,101, 4,993 |
| `copies`, 3000 to 3059 | site | 64, 1,928 | 65, 1,962 |
| | shore | 171, 2,471 | 170, 2,447 |
| | satellite | 536, 2,724 | 532, 2,724 |

The latency of alerts by host alone, and the traffic of the console's checks, were not measured.
