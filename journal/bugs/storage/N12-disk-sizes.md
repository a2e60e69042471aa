# N12: the documented disk sizes are 4 to 18 times too low
- Class: W
- State: fixed
- Found by: a model, while measuring an aged fleet
- Test: none; `docs/operations.md` has the measurement. `crates/hmesh-proto/src/site/retention/budget.rs`: `only_steady_growth_of_a_sufficient_duration_predicts_a_full_archive` covers the warning
- Cost: none

The figures below precede [postings](../../design/postings.md), which has the current ones.

The table assumed about 30 bytes for each matching event, and a timespan of hours. The built-in pack has rules of 7 days, and derives 4.4 facts from an event.

One site of 14 nodes ran `hmesh load run --workload production --duration-s 200 --rate 300 --match-percent 80 steady`. Of 746,063 matching events, 136,184 were
withheld. File sizes were read 75 s later:

| files | on each node | bytes for each |
| --- | --- | --- |
| segments and WAL | 12.4 to 13.1 MB, and 0.1 to 4.5 MB | 22 for a published event, with 1,721 verdicts |
| the site's index | 43.7 to 45.2 MB | 73 |
| the ring's index, with every partition | 36 to 38 MB | 60 |
| original lines | 0.82 MB for each file of 4.2 MB | 42 for a line, and 216 before compression |
| the alert store, without its WAL | 2.5 MB | 2,100 for each of 1,186 alerts |

The events span 200 s, and not weeks. The sizes in the documents extrapolate from these figures.

The default budget is half of the file system, rounded down by up to 11%, and an archive is full at 90% of it. So it needs a file system of 2.5 times its data.
The default stays: no constant fits both a vessel and a mirror, and `archive_filling` warns of a disk that is too small.

That warning was checked on one node with a budget of 100 MiB, 100 matching events a second, and a clock that ran 40 times as fast. The node refused events from minute 124.
`hmesh_storage_filling_seconds` appeared by minute 41, and predicted minute 100 then, 117 at minute 61, and 126 at minute 81.
