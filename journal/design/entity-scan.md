# Lookups without an index

## Problem

`/v1/entity` read only the keys of correlation rules. A host, a network, or a user name that no rule groups by had "0 events", and six of nine links on an incident led to nothing ([N19](../bugs/console/N19-page-answers.md)).

## Options

| option | why not |
| --- | --- |
| Remove the links, or explain the empty answer | An analyst's next question is what else that host or account did |
| An index of every host and value | Every holder would pay for it with each observation, for a query that a person makes a few times an hour. Not measured |
| Fetch `/v1/observations` and filter at the console | It sends a site's whole history across the network |
| **A scan at one holder of each site** | Chosen. It costs nothing until it is used |

The scan runs in the background class of lookups, in slices of eight chunks. It compares encoded values first, and names the fields only of the few events that have the value.
It is the default only for `*` and `host.name`, and when the indexes have no event.

## How far it reads

A large site's history cannot be read while a person waits. The scan reads the storage's segments in rounds, each twice as far back in event time, and reports the time from which it is complete. The page links to the earlier events.

One node had 3 million events of 1,000 hosts over 83 hours. The query was one host, then again with `until` set to the reported time. These are development builds on a 32-core machine with a load average of about 50,
so the times measure the host.

| version | seconds a request | hours gained by the first five requests |
| --- | --- | --- |
| stop after 1.3 s | 1.4 to 1.7 | 8.5, 0.13, 0.07, 0.03, 0.02 |
| finish the round, and find the newest unread event by bisection | 1.6 to 1.9 | 18.7, 9.9, 11.6, 9.9, 9.9 |

The first version stopped inside a segment, and reported a round's start. So the next request read the last segment again, and ran out of time inside the same next one. A unit test with small chunks had passed.
A request now reads 360,000 to 670,000 observations. In a port that records 8,000 a second, that is about a minute of history, or one segment if that is more (computed). There a lookup needs `until` to be useful.

A link from an event carries that event's time. If the search of the newest logs finds nothing and ends before it, the page searches up to that time instead.

## Lists of values

`hmesh entity --values` must check 10,000 indicators against three weeks in a minute.

| option | result |
| --- | --- |
| one `/v1/entity` for each value | not built. Each absent value starts a scan of 1.3 s in every site |
| only a scan with a hash table | it finds every field, but a site of 200 nodes records a billion events in three weeks (computed) |
| only the index | it covers any history, but misses hosts, networks and counted values such as `destination.ip` |
| **the index, and then a scan for the remaining time** | the reply says from which time each site's scan is complete |

The answer has each value's newest event and no count. So the two sources and the sites merge by maximum, copies and marks need no pairing, and a busy value costs one posting.
One probe reads all rules that group by one field.

Two ports of one node, and a vessel with 2,000 events, had failed logins of 20.5 days with skewed hosts. 5% of the values occurred, and each run's values and newest times equalled the generator's.
These are development builds, three runs each, on 32 cores with a load average of about 145, so the times mostly measure the host.

| events in the fleet | 1,000 values | 10,000 values |
| --- | --- | --- |
| 102,000 | 0.6 to 1.0 s | 2.2 to 3.7 s |
| 1,002,000 | 3.8 to 6.3 s | 12.8 to 14.4 s |

At the larger size, a holder of 500,000 events took 1.9 s of CPU for a check, on average over both lists.

The first version asked again only within 10 s. After a restart the holders were busy for minutes, and paused for up to 3.5 s at a load average of 150 to 190. Most checks then named a live site as unanswered,
probably because the console had replaced its link. A site now gets six attempts with shorter scans, and a holder drops the job of a closed link. After another restart, at 160 to 245, three checks took 39 to 45 s, were exact,
and reported a partial scan. In a fourth, one port was paused, and the other did not answer within 55 s either. That was not traced. An idle host and a site of over a million events have not been measured.
