# T475: a console's own CEF alert counts as a login when it returns through the log pipeline
- Class: W
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-event/tests/parsing/standards.rs`: `a_cef_correlation_event_is_no_login_or_firewall_action`
- Rerun: `own_alert_as_evidence` failed for the tester and passes now
- Cost: none known
- Upgrade: a CEF record with `type=2` no longer counts as a login or a firewall action. Match its `cef.name` instead

A login was inferred from the words of the record's name, so an alert titled "Failed logins from one address" added to the score that had raised it.

A correlation event restates other events, and now gets no category, action or outcome. A record of the vendor `hmesh` gets no ECS entity either, so that
it cannot match a rule on an address alone. Identities are unchanged.
