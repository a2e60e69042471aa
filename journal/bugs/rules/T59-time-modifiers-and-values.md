# T59: time modifiers test the wrong time, and three values match wrongly
- Class: W
- State: fixed
- Found by: the rules tester, a model
- Test: `crates/hmesh-rules/tests/sigma/detections.rs`: `time_parts_come_from_the_event_time_in_every_accepted_format`, `an_object_is_not_null`, `a_hyphen_in_a_class_has_its_pcre_meaning`; `loading.rs`: `tags_and_misplaced_keys_are_refused_unless_the_pack_is_already_published`
- Rerun: `time_modifiers` and `value_matching` failed before and pass now
- Cost: `field: null` scans the event's field names when the field is missing
- Upgrade: a `rules_directory` or a new pack with an unquoted value that starts with `!` is refused with its line. A pack that is already published loads as before

- `@timestamp|hour` read the field, which in an envelope is the shipper's read time. It now tests the event's time, and takes only the zone from the field.
- The matcher had a second, weaker parser of timestamps. It now uses that of `hmesh-event`, for every field.
- `null` matched a field that holds an object.
- A hyphen in a character class had the meaning of the `regex` crate. The translation now follows PCRE's ranges.
- YAML reads `!admin` as a tag on an empty string, which `contains` finds everywhere. Tags that YAML does not define are refused.
