# Each dialler verifies a site's servers

A site chose its servers among the nodes that any outsider had dialled, and announced one list to all. Each node chose a vessel's mirrors
from the sites that it reached, and only the lower-ranked mirror of a pair dialled. Both assume that all processes reach the same nodes.
An independent test broke that with firewalls alone ([V106](../bugs/network/V106-console-opens-unreachable-servers.md)), and with cuts
([V99](../bugs/network/V99-site-live-without-servers.md), [V104](../bugs/network/V104-split-mirrors-hide-vessel.md)).

Only the last option was built, so the others have no numbers.

| option | why not |
| --- | --- |
| Seeds rank first as servers | Members have different lists of seeds, so their views would differ. A flag in `MemberStatus` would change the encoding of probes. It does nothing for a cut. |
| A console's dial opens no node | A vessel's or a plant's dial can mislead in the same way, and a site whose seeds are down needs those dials. |
| A site is live only through a server | Mirrors then serve, but a fleet of one or two ports has none that the asker can use. |
| An unreachable server resigns | One outsider would move roles for all. Two that reach different nodes would move them back and forth. |
| **The dialler substitutes** | Chosen. It moves no role, and changes nothing while all dials succeed. |

## Substitutes

- A server is unreachable if its dial began while the site was live, timed out, and the site was heard afterwards. Without the first condition,
  the first node that answers after a heal would replace the servers.
- The candidates are the first eight members in role order, which are mostly archives, and the seeds. The dialler waits 400 ms and takes them
  in hash order, so that diallers choose the same ones, and few leaves become holders.
- `RequestSubstitute` makes the node a possible server in its own view for 9 s. The existing rules then make it a holder, and copy the history after 15 s.
- A vessel uses no substitutes. Its gateway already uploads to any shore node that answers, which passes the logs to a mirror.

## Mirrors

A mirror also dials a lower-ranked one that has not subscribed within 3 s. The recipient may be no mirror in its own view, and then links to one mirror itself. If it chose
the one that pushes, the push would end, the recipient would become idle, and both would start again. So it chooses among those that do not subscribe to it, which
also connects mirrors that do not reach each other.

## Costs

- Where the servers are never reachable, a port has up to three more holders, and a vessel more mirrors: those of each view.
- Each dialler repeats its failed dials every 15 s, and those of up to 16 candidates while it has fewer than three usable nodes.
- After its start, a dialler needs one dial timeout of 3 s to find out that a server is unreachable.
