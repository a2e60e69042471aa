# The bytes and the processor time of proofs and verdicts

## Problem

The dense fleet sent 275 bytes between sites for each observation, of which mirroring needs about 50. Building proofs took 11% of an open node's samples.
A count of each message kind on 0.3.4 gave this, in bytes for each observation (10 ports of 3 nodes and 10 vessels, 45 s, one run):

| kind | bytes |
| --- | --- |
| verdicts: to mirrors, to owners, to the console | 53, 24, 22 |
| mirrored evidence | 69 |
| proofs for owners | 62 |
| the console's pages, which complete samples | 40 |
| summary records | 34 |
| requests for copies, and their answers | 22 |
| the rest | 23 |

The mirrors' share is too high: it fell in the run's second half, probably as the mirrors of the fleet's start ended their subscriptions. A verdict normally goes to two.

The usual witness has 50 events in 45 chunks of 9 sites. It is the earliest crossing and has no spare event, so there is no cheaper one to choose.
Each event needs a head of 65 bytes, a path of 192 and its entry: about 17 kB a witness. The decider checks it, and the console checks it again.

## Certificates and rules

A sampled verdict has 2.2 kB, and over half of that is its rule and three certificates. A proof repeated the certificates of its origins.

| option | result |
| --- | --- |
| the uplink's zstd stream on shore links | not built. By estimate it takes a megabyte for each channel, and in its window the proofs' hashes would displace the certificates of a large site |
| hashes in place of certificates, resolved from the receiver's cache | not built. The sender cannot know that cache |
| **a dictionary of strings for each channel** | built, below the messages: the receiver restores the bytes before it decodes them |

| mean size, bytes | before | after |
| --- | --- | --- |
| a verdict in a feed | 2,380 | 1,223 |
| a proof for an owner | 2,430 | 1,832 |
| the console's verdicts, for each observation | 18.9 | 9.6 |

A dictionary holds what its channel has carried, and restarts at 512 KiB. A peer announces that it reads packed messages, so a site of an earlier release still mirrors and correlates.

## Hashing

| change | result |
| --- | --- |
| one tree for the check of a stored chunk's head and for its path | the chunk is hashed once instead of twice |
| the console asks both of a site's holders for pages, instead of the first | each gets about half. Not measured on real processes |
| a cache of recent trees | not built. A tree with its entries has 10 kB, and a week's witness shares no chunk with the last one |
| no check of a stored chunk's head | not built. That check finds damage that the checksums have missed, and starts its repair |
| 16 lanes with AVX-512, vectorized by the compiler | **no gain**: 8.6 µs a tree against 8.1, in three alternating runs on a shared AMD host |
| the same with intrinsics, masked loads and a transposition | **slower**: 11.3 to 12.5 µs against 9.4 to 10.0. The rounds alone were about 40% of that |

## What remains

On the dense fleet, with the first change and fewer [standbys' proofs](second-verdicts.md), requests fell by 60%, but the proof server only from 11.3 to 8.2% of the samples, of a total that other changes had reduced.
I had expected more. The standbys had probably found their chunks in the cache, and the first request's cost remains: reading and unpacking the chunk 2.8%, its tree 2.9% and its signature 1.3%.

Storing eight inner hashes with each chunk would save most of the tree, for 4 more bytes an observation and a new segment format. Checking a witness once instead of twice would halve both the time and the bytes.
But the decider's check keeps a forged fact from ending a true episode, and the console's makes the alert verified.
