# Episode identity

## Problem

Both sides of a network partition, a site and the ring, and a decider and its standby may each detect one attack,
from different subsets of the evidence. The console must list it once, without their agreeing on anything.

## Options

These were compared by argument, not by measurement.

| name an episode by | fault |
| --- | --- |
| the time of the first crossing | late evidence moves it, and two subsets have two |
| a hash of its evidence | differs between any two deciders |
| suppression for a timespan after an alert | depends on which alert came first, so it does not merge |
| **rule, entity and a fixed window** | an attack across a window boundary can alert twice |

## Choice

The id is 128 bits of BLAKE3 over the rule id, the window number, the timespan and the canonical entity. Evidence
slides across windows; the window only names the episode.

- The **rule id** hashes the name, type, `group-by` and counted field. A new threshold or weight keeps the evidence
  and the ids, so a changed rule does not repeat its alerts. The last day and timespan are evaluated again under it.
- An **entity** that exceeds its share of 2 KiB is cut, and ends in a hash of the whole. Each element of an array
  is an entity.
- A **fingerprint** depends on the matched rules and the counted value only if the event has an `event.id`, and then
  only on those of the one correlation. If it covered the whole pack, a retry after a rule change would count twice.
- A **nested rule** matches once for each group and millisecond. The two-source test covers the events within the
  outer timespan.
- A **witness** has the earliest time at which the episode exists. All known copies take part in the two-source test,
  and then one of each is kept, from as few nodes as a greedy choice finds. So a replay adds no source to an alert.
