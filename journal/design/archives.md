# Old evidence on a few nodes

## Problem

In release 0.1 every node kept its whole site's logs: 47 GB in a 250-node port, of which 0.2 GB were its own. At its budget a node
expired *settled* evidence early. Settled only means evaluated with everything that had arrived. A cut-off vessel held 2 of each episode's
5 events, the shore expired the other 3, and after the heal 50 of 50 episodes were missing, with no warning.

## Options

Only the last was built.

| option | finding |
| --- | --- |
| never expire early | right, but every port node needs 47 GB |
| expire early only while every vessel is in contact | one is always away |
| delete a copy once enough peers confirm theirs | two nodes can confirm each other's and both delete; a split stops all deletion |
| spread the history over all nodes by hash | every death moves data, and a feed must read from 250 nodes |
| the five enrolled nodes with the largest budgets keep it (chosen) | no node asks before it deletes, and churn and splits move nothing |

Archives come first in role order, because a feed server or mirror needs the history anyway. Every other node keeps its own logs,
and its peers' above a floor.

## What the floor broke

Each of these has a test in `tests/archives.rs`.

| consequence | answer |
| --- | --- |
| A parent with a floor does not relay the old entries of a node that returns | the origin subscribes an archive directly |
| A node has its own copy of an old event and not its peer's, so one source looks like two | below its floor it leaves such decisions to the archives |
| With all archives down, a stand-in confirms a checkpoint and the ring settles without the old evidence | a partial feed confirms nothing |
| Behind a firewall, no archive can be dialled | the open nodes keep the history too; if they are small, the console shows `history_unavailable` |
| A lookup below the floor returns too little | it is forwarded to an archive |

A later correction: while a site starts, many nodes hold a role for a moment, and each fetched the whole history. A node now waits 15 s.

## Size of an ordinary port node

Unit costs are from 256 real processes at the reference load for 20 minutes, except the index's, which is from 47 million contributions.
The totals are computed for 833 contributions a second.

| part | unit cost | kept | GB |
| --- | --- | --- | --- |
| peers' logs | 16.3 bytes | up to 27 hours | 1.32 |
| index | 15.5 bytes | the same | 1.26 |
| own logs | 16.3 bytes | 23 days | 0.11 |
| matched lines | 400 bytes before compression | 256 MiB | 0.27 |
| without alerts | | | 2.96 |
| verdicts and the alert store | 7.5 kB an alert | 23 days | 0.17 for each 1,000 alerts a day |

The target was 4 GB. It holds up to 6,000 alerts a day in the site. The benchmark's planted attacks and hot keys raised 9,200 a day, which gives 4.5 GB.
Leaving old verdicts to the archives would save 0.9 GB of that. It was not built, because a node's alert store reads its proofs from them.

The matched lines were a surprise: at their former default of 1 GiB they were a fifth of the total. Halving the default would have left 4.6 days
of lines, so sealed segments are compressed instead.
