# N15: outputs exceed the limits of Teams, Splunk and CEF
- Class: L
- State: fixed
- Found by: reading the services' documentation, a model
- Test: `crates/hmesh-output/src/webhook_tests.rs`: `an_error_in_the_body_of_a_teams_reply_is_no_delivery`; `crates/hmesh-output/src/webhook_tests.rs`: `chat_messages_keep_the_rate_limits_of_their_services`; `crates/hmesh-output/src/webhook_tests.rs`: `a_splunk_event_has_the_time_of_sending_and_fits_the_limit_of_field_extraction`; `crates/hmesh-output/src/webhook_tests.rs`: `the_error_of_a_refused_request_quotes_the_reply_without_secrets`; `crates/hmesh-output/src/tests.rs`: `each_message_of_an_alert_has_its_own_external_id_of_at_most_40_characters`
- Cost: at most two alerts a second to Teams and one to Slack. A Splunk event lists only the evidence that fits in 5,000 bytes
- Remaining: a Teams workflow answers 202 before it posts, so the console cannot see a later failure
- Upgrade: a Splunk event's `time` is that of sending; search `event_time` for the former value. CEF's `externalId` of a message other than a verified alert is `ID-HASH`, and `cs5` has the key

See [outputs.md](../../design/outputs.md). All tests use local mocks; no real service was reached.
