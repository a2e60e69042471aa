# T760: small mirrors do not refill a console with a vessel's alerts
- Class: L
- State: fixed
- Found by: the fixer of T662, a model, on the in-process harness only
- Test: `crates/hmesh-proto/src/tests/small_servers.rs`: `a_small_mirror_refills_a_console_with_the_alerts_of_a_vessel`
- Cost: two archives of a small mirror's site store the verdicts of the sites that it mirrors

A mirror keeps undelivered verdicts whatever its budget, but deletes delivered ones under disk pressure. The archives of its own site need not mirror the vessel, so [T662](T662-small-servers-delete-verdicts.md)'s fix has no source for them.

An attempt stopped reporting a batch as covered, and restarted the mirror's subscriptions to that site. It passed the test, and failed the same test with the vessel out of contact, since no disk ashore then has the verdicts.
It also restarts the satellite upload for every batch, and repeats the upload whenever another small mirror restarts. That was not tested under load, so it was not adopted. Keeping all verdicts instead could fill the mirror's disk.

## Release 0.3

A mirror without an archive's budget sends the verdicts that it mirrors to two archives of its own site, and [relays](../../design/verdict-relay.md) them from there. What a small mirror deleted under 0.2 is not fetched again.
