# T68, J7: a withdrawal never reaches an output
- Class: W
- State: partly fixed
- Found by: the console tester, a model
- Test: `crates/hmesh-output/src/failure_tests.rs`: `a_withdrawal_is_queued_although_the_console_has_lost_its_disk`, `a_withdrawal_is_queued_only_after_an_attempt_even_if_its_result_is_unknown`; `crates/hmesh-alerts/src/tests/outputs.rs`: `a_console_that_never_listed_an_attempted_alert_withdraws_it_once`, `an_alert_that_was_verified_after_its_attempt_is_never_withdrawn`; `crates/hmesh-alerts/src/tests/mesh_view.rs`: `a_new_disk_withdraws_an_attempted_alert_whose_voided_verdict_it_never_receives`
- Rerun: on a local cluster, a webhook got an unverified alert, the console was wiped, and the decider was voided. The webhook then got the withdrawal, and nothing after a second wipe
- Cost: one more commit before a batch with an unverified alert, and an annotation of a few kB for each such alert
- Remaining: the attempt is replicated while the alert is sent, not before. A disk that is lost within that moment, or while the console reaches no site, takes the record with it. The expected failure `a_withdrawal_is_queued_although_the_disk_is_lost_before_its_attempt_has_replicated` shows it. Waiting for a copy needs an acknowledgement that live replication lacks, and a console that reaches no site would then hold its alert back
- Upgrade: an output also gets withdrawals (`"withdrawn": true`, CEF `act=withdrawn`). Deduplicate by `Idempotency-Key` or `externalId`, which is the alert id only for a verified alert

A receiver kept an unverified alert whose verdict later failed its check, because the quarantine queued nothing. A second unverified alert of the episode had the first one's key, and in CEF the
genuine alert had it too.

An output now records its attempt durably before it sends an unverified alert. The quarantine queues a withdrawal for each output that has made an attempt, and removes the alert from the other queues.
The unverified alert, its withdrawal and the verified alert have distinct keys, in `Idempotency-Key` and in `externalId`.

Unverified alerts are still sent, marked as such: holding them back would lose an alert whose sources never answer.
The existing test of the key `ID-unverified` now expects `ID-unverified-TIME`.

Until 0.3 the attempt was recorded only on the console's disk, where a mute, a repair or a new disk could remove it. It is now an annotation, with the verdict's position, the
decider's certificate and an abridged alert. A console that finds that position quarantined, or that certificate voided, lists the alert as withdrawn and sends the withdrawal.

The first version had only the position. It passed the store's tests and failed on real processes, because no peer sends a voided verdict to a new disk. That run also showed a withdrawal
of an alert that had been verified in between; a delivered verified alert now closes the attempt.
