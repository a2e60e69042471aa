# A file input for which reading twice is harmless

## Problem

Over 45 bugs concerned the file input, and 13 were open or partly fixed. Several were regressions of another's fix.

They had one cause. A line without a zone is another event when it is read in another zone, so the input had to read every byte exactly once.
For that it had to notice each step of each rotation, and decide which file was a copy of which. It did so with seven timers, searches by
modification time and six lists of checkpoints. A wrong guess lost lines in one direction and doubled them in the other, so no limit could be moved without harm.

## Design

Make the second reading give the same events, and then open everything.

- A registry stores, for each content, the zone, host and format of each range (a span). A span is synced before its lines are ingested.
- Each poll lists the files that match `path` or have a rotation's name. One is skipped only if its inode, length and modification time are finished.
- A file is recognised by hashes of its first lines, and starts at the greatest checkpoint whose signature it has. Checkpoints only save work.
- A line counts only with its newline.

## Options

Those marked * were rejected by reasoning, and not built.

| question | option | result |
| --- | --- | --- |
| when a span is written | once for each change of settings, open-ended * | no sync in the steady state. But after a kill the end of the old span is unknown, so lines are doubled or get the wrong zone |
| | before each block, with one sync for all files of a poll | chosen. 41 syncs in 10 s for a log of 20 lines a second, where 0.2.3 made 1 |
| the id | the first line * | every Zeek log has the same one, so each rotation would get the zone of the first |
| | through the first line that the parser dates * | the id would change with the format and the release |
| | through the first line with `H:MM:SS` or ten digits | the prototype's choice. rsyslog often starts `auth.log` and `syslog` with one message; the shorter file would then get the other's old zone until its next rotation |
| | records that fork where their checkpoints disagree * | exact, but a growing copy forks at each step, and two readers race for the tip |
| | three prefixes: the first line, that dated line, and 1 KiB more | chosen. Two logs share spans for at most 1 KiB after their last common prefix of these |
| two present inputs with equal bytes | one record, unless both declare a host and these differ | built first. The second input's first lines then got the other's zone and format, if the logs started with one line |
| | one record only if they declare the same zone, host and formats | chosen. A former input's records are always taken over |
| old archives | read all at the first start * | the prototype's choice. A line of last January without a year would count as today's, and an upgrade would read again what 0.2.3 had read and forgotten |
| | skip an unknown rotation that is older than the input's first start | chosen. That time never advances, which was the cause of T293 |
| archives | in the polling thread * | finding the checkpoint of a 1 GB archive would stop all live logs |
| | a second thread, one archive at a time in the node | chosen |
| storage | one JSON file, rewritten at each sync * | 1.4 MB four times a second for 2,000 logs |
| | appended entries, and a snapshot when they have doubled | chosen |
| the offsets of 0.2 | convert them at the first start * | they have no content id, and their file may be unmounted |
| | keep the files, and try their checkpoints in the files of their directory | chosen. It also covers a downgrade and a second upgrade |

Two things of the old input remain, because its documentation promised them. A renamed or deleted file stays open for 5 minutes, for a writer that has not reopened it.
And a file whose content disappears is sought under any name in its directory.

## Checks

| check | result |
| --- | --- |
| `HMESH_FILE_SEEDS=3000`, `no_history_loses_doubles_or_cuts_a_line` | 1,048,463 lines, none lost, cut or read in two zones. 145,934 readings were repeats, since the histories kill the node during ingestion |
| the same, with the spans' settings ignored | the first history doubles a line |
| six real nodes, upgraded from 0.2.3 with a change of zone, then 100 s of logrotate, rsync, kills, pauses and changes of the system's zone | 158,076 lines in two runs, none lost or doubled |

An earlier run of the last check missed 2,777 of 14,320 lines under `nocreate` with `compress`. Its directory was not kept, but a test reproduced a cause that fits. While one archive was
being ingested, logrotate renamed the others. Each name then opened another file, which counted as a failed attempt and was retried after 30 s, and the check ended first.
The model had no step between a scan and a read. The same seed passed after the fix.

## Cost

Test builds on a busy host; 0.2.3 is a release build.

| idle share of a core | 0.2.3 | 0.3 |
| --- | --- | --- |
| one log, 7 archives | 0.04% | 0.05% |
| one log, 3,650 archives | 0.04% | 0.96% |
| 2,000 logs | 6.6% | 7.1% |

- Up to four more syncs a second while a log grows, and each new archive is decompressed once.
- A wrong guess: the code was to shrink by 1,150 lines. It grew from 2,060 to about 2,570, because the registry, the migration and the search by content are all new. The largest file has 357 lines, where it had 863.
- Logs that always start with the same dated line and the same next 1 KiB share their spans, so a new zone reaches one only beyond the length of the longest.
- Beyond 8,192 records of files that no scan sees, the oldest are forgotten. Such a file is read with the present settings if it returns.
- A second reading is the same only for the same parser. A release that changes a line's identity relies on the checkpoints, which are written after each block.
