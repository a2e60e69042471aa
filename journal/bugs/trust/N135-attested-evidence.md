# N135: one node attests the evidence of an alert
- Class: S
- State: limit
- Found by: the design of [`evidence-of`](../../design/evidence-of.md)
- Test: `crates/hmesh-proto/src/tests/alert_evidence.rs`: `invented_evidence_of_an_alert_verifies_no_alert`, `the_evidence_of_an_alert_with_a_voided_source_verifies_no_alert`, `a_followed_event_that_no_verdict_lists_is_confirmed_by_its_original`, `a_restarted_console_confirms_the_evidence_of_an_earlier_sample`
- Cost: a console lists all its verdicts in memory, and keeps 32 MiB of fetched facts. An exported proof grows by the followed verdicts. An alert that follows a sample is verified only after that, about 10 s later. A node lists as unverified what follows another site's alert
- Remaining: a compromised node can raise an unverified alert, and can be the second source of the first alert, as under every rule

An entry of kind 130 is signed by one node, and only names its alert. So a compromised node could raise a verified alert by itself, and the entries derived from a voided node's events kept counting.

Now such an entry counts toward `verified` only if a verdict of the named alert is proven, in turn, and the entry repeats an original that its origin has signed. The console finds the verdicts among its own, and fetches an original that none lists.
An exported proof carries them. If a followed verdict has a void entry, the alert is marked `revoked`.

| option | objection |
| --- | --- |
| each entry carries the first verdict | up to 20 KiB for each event, and more with each hop |
| a decider fetches the first verdict before it decides | a cut-off side could not alert, and a console would still have to trust the decider |
| check only that the named alert exists | any bot's alert would then vouch for any account, and a voided source's accounts would stay followed |
| require the event in a stored verdict | an episode has several witnesses, and a decider's verdict can be lost while its entries survive |

Two pairs of histories remain, each with equal inputs:

- The followed verdict was invented, or it was lost with every disk that had it. The alert is listed as unverified.
- A node's events of the first alert are real, or it invented them beside one real event of another node. Both alerts are verified, until the node is revoked with `--void-history`.
