# V124: a node that returns while one recipient is deferred mails the others again
- Class: P
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-output/src/tests.rs`: `a_claim_of_an_email_has_the_key_of_each_recipient`
- Cost: a node's claim has one more key for each recipient of each message

Peers repeat only the deliveries whose keys a claim names, and it named no recipient's key. So a node that had missed their announcement sent 10 alerts to the accepted recipient again.

The claim of an e-mail now has those keys too.
