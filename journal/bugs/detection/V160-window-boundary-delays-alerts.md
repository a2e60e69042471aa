# V160: at the boundary of the weekly windows, the dense fleet's alerts take up to 70 s
- Class: P
- State: open
- Found by: [a run of 575 nodes with history](../../measurements/dense-fleet-0.3.5.md#twice-the-rate-and-history)
- Test: none. The simulator charges CPU time for the bytes of messages, but not for searches or evaluations of summaries
- Cost: none, since nothing has changed
- Remaining: in the minute after the boundary, the p99 is 62 s, and 27 s for planted attacks across sites. No alert is lost

With 20 million events of 20 days on the disks, the p99 was 0.6 to 1.4 s in the minute before Thursday 00:00 UTC. After it, every address with 50 events in the last week meets
`noisy_address` again at its next event. That gave about 60,000 episodes within a minute, 10,000 of them planted, where the same load otherwise has 17,000.

Up to 66 nodes were above 70% of a core, and the console took 125 to 158%. On the busiest node of each port, evaluating summaries took 23% of the samples, because cached totals rule out nothing
for an undecided key above its threshold. Searches took 15%. Planted attacks of other rules were late too, as in [N10](N10-alert-storm.md): the threads that they share were saturated.

No fix was tried. An owner could skip the evaluation of a key whose watch has started and already includes the changed site.
