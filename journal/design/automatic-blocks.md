# Automatic blocks

## The problem

A vessel that is cut off must block from its own verdict, without an operator's key. Every node must end with the same blocks. A node must not be able to
block an address by its signature alone, and a fleet without `respond` must pay nothing. An internet-facing port can raise thousands of such alerts a day.

## Options

Only the last was built, so the objections are by reasoning.

| option | objection |
| --- | --- |
| the decider signs a block command | any compromised node can then block any address everywhere |
| a control record that holds the verdict | each record is a log, and a request for records lists all held logs: 10,000 blocks make each new one cost about 200 KB on every link. Earlier releases keep 256 records of 8 KiB for each node, and would then refuse its answers to revocations |
| each site derives blocks from its own verdicts and notices | free, but a vessel never learns of an attacker that was seen ashore, and leaves have no verdicts |
| the same, with a notice to every site | a notice cancels the site's own decision of that episode, so a crew would not be told when the attacker reaches it. Two verdicts of one episode would also give sites different end times |
| local blocks, which a console repeats as commands | two mechanisms, and no fleet-wide block without a console |
| **a copy of the verdict in logs that everyone replicates** | 2 to 3 KB for each block on every link |

The *response logs* use the ordinary subscription, in a scope of their own. So coverage ranges replace lists, and wipes and heals need no new code.
An earlier release skips a subscription with an unknown purpose, and so never receives an entry. On a satellite link the entries use the backlog channel, so that a storm's copies delay no alert.

A block is a function of the verdict, the pack in use, the revocations, the unblocks and the annotations. No node's clock or order of arrival enters it.
The first version hid a block until its evidence was no longer in the future. In the simulator, a node with a stale estimate of its clock's error then lacked a block, and a source with a wrong time zone would have delayed one by hours.
`respond` is no part of the signed rule, so adding it changes no alert id, and removing it lifts the blocks.

## An unblock wins

An episode can have several verdicts, and evidence slides into the next window. A block therefore counts as issued at the start of its window, or at its oldest event if that is earlier.
With the decision's time, a second decider, or one more event in the next window, would have brought the block back. The price is that an unblock also prevents a block for a new attack in the same window.
If the events are dated ahead, the time of the episode's first decision counts instead ([N220](../bugs/trust/N220-block-returns-after-unblock.md)). A server dates a command after the blocks of its values, so such events would otherwise date
manual blocks ahead too, and those would outlast an unblock from a cut-off server.

## What a compromised node can do

It can sign events of its own, so one matching event at another node is enough for a verified alert. That is inherent in two sources, and is why no built-in rule responds.
One node signs the evidence of an alert, and the verdict that follows it lacks the proof of that alert ([N135](../bugs/trust/N135-attested-evidence.md)). So such a rule cannot have `respond`, and every proof is checked
against the rule in use, whatever version its verdict carries.

The first version accepted any rule that the node knew, as an alert's check does. Two of the first 47 simulated seeds then ended with different blocks on two nodes:
one had seen a revoked operator's pack, and the other had not. It would also have let a node choose the weakest version that a rule ever had.

A sampled proof is never completed on a node, and blocks nothing. Otherwise a decider could claim any score with two events.

## Measurements

`tests/operations/responding`, development build, on a host with a load of 150 on 32 cores: with the uplink cut, the e-mail arrived within 1.3 s of the first event, and nftables dropped
the attacker's pings within 2.3 s. A second run took 1.6 and 2.3 s. That includes the firewall's poll interval of 1 s, and the ping's timeout of 0.5 s.

On that host, with a port, a vessel and an emulated link of 512 kbit/s and 700 ms, in one run. The bytes are both directions with all headers, less the idle rate:

| from the shore | on board after | bytes each |
| --- | --- | --- |
| one block of six events | 0.5 s | 2,163 |
| 500 such blocks at once | 22 s, of which the link needs about 17 | 2,257 |
| 100 [notes](notes-on-board.md) of 50 characters | 4.6 s | 329 |

A vessel on 0.3.2 kept sending its alerts to an upgraded shore, which blocked for them. The vessel served no automatic block, and had all after its own upgrade.
