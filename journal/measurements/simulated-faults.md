# Faults that the extended random scenario found

Observations as log entries, roles by capability, revocations that keep history and archives were each tested alone. The random
scenario was extended to combine them (docs/simulator.md), and found these faults. Each needed two or more features or faults at once.

| fault | symptom | change |
| --- | --- | --- |
| One corrupt byte hit a certificate in the WAL, and the log's entries survived | the node reported the entries as held, derived no facts, and served too low a score for good | a log without a readable certificate leaves the held positions, so peers send it again |
| A vessel's gateway was revoked and kept running | the shore refused it before it could learn that, and the standby fetched no control records: no alert left the vessel | a standby fetches every record except packs, and tests its route each second while the vessel has no uplink |
| A revoked node's chunk was refused twice within 1.5 s, before the record that retains it arrived | the second request fell under the resend limit and was dropped: an alert never reached the console | the request waits for the end of that interval |
| The only holder of a revoked node's entries was stopped, or its clock was ahead | it took itself for a node that started after the revocation, and retained nothing | it retains what its disk held at its start, and everything if it has been in step with an unrevoked peer |
| A vessel's only node with a route had recovered from a full disk | it ranked no higher than a node with no route | two levels of demotion |
| A ring owner with a full disk, alone in its site, decided first while the console was cut off | the other owners cancelled, and no node served the alert for 178 s | such an owner waits longest |
| A node was paused for 52 s, and its side became a minority meanwhile | 2 s after it resumed, it counted an unreachable node | after a stall of 10 s, a member counts as alive only once it has answered a new ping |
| A small archive had deleted old evidence to stay within its budget | queries that were forwarded to it failed | they go to one of the largest archives |

Three failures were the simulator's:

- Score queries derived their key without the node's site, so every site-local score was 0.
- The check of P3 counted a revoked node as enrolled, and so denied a majority to two of the three remaining nodes.
- A packet that was lost several times under 45% loss kept its backoff, over 50 s, after the loss had ended. QUIC retransmits when a later
  packet is acknowledged, so the model now ends such backoffs 5.4 s after the impairment.

Shrinking a scenario in one pass removed little: any removal changes the timing of the rest, so a needless action often looks necessary
once. Repeating the passes until none succeeds took one seed from about 600 actions to 10.

## Seeds 0 to 1,999 of release 0.3.2

With all features, 14 seeds failed, in 77,446 episodes and 110 virtual hours.

| promise | seeds | cause |
| --- | --- | --- |
| P1 | 130, 378, 1878 with `saturation`; 686, 1111 with `copied-bursts` and `slow-roles`; 797 | a copy was a second source by node |
| P6 | 509, 1031, 1906 | [N170](../bugs/detection/N170-revocation-on-a-vessel-with-a-preview.md), [N171](../bugs/detection/N171-lost-entries-of-a-preview.md), [N174](../bugs/detection/N174-ended-previews-displace-the-present-one.md) |
| `retroactive` | 339 | [N101](../bugs/detection/N101-unknown-pack-clears-retroactive.md) |
| findings | 886, 1463 | the check was [too strict](../bugs/detection/N173-declared-copies-hide-a-finding.md). Seed 1463 has the same message and features, and was not traced |
| P2 | 139, 1739 | a shore link of 256 kbit/s ([N151](../bugs/detection/N151-verdicts-wait-on-a-thin-link.md)). In seed 1739 the console could not connect to that site for over a minute: its dials timed out after about 3 s, apparently in the link's queue, which the model does not bound |

| class | samples | median, ms | p99, ms | maximum, ms |
| --- | --- | --- | --- | --- |
| site | 15,031 | 705 | 6,550 | 32,480 |
| shore | 1,949 | 187 | 4,436 | 37,542 |
| satellite | 3,406 | 1,078 | 8,696 | 65,663 |
| near a fault | 13,842 | 739 | 7,416 | 65,663 |
| withheld | 111 | 840 | 11,825 | 12,577 |

So three classes exceed P2's 5 s. The samples include the alerts by node to which P2 grants 30 s more.

All three missed alerts were on metered vessels, where no backlog follows to repair what a preview omits. Running seeds 339 and 886 again after their fixes showed two missed findings,
[N172](../bugs/detection/N172-late-event-of-an-old-finding.md) and N173. Any change moves a seed's timing, so each fix has a scripted test, which was run with and without it.

## Seeds 10,000 to 10,199 after those fixes

The build was f1119602 with the fixes of N101 and N170 to N174, and without later fixes of requests for copies. A saturated host allowed only 200 of the planned 2,000 seeds. None failed, in 7,267 episodes.
At the earlier rate, 200 seeds pass one time in four, so this shows no improvement. Three classes still exceed P2's 5 s.

| class | samples | median, ms | p99, ms | maximum, ms |
| --- | --- | --- | --- | --- |
| site | 1,448 | 95 | 4,255 | 18,731 |
| shore | 169 | 389 | 10,362 | 24,120 |
| satellite | 309 | 1,043 | 5,289 | 7,096 |
| near a fault | 1,301 | 711 | 5,882 | 24,120 |
| withheld | 14 | 1,044 | 2,655 | 2,655 |

## Undoing old fixes

Each run had only the named feature. One failed seed of each kind was run again with the fix, and passed.

| undone | feature | failed seeds |
| --- | --- | --- |
| T38: an index excludes revoked facts | `revocation` | 1 of 12 |
| T74: a mirror refills a vessel | `site-disks` | 8 of 26 |
| K7: a new pack derives facts from the stored logs | `publication` or `pack-sequences` | 0 of 26. The simulated rules may share all their postings, and so need no derivation |
| T48: expired evidence is a gap | `short-retention` | 0 of 8 |
