# T68, J7: a withdrawal never reaches an output
- Class: W
- State: partly fixed
- Found by: the console tester, a model
- Test: `crates/hmesh-console/src/output/failure_tests.rs`: `a_withdrawal_and_the_genuine_alert_follow_an_unverified_alert_with_their_own_keys`, `a_withdrawal_is_queued_only_after_an_attempt_even_if_its_result_is_unknown`; `crates/hmesh-alerts/src/tests/triage.rs`: `a_withdrawal_follows_a_mute_only_to_the_outputs_that_attempted_the_alert`; expected to fail: `failure_tests.rs`: `a_withdrawal_is_queued_although_the_console_has_lost_its_disk`
- Rerun: a port of `withdrawal_reaches_output` failed before and passes now. The original passes on both, since its revocation falls within the 5 s for which 0.2 holds an unverified alert; the port waits until the webhook has it
- Cost: one more commit before a batch with an unverified alert; a new kind of message; a table `muted_attempts` in `alerts.sqlite`, which earlier releases ignore
- Remaining: no withdrawal follows if, between the two messages, the console loses its disk or its output queues. Nor does one if a mute covered the alert before a repair of `alerts.sqlite`, or under 0.2.2
- Upgrade: an output also gets withdrawals (`"withdrawn": true`, CEF `act=withdrawn`). Deduplicate by `Idempotency-Key` or `externalId`, which is the alert id only for a verified alert

A receiver kept an unverified alert whose verdict later failed its check, because the quarantine queued nothing. A second unverified alert of the episode had the first one's key, and in CEF the
genuine alert had it too.

An output now records its attempt durably before it sends an unverified alert. The quarantine queues a withdrawal for each output that has made an attempt, and removes the alert from the other queues.
The unverified alert, its withdrawal and the verified alert have distinct keys, in `Idempotency-Key` and in `externalId`.

Unverified alerts are still sent, marked as such: holding them back would lose an alert whose sources never answer.
The existing test of the key `ID-unverified` now expects `ID-unverified-TIME`.

A mute removed the alert from the queues, and with it the record of the attempts. It now first stores which outputs have attempted an unverified alert. They get the withdrawal, also if the mute has ended.

A console with a new disk cannot tell two executions apart. In one, it had sent the unverified alert before the loss; in the other, it was down. Delivery is recorded only on that disk, so the mesh gives it the
same entries in both, and only the first needs a withdrawal. This rules out an exact fix with today's records. Two other designs were not tried: withdrawing every failed verdict, which lets a compromised node send any
number of messages to the outputs, and replicating each attempt before it is made.
