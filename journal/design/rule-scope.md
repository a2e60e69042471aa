# The scope of a rule change

## Problem

After a threshold is lowered, weeks of old activity meet it. Up to 0.2.3 the limit was on what a node *evaluated*: one timespan before the change. But an empty disk, a rebuilt index or late evidence evaluates
everything, so the alerts depended on who restarted. The repairs added removal times and positions to index checkpoints, corrected publication dates on every node, and let the console revise the `retroactive` flag.
Seven bugs stayed open, starting with [T711](../bugs/rules/T711-empty-disk-evaluates-history.md).

## Design

Anyone may evaluate anything. One pure function, `RuleVersions::classify_episode`, decides from the signed pack and the key's evidence. docs/rules.md has its table. The publisher signs each version's scope and the former definitions.
One function, `find_evaluation_start_ms`, tells the site's engine, the ring's settlements and the thinner how far back a change reaches.

## Options for telling old activity from late evidence

| option | result |
| --- | --- |
| refuse everything before the look-back | tried in 0.2.3: it lost the episodes of an outage, and those of a log that is read late |
| sign the log positions that the fleet had | needs no former definitions. But the publisher's server does not know the positions of every node |
| put the pack into each fact | changes the index and the feeds, for a rare question |
| read the entries' packs on demand, and evaluate the former versions on the same facts | chosen. The ring pays one round trip, only for an event time before the change |
| compute the history on each node from its stored packs | would cover packs of 0.2 too. But packs arrive newest first, so an empty disk would decide differently for a while |

## What the first design missed

- **A former version counts only within its own scope.** Otherwise publishing the same low threshold twice, or removing and restoring the rule, makes all history an episode of "the former version".
- **Only the last former version is too few.** With thresholds 3, 50 and 2 during one outage, the late episode belongs to the first. Any version counts, for the time in which it was in force.
- **The evaluation must cover all that the filter permits,** or an empty disk finds more. Late evidence that arrives under the threshold 50 is permitted again after the rollback. So a rollback, or a second change within the
  retention period, evaluates everything. The ring loads only from the oldest entry that it settled in between.
- **A former version may list a rule whose facts are no longer derived.** It then counts as holding, and all retained episodes alert at the publication. Evaluating it on the remaining facts would miss episodes that both packs have.
- **The ring started at the change, not one timespan before it.** After a restart it therefore missed episodes that began before the look-back and ended within it. That was an untraced lead of release 0.2.3.
- **Evidence overtakes its pack.** In 1 of 1,100 simulated runs, a ring owner had the entries of a pack that was published at sea before that pack, took them for new, and signed a live alert. It then awaited each unknown pack for 15 s, which fails if the pack is void or lost. Now the entry bounds its pack's date ([N101](../bugs/detection/N101-unknown-pack-clears-retroactive.md)).
- **A resend is judged by its earliest copy,** and a site asks for those of the others ([T712](../bugs/rules/T712-resend-after-change-is-not-retroactive.md)).

A version with other alert ids does not count. Its episodes have alerted under those ids, so each would be listed again. Telling the late ones apart needs the absence of a verdict, which is no function of the evidence.
This loses something that 0.2.3 had: after a new timespan, a returning vessel's old evidence raised cross-site alerts, together with every other old episode of that period.

## The flag and the dates

The decider signs `retroactive` in verdict version 3. It writes version 2 whenever a reader would infer "live" from the proof, so a 0.2.3 vessel still lists those. For a reader of a verdict without the flag, an unknown pack counts as later than all others: in doubt an alert is live.

No clock enters the filter, so a date in the future would hide a cut-off site's episodes until then. The server refuses a date that is over 60 s from its clock. Refusing one that is ahead of its peers' clocks was rejected, because
slow peers could then block every publication. The command dates the pack by the peers' median if the server is over five minutes ahead of it.
The scope starts no later than the server's confirmed time, which is not ahead while one site has a right clock ([T300](../bugs/rules/T300-future-dated-pack-suppresses-alerts.md)).

## Cost

Together with [rule identity](rule-identity.md), the change removed 1,255 lines outside tests and added 1,994. The estimate had been 1,000 and 420: it lacked the reader of old packs, the requests for the entries' packs and the commands.
A new rule now reads all stored entries once. Each of its old episodes costs a search and a read of up to 480 entries, on every node that holds them. That was not timed.

With six real nodes in two ports on a loaded host, 10,000 sprays from 17 days earlier met a lowered threshold, half of them across sites. None alerted after the publication, late evidence, a restart or two empty disks.
All 36 live attacks meanwhile were listed within the first poll of 0.5 s.
