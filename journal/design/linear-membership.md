# Linear membership

## Problem

At its start a node pinged every member, and again at each change of its status. Each pair checked two certificates and derived a key twice. On real processes a node's start cost 62 ms of CPU in a site of 50 and 261 ms in one of 400,
or about 0.6 ms for each member. Most of that was curve arithmetic and datagrams. The steady cost was already small: 0.15 and 0.20% of a core.

## Design

A failure is still believed only first-hand. An *arrival* may be hearsay. A node contacts the first 16 members in role order, and its neighbours in the tree send it a *roster*: one record of about 30 bytes for each running member, and then the changes.
A record counts only until the node has probed that member. After that it only prompts a ping, so failures, restarts and heals work as before, and cost up to one key exchange for each member.

- The first 16 ready members are always checked, so no role at the top rests on hearsay.
- Keys are derived for the first probe. The certificate of a configured member is not fetched at all. That of any other is still checked, or a member could invent a majority.
- The periodic tasks read a set of unsettled members instead of all. Lazy peers compare a hash of their member lists before they send them.

| option | result |
| --- | --- |
| one key for the site | not built: a revocation would need a new key everywhere, and any member could forge any answer |
| incarnation numbers, and believing gossiped deaths, as in SWIM | not built: a healed minority or one compromised node could declare members dead |
| cheaper key exchanges | not built: the cost would stay quadratic |

## What went wrong

The first version saved nothing: 251 against 261 ms at 400 nodes. Two paths still reached every pair, and both were changed in one step, so their shares are unknown.

- A node with a small view retried up to 64 silent members a second, and at a start everyone is silent. Members that it has never heard of now get one ping a second, unless it reaches none of the first 16.
- Each accusation made every node check the suspect. A node that knows the suspect from hearsay now waits 1.5 s for a newer record, which the suspect issues when it hears the accusation.

## Results

`hmesh cluster up` of one idle site, one run each, on a shared host with 32 cores and a load average of 55 to 115. The CPU time is the median node's until 5 s after all are ready.

| nodes | ready after | CPU of the start | steady CPU | wake-ups a second | anonymous memory |
| --- | --- | --- | --- | --- | --- |
| 50, before | 4.2 s | 62 ms | 0.15% | 17 | 2.6 MB |
| 400, before | 16.8 s | 261 ms | 0.20% | 20 | 3.4 MB |
| 400, after | 11.3 s | 132 ms | 0.24% | 23 | 3.2 MB |
| 1,000, after | **never all at once** | 2,095 ms | | | 6.4 MB |

The steady cost did not fall. The later build also has the lag reports of probes, and each of a node's first probes now includes a key exchange. Memory still grows with the site, as members are probed.

**The run with 1,000 nodes collapsed.** 958 had caught up within 22 s, and the last after 105 s. By then the host's run queue was over 1,000, members suspected each other, and that did not end in the nine minutes until the fleet was stopped.
The profile was key exchanges and probes. The logs have no suspicions, so the causes are inferred:

- A node whose first 16 members were too busy to answer searched 256 members a second. It now starts with 16, and stops once it has heard of 32. That change was not run on real processes.
- Each suspicion starts checks of 16 more members. With hearsay each of those is a key exchange, so under overload the cascade brings the quadratic cost back when the host can least afford it. This is unchanged.

The next step is to map a cut without probing one's own side: take the members that the tree has confirmed since the suspicion as alive, and check only the others. The simulator charges no CPU for probes, so it cannot show this collapse.

## Cuts and heals

The first design only postponed the key exchanges. A cut makes each node check every member. Each one on its own side cost a key exchange, and each one on the other side six datagrams with a certificate. The heal paid for the remaining keys.

A member's record now has a random *roster secret*. A node that has no key with the member pings it under that secret, in about 40 bytes and one round trip. Any member could forge the answer, so it counts as hearsay. Periodic probes,
the first 16 members and polls for log ends still take the pair's key, and after one such ping no other answer counts. A ping under a false or former secret gets a `Hello`, so a liar cannot make a member suspect.

Two smaller changes came with it, and were not measured separately. A leaf no longer sends its parent's hearsay back. An indirect ping goes only to relays that have a key; the others had dropped it and started a key exchange.

| option | result |
| --- | --- |
| take members that the tree has confirmed since the suspicion as alive | not built: the tree is being rebuilt just then, and every member would have to issue a record |
| believe a newer record of a dead member | not built: it helps only the heal, and a member that only the tree reaches would get roles |
| a ping with a nonce and no tag | not built: anyone on the path could keep a dead member alive |

The protocol's harness ran one idle site with leaves, and cut off every third node 9 s after the start. Times are simulated, and each row includes the following 2 s. The CPU time is the harness's on a loaded host, in one run of each at the same time.

| 300 nodes | settled after, s | kB sent by a node | keys of the median node | CPU for each node, ms |
| --- | --- | --- | --- | --- |
| start | 4.1 → 4.1 | 189 → 129 | 27 → 27 | 31 → 25 |
| cut, until the others are dead | 15.7 → 14.9 | 428 → 130 | 211 → 59 | 113 → 64 |
| heal | 0.9 → 1.0 | 118 → 53 | 299 → 80 | 50 → 25 |

With the change, a site of 1,000 started in 3.6 simulated seconds, with 306 kB and 28 keys for each node. The harness has no limit on CPU, so it shows the cost and not whether a saturated host settles.
