# Verdicts behind a small server

Consoles and mirrors reach a site only through its servers or its gateway. If those have small disks, they delete verdicts that a returning console needs
([T662](../bugs/storage/T662-small-servers-delete-verdicts.md)).

| design | result |
| --- | --- |
| keep all verdicts on servers | fills a small disk; not tried |
| 0.2: forget a batch of deletions, and subscribe to the archives again | 10 to 20 verdicts a second at 16 MiB ([T843](../bugs/storage/T843-small-server-delivers-slowly.md)), none above 90% of the budget, and none of mirrored sites ([T760](../bugs/storage/T760-small-mirror-refills-no-vessel-alerts.md)). Each batch was stored, and relayed to the tree's neighbours |
| 0.3: forward pages from the archives | chosen |

For each subscriber outside the tree, the server sends an archive the positions that the subscriber has or will get from it. The archive answers with up to 128 KiB of
other verdicts, which the server queues without storing or checking them; the subscriber checks every signature anyway. The next request follows when the page has been
sent, so a satellite link paces it. An empty page ends that archive's turn.

The server need not know what it has deleted, so this also finds verdicts that a neighbour deleted before they arrived, or that it deleted before a restart.

Two things had to follow. A small mirror sends the verdicts that it mirrors to two archives, which store them without an index. And a server asks consoles for receipts
of the verdicts that it has deleted or only forwarded, or the archives could never expire them.

A console's `CaughtUp` does not wait for the relay, as it did not for the batches.
