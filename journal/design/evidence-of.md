# Following an intruder: `evidence-of`

## Problem

In a trial, an intruder raised an alert, logged in from a second address, and moved over three hosts. None of those eight actions raised an alert. Each correlation has one entity, and a nested one
must contain its parent's `group-by`, so nothing could get from an address to the account that it had attacked.

## Decision

An alert's events are logged again, as observations of kind 130 whose only detection stands for the alert's rule. They keep their time, fingerprint, host and fields. So replication, the indexes, the summaries and the proofs
treat them as any evidence, and the copies of several deciders are one event. The test by host accepts one such event as a pair, so no decider waits or asks for copies.

| option | result |
| --- | --- |
| index verdicts as facts | not built. The ring would need a second kind of feed and of proof, and a leaf holds no verdicts |
| each origin logs its own events again | not built. An origin may be a leaf, cut off or gone |
| only holders derive, from logged verdicts | not enough: a verdict of over 12 KiB has only two nodes' entries |
| only the decider derives | not enough: its disk can be lost between its verdict and its evidence, and a later pack would follow no earlier alert |
| **the decider derives from its whole proof, and the core and archives log what their index lacks** | no state beyond the logs. A start, a pack or a revocation repeats the comparison |
| each entry carries the first verdict | not built. That is up to 20 KiB for each event, and grows with each hop. It would also stop little: a compromised node can add invented failures to any bot's real event, and get a true verdict for any account ([N135](../bugs/trust/N135-attested-evidence.md)) |

The first holder fetches what a sample omits ([N136](../bugs/detection/N136-evidence-that-is-not-followed.md)). A reader verifies an alert only beside the followed verdicts ([N135](../bugs/trust/N135-attested-evidence.md)).

A site also derives its own events of a notice. A site-local entity needs that, and so does a vessel that is cut off later. The entry names the node and the site that acknowledged the event, which gives `hmesh.site` and the original line.

`hmesh.account` is computed from the recorded `user.name` when facts are derived. It adds no bytes, and applies to stored evidence.

## The built-in rules

Conditions are monotone, so no rule can say "an address that this account has not used". The owner who logs in from home looks like the intruder. These are seeds 1 to 3 of `hmesh bench detection`, with 105 intruders each:

| version | false entities a day | logins from a second address, of 15 | movements, of 15 |
| --- | --- | --- | --- |
| any login within a day of any alert; 2 hosts in an hour (seeds 1 and 2) | 14.9, 18.9 | 4 of 10 | 8 of 10 |
| one hour after a spray, and a rule of level `low` for later logins | 10.4, 14.1, 14.3 | 7 | 12 |
| a second address is required; three hours after a spray; 3 hosts in an hour | 9.1, 11.4, 10.0 | 7 | 13 |
| one hour after a spray, and one day after the other alerts | 8.4, 10.6, 9.9 | 5 | 13 |

The third and fourth rows differ only in timespans. Seeds 901 to 905 then gave 486 of 525 intruders at 8.9 to 10.9 false entities a day. After that, 3 hosts in an hour stopped counting after a spray.
The unused seeds 911 to 915 gave 477 of 525 (90.9%; 445 of 475 without the two new classes) at 8.3 to 10.3, so the goal of 95% at 10 is missed. The rules and the two classes have one author.

A wrong guess was that most false entities were owners at home. In the second version, most were staff behind a NAT gateway with a false spray alert, who mistyped and then logged in from the same address.

An alert lists the events that first met its condition, so a spray's later accounts are not followed. Following them was not built: false entities grow with the number of followed accounts, and a site outside the witness does not know the alert.

## Cost

Not measured. Each listed event of a followed rule is logged once more, about 80 bytes longer. The events of a followed rule record the fields of its followers. A core node reads the header of each of its site's verdicts once after a start.
