# Request windows

## Problem

At the dense fleet's matching rate with faults, each episode cost 93 watches and 8.5 verdicts, and the last alert came 775 s after the heal. Six ports on thin links
collapsed without a fault ([V17](../bugs/detection/V17-proof-requests-collapse.md)). In each case a timer replaced work that was only late, and the replacement made the rest later.

## Proofs

| option | result |
| --- | --- |
| a longer or an adaptive timeout | not built. Any timeout that frees a slot collapses on a link that is slow enough |
| any live data on the link counts as progress | not built. It needs no new message, but a holder that withholds proofs and sends anything else would look busy |
| an overdue candidate keeps its place among the 256 started ones | not built. One silent holder would stop its rule's episodes at all other sites |
| a cache of late answers, by their positions | not built. In a long queue they expire before their candidate's next turn, and the answers of the other sites are lost |
| **a window for each link, reports of progress, and an overdue attempt that the candidate resumes** | built |

The owner shares the window among flows, one for each purpose, rule and site, because only it knows the rule. It counts the expected size of the answers, which it learns from the link.
Dropping a request's handle withdraws it if it is unsent, so no transition of a candidate can leak one.

Two first attempts at the holder failed in existing tests, whose filters drop messages that are then never acknowledged:

- It reported progress whenever any acknowledgement advanced. A trickle of other messages then kept an audit waiting. It now reports while requests wait, and for as long as its unacknowledged answers can take at 64 kbit/s.
- It limited its proofs in flight to 256 KiB, even if the link's window had room. They now get that window, and 128 KiB whatever else fills it.

The next holder is not asked after 3 s. It may lack the facts that this one has sent, and the other owners of the key already use other holders.
