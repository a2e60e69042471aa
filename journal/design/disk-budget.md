# A budget that bounds the directory

## Problem

In release 0.1 the budget stopped only a node's own events. A node with 32 MiB stored its peers' up to 215 MiB. With one shore site
unreachable nothing settled, so every node that reached its budget answered 503 for good, while `/readyz` said 200. The alert store was outside the budget.

## Design

| share of the budget | an ordinary node | an [archive](archives.md) |
| --- | --- | --- |
| 50% | deletes the sites that it no longer mirrors | the same |
| 80% | raises its floor by an eighth of its history | |
| 90% | | refuses events; the site does when most archives do |
| 100% | refuses its events and its peers' evidence | the same |

The default is half the file system, rounded to four significant bits. Budgets choose the archives, so like disks must give equal budgets.
The ring's index does not count toward refusals: it shrinks only when a backlog has been evaluated, so it must not stop one.

## What failed: temporary copies

The fifth of the budget above 80% was meant as headroom. It was not enough, because an index merge writes its output before it deletes its
inputs, and the WAL holds up to two flushes twice. A 16 MiB node in a 250-node port passed 100% for 2 s and refused 19 requests; in the system
test it reached 19 MiB. With 1 GiB, the largest merge (13 million facts, 200 MB) would have done the same.

Merges and flushes are now limited to a sixteenth of the budget. A small node has more runs instead: 31 files for a 378 MB index.

The system test had passed partly by accident. Its sender used one archive, which refused first, and the others became full only through a merge.

## Result

Seven real processes took 31,500 contributions a second for 25 minutes, with the other shore site down: 16 hours of a 250-node port.
One had 1 GiB, and acknowledged 6.7 million events, which are 23 days of its own load. Its directory, measured five times a second,
peaked at 832 MiB. It refused no event for lack of space. One run.
