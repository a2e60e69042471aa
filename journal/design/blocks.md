# Blocks

## The problem

An alert changed nothing. A block has to reach every node, survive wipes and heals, end at a fixed time, and never return after an unblock.
It must not add a cost that grows with the fleet's age, and the 6,000 collectors that no firewall polls should pay almost nothing.

## Choices

No alternative was built, so the objections are by reasoning.

| question | chosen | rejected |
| --- | --- | --- |
| transport | control records, which already reach every site and are compared on every link | a stream of their own: a log's id has no free value. Annotations: vessels never get them |
| many values | one record holds a list | a record for each value: each is a log with a certificate, and a peer's request lists every log |
| block against unblock | the later issue time wins, and a server dates a command after all that it holds | an unblock that names the blocks that it has seen: a block made on a cut-off vessel would survive it. Plain clocks: a fast one makes a block permanent |
| age | a record is deleted two days after its end, by the confirmed time; an unblock after the longest duration | keeping them, like packs: 50 blocks a day are 18,000 logs a year in every request for records |
| memory | the values stay on the disk until a client asks | a table on every node |
| the page's button | the console's own key may sign blocks, and nothing else | an operator's key on the console, which could also publish packs and revoke |
| where a block is in force | a site's health report lists the ids that its root has | an acknowledgement from each node |

Every node checks a value's form, the network's size and `never_block` again when it builds its table. So a compromised console can block
addresses, but cannot put `0.0.0.0/0` or a line of nftables into a list. The check for the fleet's own addresses runs only at the server that takes the command,
because nodes know different addresses and would end with different lists.

## What the bouncer's source showed

Debian's `crowdsec-firewall-bouncer` 0.0.25 ignores a new value that its set already has. A longer block would therefore end at the former time, so the stream lists
such a value as both deleted and new. It also cuts a network to its first address. The protocol has no acknowledgement, so each bouncer gets the whole list every 10 minutes, and
after a restart of the node.
