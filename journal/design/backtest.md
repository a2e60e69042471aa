# Where a backtest runs

The raw logs are at sea, so a user can tune only on recorded observations.

| option | result |
| --- | --- |
| send the pack to each site's holder, and merge alerts | not built: it misses episodes across sites, and nodes would compile and evaluate unsigned rules |
| send the pack, and return its facts | not built: the same compilation, and five facts for each observation |
| return observations, and evaluate in the command | chosen: a holder only copies entries, and the evaluator is that of `rules test` |

A holder reads 8 chunks a slice, in turn with other lookups. A page ends at 512 KiB or after a second. The cursor is a log position,
so no state outlives a request and another holder can continue.

Both versions gave the 1,153 alerts that a fleet of 5 sites had raised, from 287,000 observations and 1.46 million contributions
(one run each, on a contended machine with emulated links):

| facts are held | time | CPU | memory |
| --- | --- | --- | --- |
| in memory | 9.4 s | 5.4 s | 447 MB |
| in 128 temporary files by key, of 64 to 96 MiB in all (chosen) | 8.2 s | 4.0 s | 91 MB |

Sites are read one after another, to keep the load on the mesh low. Not measured: a large fleet. By extrapolation the default disk limit
holds 25 million observations or more, which is only a few hours of 1,000 nodes at 3 matching events a second. Such a fleet must raise it, or select rules.
