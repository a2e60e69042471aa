# What a revocation keeps

## Problem

A stolen key can sign entries with any event time, so only log positions can separate its history from its forgeries. In release 0.1
`hmesh revoke` asked the server for those positions. A console holds no evidence, and knows nothing recent of a vessel that is cut off:

| command sent to the console | lost |
| --- | --- |
| revoke a connected shore node | 90 of 90 half-built attacks |
| revoke a node of a cut-off vessel | a third of the alerts that involve it, which the vessel had served |

## Options

Only the last was built.

| option | finding |
| --- | --- |
| keep what is dated before the revocation | the thief chooses the dates |
| the console asks the node's site first | the command fails or waits while the vessel is away, which is when a box is lost |
| each holder signs what it held when it learned of the revocation (chosen) | works wherever the command is sent; a cut-off site accepts the key until the heal |

The holders' `Retain` records form a union, so the order in which they arrive does not matter. Only a node of the key's site or a shore
node can add one, and only for the logs that the operator named. Several revocations of one key retain their union, but
`--void-history` sets an upper bound, so it can follow a revocation that kept too much.

A node that starts after the revocation might be fed forgeries before it learns of it, and would then retain them. It therefore retains
only what its disk held at the start, unless it is the first of its site to answer or was in step with an unrevoked peer.

The pack and the retirements in force became a function of the held control records. Revoking an operator then undoes its commands,
also on a vessel that applied them while cut off.

## What failed

The first version told "started after the revocation" by the clock alone. A sole holder that was stopped, or whose clock was ahead,
retained nothing. That and two more faults are in [simulated faults](../measurements/simulated-faults.md). `tests/revocation.rs` has both cases of the
table above, with no loss.
