# The slowest alert when an end of the uplink fails

The goal was a p99 of 2.5 s and a maximum of 4 s. `hmesh-sim`'s `failover` test kills the targets while ten attacks a second end
on the vessel. The figures of the first table are simulated: p99 and maximum in ms, of about 2,000 alerts in 30 seeds.

| change | gateway | mirror | shore site | all mirrors |
| --- | --- | --- | --- | --- |
| before | 2,532; 2,964 | 3,545; 4,418 | 4,853; 6,364 | 5,602; 6,300 |
| 1 to 4, and the urgent datagrams of [urgency](urgency.md) | 2,399; 3,066 | 2,484; 3,036 | 2,508; 4,016 | 4,665; 5,794 |
| 5 and 6 | 2,183; 2,775 | 2,594; 3,216 | 2,666; 4,058 | 3,517; 5,030 |

1. A mirror that has just acknowledged data sends heartbeats unasked, so its timeout needs no round trip: 1.4 s, not 2.15 s.
2. A link counts as alive if it was heard after the failed one fell silent, not after that was noticed. The gateway had left a
   good mirror 10 ms before its answer, for a fresh handshake.
3. Any node of a shore site tells its vessels of a silent server. Only the other mirrors did, and they may fail together.
4. The urgent entries of the last 3 s follow the `Subscribe` at once, up to 12 kB.
5. That continues until the answer, since a new gateway's tree delivers entries late. A peer that is likely to be empty gets
   whole chunks and certificates.
6. The link to an ordinary node could be the uplink itself, and then monitored nothing.

What remains for a mirror is 0.35 s of entries in flight, 0.9 s for the shore to notice, 0.35 s to tell the vessel, 0.35 s to
send again, and a request for the heads of earlier entries. When all mirrors fail, the console and the owners must also find new ones.

On real QUIC, a lost answer waited for a probe timeout of about 2.7 s, by calculation; one system test failed with that
timing. A mirror's control packets are now followed by a PING. That gain was not measured.

`hmesh bench promises` behind firewalls then showed an alert of 8.1 s. A mirror died while a demoted gateway was still uploading.
That ended its handover, although it had warm links, and its restarted successor needed 6 s to connect. The handover now outlasts the mirror.

## Real processes

`hmesh bench failover` showed two delays that the simulator hides. journal/measurements/earlier-uplink-figures.md has the method and the final runs;
for 0.1, the scenario was added to its own benchmark. Each cell has the p99 and the maximum in s, of one or two runs.

| change, cumulative | gateway | mirror | shore site | all mirrors |
| --- | --- | --- | --- | --- |
| before | 2.4; 2.9 and 2.0; 2.5 | 2.9; 3.3 and 2.6; 3.7 | 2.7; 3.8 and 2.3; 3.0 | 4.3; 5.1 and 4.2; 5.9 |
| 7 | 1.5; 2.7 | 2.4; 4.3 | 2.2; 2.4 | 4.2; 5.4 |
| 8 | 1.3; 3.4 and 1.9; 3.4 | 2.0; 3.1 and 2.0; 3.6 | 1.8; 3.3 and 2.1; 3.1 | 3.9; 4.3 and 4.0; 5.5 |
| 9 | 1.8; 2.5 and 1.8; 2.0 | 1.9; 2.2 and 2.3; 2.9 | 2.3; 3.0 and 2.2; 2.7 | 4.0; 5.2 and 4.2; 5.3 |

7. The early upload starts 2.2 s before the failure was noticed, not 3 s. Its first bytes had repeated what had arrived.
   Rows 7 and 8 used 1.3 s for a gateway, which does not cover one that stalls before it dies.
8. A standby link had measured no rate, and started at 64 kbit/s. It now inherits the rate from the gateway's report, and the
   upload's budget follows that. The upload waits until its link is heard, so that a cut queues no copies, and a planned
   handover has none, which saves up to 30 kB.
9. A request for heads was lost with the uplink, and the proof waited 2.6 s for it. It is now repeated on the new path. In 100
   simulated seeds this changed nothing, so it was nearly dropped.

The loss of all mirrors misses the goal. The gateway notices after 1.8 s, so with the entries in flight and one crossing the limit
is 2.5 s. The new mirror then holds nothing: whole chunks with certificates take over 30 kB before the live traffic, and the
earlier steps of an attack follow its answer. Two attempts gained nothing clear, and were not kept:

| attempt | p99, s | maximum, s |
| --- | --- | --- |
| neither | 3.6, 4.0, 4.7 | 5.2, 4.3, 5.8 |
| inheriting twice the rate if the link had no queue | 4.0, 3.1, 3.4 | 6.3, 4.7, 4.6 |
| a mirror waits for the entries of a proof that it lacks, since the owner retries only after 2 s | 3.8, 4.0 | 4.6, 5.2 |

In the runs of the last attempt, one failure of a single mirror had a p99 of 3.0 s and a maximum of 3.8 s, which was not traced.

## Lost packets after a failover

A failover takes 2.2 to 2.7 s for an alert that asks the shore for copies. Traces of the slow seeds showed what made some take a second more.

| cause | fix |
| --- | --- |
| One lost request for copies or answer held up all that followed it on the control stream. | 10. Each is repeated in a datagram after 120 ms. |
| The verdicts that follow a failover fill half of the smallest window, which switched off the second urgent datagram. | 11. A busy link sends the parity of up to eight fragments instead. |
| An urgent verdict overtook its log's certificate on the live stream, and was refused. | 12. It repeats a certificate that is in flight. |
| The early upload had no certificate for a log that had just begun. | 13. It has one. |
| After a change of gateway, the former mirror sent requests to the dead one for 4 s. They follow the vessel's report, which was relayed only at its next refresh. | 14. The first report of a new uplink is relayed at once. |
| A lost `Subscribe` made the mirror drop the early upload, and cost 1.2 s. A lost `MirrorSilent` cost 0.5 s. | 15. Both are repeated in a datagram. |

Simulated p99 in ms, for groups of nine seeds from seed 0. The limits are 3,000 for the gateway and 3,300 for the mirror.

| changes, cumulative | gateway | mirror |
| --- | --- | --- |
| none | 2,403, 2,984, 2,684, 3,631 | 3,201, 3,394, 2,711, 2,748 |
| 10, 11 and [those for a heal](uplink-after-a-heal.md) | 2,272, 2,422, 2,287, 2,602 | 3,377, 3,048, 3,056, 3,333 |
| 12 and 14 | 2,272 | 3,239 |
| 13 | | 3,239, 3,473, 2,691 |
| 15 | 2,450 | 2,741, 3,006, 2,770 |

One seed with a stall decides its group's p99. So 12 and 13 show better in the number of seeds whose slowest alert took 2.9 s or more when the mirror failed: 18 of the first 27 before them, and 4 after. With 15 it is 10, so that count is noisy too, but no group exceeds the limit.
Change 14 shortened the slowest alert of a metered vessel from 9.6 to 6.3 s, in one seed ([N121](../bugs/detection/N121-metered-vessel-after-a-failure.md)).
