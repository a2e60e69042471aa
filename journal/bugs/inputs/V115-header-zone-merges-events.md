# V115: a line whose zone comes from its header cancels an equal message one offset later
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-rules/tests/sigma/parsers.rs`: `a_mark_is_not_the_identity_of_an_equal_message_one_offset_later`
- Cost: a nested syslog header, and the timestamps of compiled formats other than CEF, ignore the outer header's offset, as in 0.3.3

A regression of the fix of [V57](V57-wrong-time-or-fields.md), never released. A corrected line has a mark with its uncorrected time. A nested header is no part of the content, so that mark was the identity of an equal message one offset later, and 8 hourly failures counted 4.

A header's offset now applies only to a parser's `@timestamp` and to CEF's times, which are part of the content. Correcting the others without a mark would count them twice beside a copy without the header, or an entry of 0.3.3.
