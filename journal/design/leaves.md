# Leaves and holders

## Problem

Every node stored and indexed its whole site. A collector's CPU, disk writes and share of a heal's backlog therefore grew with the
number of its peers: computed for 250 nodes, 23 GB on each, of which 0.3 GB were its own events.

5feda1ff has both modes, behind the setting `has_leaves`. The last commit with the broadcast is the parent of "Delete the broadcast of evidence to every node".

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| the shape of the tree | two levels: root, holders, leaves. A leaf's one subscription carries its logs up and control records down | The former tree of fan-out 8 for control, beside a direct link for evidence: two active links for each leaf, and two repair protocols. A holder of a site of 1,000 has 200 children either way |
| who stands in | the first three members in role order that are no archive or server | Counting the live holders and filling up to three: that needs another rule for demoted archives. Archives rank first while they work, so the role order already says it |
| where a stand-in starts | at the positions that three archives have not confirmed | A floor in event time: a late event that was acknowledged a second before the holders failed lies below any such floor. Two confirmations: if the origin is one of the two archives, that is one copy too few |
| how a leaf learns those positions | from its second holder, in the answer that also shows whether its parent delivers | Asking the archives: five more connections for each leaf |
| verdicts at leaves | none, unless the leaf has outputs | Gossiping the ids of decided episodes: a storm would cost every leaf work. An id is a hash of the episode, so a stand-in that decides an old episode again only writes a duplicate. The one other use, a flooded leaf's question whether its flood has an alert, goes to its parent |
| a wiped leaf | ready when the live channel has caught up. Its own logs return as a backlog | Not restoring them: a side without holders would lack them for ever, and the leaf could not tell that it has lost a flood's withheld events |
| the peers' evidence on a former holder | deleted as a whole when three archives have all of it, followed by a rebuild of the index. Less than a quarter of the node's own evidence just expires | Raising the floor, as before: the index has one floor for all origins, so the leaf would lose its own postings |

Deleted with the broadcast: the floor at the longest timespan and its handoff to the archives, batches and deferred heads toward nodes outside the core,
their smaller window and their backoff during a heal, and the deciders outside the core.

## What went wrong

- A stand-in of a shore site is also a server, and the site's mirrors then return the whole history to it, because that subscription is mutual and has no filter. That is what
  it would copy 15 s later anyway, so it stays.
- The origin's backpressure took a completed handshake for a sign of life. That had been harmless while the polled peers were no tree neighbours, whose links are dialled again after 0.9 s
  of silence. With leaves, an origin whose holders were all stuck paused for 5.4 s of 10.
- A stand-in that became a leaf again stopped receiving evidence while ring owners still took its feed, for up to 8 s. It now stays a stand-in until they have left.
- A small node that other sites can dial became a leaf when its budget limited it. It then deleted its peers' evidence, had room, became a server and copied the history again, every three minutes
  in a test. The first three open nodes now stay holders whatever their budgets.
- A member whose budget had raised its floor had dropped its own old postings. On a side without holders it answered that it had no copies, which raised a false alert, and it served a score that was too low.
  It now answers that it cannot tell.
