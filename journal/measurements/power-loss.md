# Real power loss

200 nodes (2 vessels of 20, 4 ports of 40) and the console ran on five virtual machines with a 1,500-byte MTU, at
commit 7af2b70. Each site was whole on one machine, so a power loss dropped the unsynced writes of all its replicas at
once. In 90 s every machine lost power once, three of them while cut off from most others by a real two-way or one-way
network partition.

A throwaway client on each machine posted about 150 requests a second of 100 events, one of them matching an
`event_count` rule of 10. Most entities got nine events, so only `/v1/score` could show a loss. It recorded
acknowledgements and served alerts on a file system that the power loss did not affect.

| | |
| --- | --- |
| acknowledged contributions | 79,155; no entity's score was below its count |
| episodes | 965 required, 965 listed, each once |
| alerts seen on nodes during the run | 944, all at the console afterwards |

This is one run. The machines never tear a 4 KiB block; torn writes are covered by the simulator only.

The test was repeated at b46f0ce, after nodes outside the core stopped logging whole chunks: four machines with one site of 50
each, four power losses, three of them during cuts. No score was below its count for 69,448 acknowledged contributions, all 378
episodes were listed once, and so were the 377 alerts seen on nodes.
