# A declared host

## Problem

A line's identity is its message and second, so that copies through any relay count once. Three web servers that a scanner probes in parallel write equal lines, which also count once.
[T50](../bugs/inputs/T50-equal-lines-of-several-servers.md) shows that the bytes cannot tell these cases apart. So the operator has to.

## Options

| option | result |
| --- | --- |
| Hash the host, or the node, into the fingerprint | Tried in 0.2. A log server's copy scored 176 instead of 88, and raised a false alert |
| Hash the declared host into the observation's fingerprint | Not built. An undeclared copy would be another event, and so would all evidence from before the declaration |
| Mark the observation, and mask only the fact's fingerprint | Chosen. A line counts max(1, declared hosts) |

The observation keeps its fingerprint, and gets a field with a reserved tag, which 0.2.3 ignores. A fact's fingerprint is that one XOR a hash of the host, and its provenance has the hash.
So indexes and bounds see different events, and the evaluator can still recover the line. It makes each undeclared entry a copy of a declared one. More evidence never lowers the count.

With real nginx servers, 10 of 10 parallel scanners alerted. The simulator's feature `declared-hosts` sends equal lines and undeclared copies.

## What the first version got wrong

- **Thinning** counted a line and its undeclared copy at one node as two members of a sufficient set. A test with a threshold of 300 saw a published score of 215. They now add their units once.
- **A witness** had both, so the alert listed more events than its score. The copy now stays only if the proof needs it.
- **The count towards a flood** took them for two events too, so a node withheld before its 64th. The simulator's check of scores found that in 4 of 100 seeds.
- **An entity's page** listed both: 8 events for 4 on real processes. It now leaves out the copy, so a page may be shorter than its limit.
- **Repeat summaries** compared masked fingerprints with unmasked ones. They now unmask each stored copy.
- **Deferred lines** would have been replayed without their input's settings. The record now has them.

## Cost

- A wrong declaration inflates a score: `"*"` behind a relay that renames hosts, or a log server's name on its copies. So the default declares nothing.
- An address cannot be declared, since relays write addresses in place of names.
- A 0.2.3 node counts the declared hosts' equal lines once, so it cannot verify a verdict that needs them.
