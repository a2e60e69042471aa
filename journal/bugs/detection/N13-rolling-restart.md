# N13: a rolling restart of the shore delays alerts that need old evidence
- Class: P
- State: fixed
- Found by: a tester of 0.2.3, a model
- Test: none. It needs real processes and over a million events; the simulator's computation takes no time
- Cost: none

Three ports of two nodes held 1.2 million matching lines of six days. They were restarted one node at a time, each after the previous one answered 200 to `/readyz`. On release 0.2.3, attacks with one half
six days old and the other half new then took up to 79 s. The guarantees allowed about 2 s more than usual.

A restarted ring owner has to load the facts of its partitions again, and `/readyz` evidently does not cover that. Owners now [load summaries](../../design/ring-switch.md) in place of facts.
The same check then had a p99 of 1.4 s over 133 alerts, none over 5 s and none missing, in one run on a saturated host.
