# When an answer is complete

## Problem

Scores and lookups each guessed whether they had all evidence, from roles, majorities and elapsed time. Independent tests found six ways to get an empty answer that claimed to be complete (V25, V26).

## Decision

`lacks_evidence_from` is the one predicate. It needs the holder's stored `Completeness`, which has no default, and an answer from every enrolled member.

- A holder takes `Complete` from a complete neighbour in the tree, which announces it once its backlog is acknowledged.
- Otherwise the mirrors decide. A gateway always requests a refill, if only an empty one, and a mirror answers once it is synchronized. A shore site's first node waits until all its members and all shore sites with seeds answer,
  and then subscribes to its mirrors. A fleet of one shore site has none, so it is complete when its members have answered.
- A disk of an earlier release with logs counts as complete. On a vessel it also needs `uplink-has-met-mirror`.
- After a member's return, or a stall of 3 s, the holder compares every member's report of its logs with its own.
- Each score awaits that comparison too, because a member can answer probes while its entries are late. A report counts for 2 s, or consecutive scores would each wait for the next poll.
  Lookups do not wait: a console sends them all the time, and a saturated site would delay each by 3 s. They are partial while the site is known to lag.

## Options for silent members

These were compared by reasoning; only the last was built.

| option | result |
| --- | --- |
| A responsive majority and a complete archive | A cut-off minority acknowledges events that the majority's complete answers lack. |
| All but two archives | It covers replicated entries, and has the same fault. |
| Every enrolled member | Exact. A dead node and one that is cut off look the same, so both make the answer incomplete. |

## Cost in availability

No score or lookup is refused for this, and ingestion and detection do not read the state. But a site's answers are flagged for as long as one enrolled node is silent and not retired. If each of 250 nodes is down 0.1% of the time,
independently, that is 22% of the time (computed). A new shore site is flagged while a configured shore site has not answered. Each return of a member costs every holder one ping of each member.

## What it cannot know

- A member that has just been cut off counts as responsive until its failure is detected.
- A site whose holders all start from old copies of their disks, or some of them from empty ones, believes their stored state until its mirrors have sent the rest.
- A wiped node whose configuration names no other member takes itself for the whole site until a member or a console reaches it ([V138](../bugs/storage/V138-wiped-seed-claims-completeness.md)).
- A mirror that has lost its own disk, while the others are down, answers as if the site were new.
