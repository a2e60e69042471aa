# V59: one refused recipient stops an e-mail to all, and strict servers refuse the EHLO name
- Class: L
- State: fixed
- Found by: an independent test, by a model
- Test: `tests/system/output_failures.rs`: `a_refused_or_deferred_recipient_keeps_an_email_from_no_other`
- Cost: a permanently refused recipient never gets that message. It is logged and counted as a failure

lettre's transport aborts at the first refused `RCPT`, and its option to continue does not say who was refused. The output now runs the transaction itself, on lettre's connection.

A deferred recipient (4xx) keeps the message queued. The others are recorded as deliveries of their own, so no retry, restart or second console mails them again. A permanent refusal ends the message for that recipient, if another has it.
Retrying that for ever would fill the queue, and the correction of `to` would then send all of it to everyone again.

EHLO had the node's name, which is no domain. It now has the address literal of RFC 5321, 4.1.4. The reply to the end of the data may take 120 s, because a server that needed over 15 s got the message again for ever.
