# Second verdicts, and the standbys' proofs

## Problem

Without a fault, the dense fleet wrote 1.8 verdicts and sent 32 requests for proofs for each episode. The limit seemed to be one verdict, and one request to each site of the witness.

My guess was that ranks 300 ms apart were too close under load. A log of each verdict's tier and rank showed other causes. The figures below are from 10 ports of 3 nodes and 10 vessels of 2
on one shared host: 45 s, 3,020 episodes, one run each. The host was saturated, so only the counts mean anything.

| first verdict, then another | 0.3.4 | median gap | now |
| --- | --- | --- | --- |
| the ring, then a site whose own events reach the threshold | about 1,830 | 19 s | about 1,800 |
| the ring's first owner, then a standby | 848 | 307 ms at the second rank, 616 ms at the third | 45 |
| verdicts for each episode | 1.92 | | 1.65 |
| requests for proofs, with the console's | 61,610 | | 36,097 |

The standbys' gaps were exactly their waits, so they had not been overtaken: they had ignored the verdict. An owner does that if its feed server has signed the verdict, because
[that server might never log it](misbehaving-peers.md). A site has three servers, which are also its owners, so this hit a third of the standbys. A new owner likewise decided a third of the stored episodes again.

## Believing a feed server's own verdict

| option | result |
| --- | --- |
| a link to a second holder of each site | not built. It doubles the shore links of an owner |
| the standby logs a copy of the verdict | not built. It saves the proofs, but the copy crosses as many links as a second verdict |
| the site's other servers send the verdict | not built. Each has a link to one node of the standby's site, which is the standby in a third of the cases |
| **a neighbour of the decider signs that its log has the verdict** | built. The server sends the verdict again with that *attestation*, so the owner keeps no state for it |

An attestation says what a second holder's feed says, so one compromised node gains nothing. It costs a round trip in the site, one signature, and about 0.7 further copies of the verdict.
A site with one holder has no attestations, and still causes second verdicts. In the harness, 60 episodes have 60 verdicts instead of 83, and a restart of a site adds none.

Reading that test of the server showed [V143](../bugs/detection/V143-unlogged-local-sample.md).

## The standbys' proofs

Every owner with a witness fetched its proofs at once, and waited by rank afterwards. If the witness is all ashore, the wait now comes first. The sum of the two is the same, so a failover takes as long.

That order had a reason: owners that await the same link get their proofs at the same moment, and only a later wait keeps them apart. So a witness with a vessel's facts keeps it, and so does a second attempt.
If proofs from the shore take over 300 ms, half of the wait by rank follows them. Only then is a failover slower, by 150 ms at the second rank.

With the attestations, the proofs between owners and holders fell from 62 to 26 bytes an observation. The two changes were not measured apart on real processes.
In 60 simulated seeds, with and without these two and the [dictionaries](cost-of-proofs.md), the alerts near a fault had a median of 754 and 749 ms, and a p99 of 5.9 and 6.6 s.

On the dense fleet, beside other changes, verdicts fell to 1.7 for each episode and requests for proofs to 13.

## What stands in the way of 1.3

Nearly all remaining second verdicts are a site's, seconds after the ring's. I left them, for two reasons:

- While the console is unreachable, an alert whose evidence is of one site must be readable in that site. A notice in place of its verdict would cross the same links.
- The site cannot confirm the ring's sample, which has the facts of other sites. It would have to believe two owners, and each of its holders would have to ask them.

Both sides of a cut also decide, as they must.
