# K41: an output gets a sampled alert as unverified, and no update
- Class: W
- State: fixed
- Found by: a tester of 0.1, a model
- Test: `crates/hmesh-output/src/webhook_tests.rs`: `an_alert_is_sent_once_if_its_proof_is_prompt_and_otherwise_again_when_verified`; `tests/system/console.rs`: `a_webhook_gets_what_the_console_shows_of_an_attack_on_24_nodes`
- Rerun: `promise_sampled_output` passes on 0.2 as it stood
- Cost: an unverified alert reaches outputs up to 5 s later

An attack on 24 nodes reached the webhook with `verified: false` and 2 sources. Release 0.2 had fixed it: an output waits 5 s for the proof, and the verification queues the alert again.
[T68](T68-withdrawal-reaches-no-output.md) gave the two CEF messages distinct ids as well.
