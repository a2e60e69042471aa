# K45: events are attributed to the wrong entity or time
- Class: W
- State: fixed
- Found by: a tester of release 0.1, a model
- Test: `crates/hmesh-event/tests/parsing/cases.rs`: `each_sample_has_its_expected_fields`; `crates/hmesh-event/tests/parsing/history.rs`: `a_directory_account_fails_only_if_its_own_module_does`
- Rerun: `hmesh parse` gives the expected fields for all 21 of the testers' sample lines. The SigmaHQ channel counts were not rerun
- Cost: none known

Release 0.2 had already fixed this. Its parsers handle SSSD, the direction of Windows 5157, X-Forwarded-For lists, FortiGate
CEF times and the errors of dnsmasq.
