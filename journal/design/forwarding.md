# A leaf's clients

## Problem

A leaf has its own evidence and no verdicts. Its API must still give the site's scores and alerts, also while a holder fails and on a side that has none.

## Alerts

| option | result |
| --- | --- |
| send every verdict to every leaf | not built: a leaf's disk, CPU and SQLite store would grow with its site. A node with outputs does this |
| redirect the client to a holder | not built: a client may reach only its own node, and tokens and TLS certificates differ between nodes |
| one lookup for each route | not built: over 20 routes, and each new one would need a message |
| forward the HTTP request over the mesh link | **chosen**: one middleware, and one lookup that the holder passes to its own router |

- The leaf authorizes the request, so a holder trusts each member for its users. A mute would silence a holder's outputs, so such a holder refuses changes. The leaf serves a
  reply only as JSON or as bytes, or a holder could place a page in the leaf's origin.
- A long poll is sent in slices of 10 s. No message cancels one, and an abandoned poll of an hour would otherwise hold its slot.
- Replies are compressed, because a page of 1,000 alerts can exceed the 8 MiB of a message.
- A client with `after=17` would wait its whole poll at a new store that has 15 alerts, without learning of the new `store_id`. Any store now answers such a request within a second.

The first version pinned the leaf's parent in the tree, which needs no state. A long poll in the first system test then ended early, seconds after the site's start, when the parent
changes as holders become complete. A leaf now keeps its holder until another is in a better state.

## Scores

A forwarded lookup names the leaf's last entries, and waits until the holder has them. That does not cover another leaf whose parent has just died: its entries are nowhere for
about 1.5 s, and no node knows it yet.

| option | cost of a score |
| --- | --- |
| answer at once | none, and a silently low score after each failure |
| have every member confirm its log ends | a packet to each member, and up to a second, since those polls are limited to one a second |
| ping the holders, and poll all members only for 5 s after one has failed | **chosen**: one round trip to each holder |

A score whose wait times out, or that comes from a minority or from a side without an archive, has `"complete":false`.

## Repeat summaries

The leaf fetches facts and matches locally, because only it knows the domains of its recent hosts. The holder returns the facts of a flood's window only if every key has one. The request
blocks a worker thread: the parsed event borrows the parser, so a job cannot be suspended in the middle of a line.

A summary with a [mark](marks.md) is paired later in any case, so it waits 100 ms. One without a mark would count its copies again for good, so it waits for a failover.
