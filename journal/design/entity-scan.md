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
