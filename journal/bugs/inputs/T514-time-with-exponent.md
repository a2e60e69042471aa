# T514: a time such as `"ts":1.79e+09` is ignored
- Class: W
- State: fixed
- Found by: a model, from an unconfirmed lead
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `a_time_field_may_have_an_exponent`, `a_rounded_time_with_an_exponent_overrides_no_other_time`
- Rerun: `hmesh parse` showed it in 0.2.1
- Cost: none known
- Upgrade: such a document now has its own time. A copy at a 0.2.1 node has the time of its wrapper or receipt, and counts once more

`find_timestamp` told a time from a duration by requiring ten characters before the decimal point. So the document had the time of its wrapper or receipt, and a later copy counted again.

A number with an exponent is now a time if its value has 10 to 19 digits. The first fix let such a time, which may be rounded, override an exact one in another field; a tester of the fixes saw that.
