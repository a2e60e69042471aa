# N121: beyond a vessel's daily budget, cross-site alerts take up to 16 s after a failure
- Class: P
- State: partly fixed
- Found by: an independent test on real processes, with `daily_budget_mib = 0`
- Test: none yet
- Cost: one more report between mirrors for each change of uplink
- Remaining: 6.3 s in the simulator. The real processes, and the failures of holders and owners, were not measured again
- Workaround: raise the vessel's daily budget

Twelve cross-site attacks with 81 episodes, just after a kill of the gateway, ended after 14.5 to 14.8 s. After a kill of the vessel's holders they took 12.7 s, and after
a failure of the owners 12 to 16 s. Without a budget they take 1.7 to 4.7 s. No alert was lost.

The simulator's failover scenario with a metered vessel gave 9.6 s after a kill of the gateway, in seed 0. For 4 s, the former mirror sent its requests for copies to the dead gateway, which is
[fixed](../../design/uplink-failover.md#lost-packets-after-a-failover). A request for chunks is also lost with the gateway, and its owner repeats it only after 3.1 s. Repeating it when the new preview starts would save about 0.7 s.

The 12 to 16 s on real processes were measured on 0.3.2.
