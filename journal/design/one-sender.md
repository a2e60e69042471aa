# One sender for each message

## The problem

Only a console had outputs, so a cut-off vessel told nobody. Two consoles both sent each new alert, because a delivery's annotation takes time
to reach the other. With outputs on nodes, a site needs one sender and a standby, and nodes share no annotations.

## Options

Only the last was built, so the objections are by reasoning.

| option | objection |
| --- | --- |
| the first node in role order sends | it may lack the output, or a route to the receiver, and its successor does not know what it sent |
| a leader with heartbeats | steady traffic through the tree of every site, also while nothing is sent |
| whoever delivered last sends at once, and the others after a delay | the first message, and every one that waited for a receiver, is sent twice |
| logs of deliveries inside a site | a new kind of replication, for a few records a day |
| **a claim before each batch** | adds 0.3 s to a console's first message, and up to 0.7 s to a node's |

A claim is flooded along the links that already exist, and lapses after 3 s. On nodes it names the batch's keys, and any peer that knows one as delivered says so.
That replaces a log: a wiped node asks about exactly what it is about to send. Claims are signed, because a shore node relays those of the consoles, and could otherwise silence them.

The first version sent as soon as a node had started. Two nodes that restarted together then both mailed the site's stored alerts, because neither had a link yet. A node now waits until it has been ready for 3 s.

Every failure of this protocol repeats a message, and none loses one. The exception is a compromised member of a site, which can announce a false delivery.

## A problem's key

Two consoles must give one occurrence of a fleet's problem the same key, and the next occurrence another. Their times of detection differ, so the key has a number instead:
the first whose end is not recorded as delivered. A console with a new disk gets the deliveries back, and continues with the same number.
