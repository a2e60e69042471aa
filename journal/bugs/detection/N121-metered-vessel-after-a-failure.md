# N121: beyond a vessel's daily budget, cross-site alerts take up to 16 s after a failure
- Class: P
- State: open
- Found by: an independent test on real processes, with `daily_budget_mib = 0`
- Test: none yet
- Cost: none yet

Twelve cross-site attacks with 81 episodes, just after a kill of the gateway, ended after 14.5 to 14.8 s. After a kill of the vessel's holders they took 12.7 s, and after
a failure of the owners 12 to 16 s. Without a budget they take 1.7 to 4.7 s. No alert was lost. The cause has not been traced.
