# A copy that passes for a second source

## Problem

Overloaded runs raised 3 false alerts in 6,700, all from decoys: one node acknowledges every event, and a second node a copy of
the first. The decider had the copy and the later events but not yet the original, because a backlog arrives newest first
and a new owner's live feed overtakes its load. The same race explained the 49 to 68 permitted but unneeded alerts in
each promise check, where the decider was in another site. The simulator's loads finish in milliseconds, so it never showed.

## Options

| option | finding |
| --- | --- |
| decide nothing during a catch-up | a day's backlog would block live alerts for an hour |
| evaluate again just before the verdict | an echo could cancel a crossing that was seen (P7), and a slow backlog still wins |
| check the witness against what is in transit (chosen) | below |

A witness is held back if the site's own index shows one node with signed copies of all of it, or if a backlog is arriving
and a witness's log has a gap within the witness's period. The decider checks its own site before it latches the
crossing. A holder checks a witness that lies wholly in its site, and answers with an empty proof, which the owner already retries.

Unneeded alerts fell from 60 to 9 of 4,250 in the 55-site model, and from 49 to 20 of 2,400 in the promise check. The rest
include episodes whose evidence a wiped disk made optional. No benchmark run since has had a false alert, but a
review found a case that no gap reveals ([promise check](promise-check.md#second-check)).

The first version counted only the positions that the holder had, so a witness padded with forged positions looked
like one source. An existing P7 test caught it.
