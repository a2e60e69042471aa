# T68, J7: a withdrawal never reaches an output
- Class: W
- State: partly fixed
- Found by: the console tester, a model
- Test: `crates/hmesh-console/src/output/failure_tests.rs`: `a_withdrawal_and_the_genuine_alert_follow_an_unverified_alert_with_their_own_keys`, `a_withdrawal_is_queued_only_after_an_attempt_even_if_its_result_is_unknown`; expected to fail: `a_withdrawal_is_queued_although_the_console_has_lost_its_disk`
- Rerun: a port of `withdrawal_reaches_output` failed before and passes now. The original passes on both, since its revocation falls within the 5 s for which 0.2 holds an unverified alert; the port waits until the webhook has it
- Cost: one more commit before a batch with an unverified alert; a new kind of message
- Remaining: no withdrawal follows if, between the two messages, the console loses its disk or its output queues, or a mute comes to cover the alert
- Upgrade: an output also gets withdrawals (`"withdrawn": true`, CEF `act=withdrawn`). Deduplicate by `Idempotency-Key` or `externalId`, which is the alert id only for a verified alert

A receiver kept an unverified alert whose verdict later failed its check, because the quarantine queued nothing. A second unverified alert of the episode had the first one's key, and in CEF the
genuine alert had it too.

An output now records its attempt durably before it sends an unverified alert. The quarantine queues a withdrawal for each output that has made an attempt, and removes the alert from the other queues.
The unverified alert, its withdrawal and the verified alert have distinct keys, in `Idempotency-Key` and in `externalId`.

Unverified alerts are still sent, marked as such: holding them back would lose an alert whose sources never answer.
The existing test of the key `ID-unverified` now expects `ID-unverified-TIME`.

No fix of the remainder was attempted.
