# T760: small mirrors do not refill a console with a vessel's alerts
- Class: L
- State: open
- Found by: the fixer of T662, a model, on the in-process harness only
- Test: expected to fail: `crates/hmesh-proto/src/tests/small_servers.rs`: `a_small_mirror_refills_a_console_with_the_alerts_of_a_vessel`
- Rerun: it has no check
- Cost: none
- Remaining: if the mirrors that an emptied console chooses for a vessel are small, it lacks the alerts that were decided on board and that their budgets have deleted. A console had signed a receipt for those, and the vessel still lists them

A mirror keeps undelivered verdicts whatever its budget, but deletes delivered ones under disk pressure. The archives of its own site need not mirror the vessel, so [T662](bug-T662-small-servers-delete-verdicts.md)'s fix has no source for them.

An attempt stopped reporting a batch as covered, and restarted the mirror's subscriptions to that site. It passed the test, and failed the same test with the vessel out of contact, since no disk ashore then has the verdicts.
It also restarts the satellite upload for every batch, and repeats the upload whenever another small mirror restarts. That was not tested under load, so it was not adopted. Keeping all verdicts instead could fill the mirror's disk.
