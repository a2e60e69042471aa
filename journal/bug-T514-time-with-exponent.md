# T514: a time such as `"ts":1.79e+09` is ignored
- Class: W
- State: open
- Found by: a model, from an unconfirmed lead
- Test: expected to fail: `crates/hmesh-event/tests/parsing/known_bugs.rs`: `a_time_field_may_have_an_exponent`
- Rerun: `hmesh parse` shows it in 0.2.1 and now
- Cost: none known
- Remaining: such a document has the time of its wrapper, or else of its receipt, so that a later copy counts again. `@timestamp` and Zeek's `ts` are not affected

`find_timestamp` tells a time from a duration by requiring ten characters before the decimal point.

Attempt: accepting a number with an exponent whose value has 10 to 19 digits passes the test. It changes the event's time, and so its identity.
A copy at a 0.2.1 node would then count once more, which the upgrade's promise forbids, so it was not kept.
