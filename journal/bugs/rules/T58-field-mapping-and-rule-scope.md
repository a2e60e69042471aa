# T58: standard field names, a misplaced `group-by`, empty values and a filter's `logsource`
- Class: W
- State: fixed
- Found by: the rules tester, a model
- Test: `crates/hmesh-rules/tests/sigma/routing.rs`: `a_standard_name_matches_the_normalized_value_and_the_native_one`, `sysmon_events_have_their_user_and_source_address_and_an_empty_value_is_no_entity`, `a_filter_sees_only_its_own_logsource_and_maps_its_fields`; `loading.rs`: `tags_and_misplaced_keys_are_refused_unless_the_pack_is_already_published`
- Rerun: `field_mapping` and `rule_scope` failed before and pass now
- Cost: none known
- Upgrade: a `rules_directory` or a new pack with a correlation key at the top level, or a `group-by` without a value, is refused with its line; run `hmesh rules check` first. A pack that is already published loads as before. Sysmon events have `user.name` and `source.ip`

- `group-by: SourceIp` reads `source.ip`, which the parser set only for the Security channel. It now maps the user and the client of every channel.
- `action` and `rcode` found the native field first, such as FortiGate's `accept`. A comparison now holds for either value, and `group-by` uses the normalized one.
- An unindented or empty `group-by` merged all entities. Both are refused, as is every other unindented key. Sigma permits a correlation without `group-by`, so that gets a warning.
- An empty value of an ECS document was an entity. It is none now. The first fix dropped a name of spaces too, which an attacker can choose; a browser test caught that.
- A filter was mapped and routed as the rule that it lists. If that rule has another `logsource`, the filter's own now applies.

Refusing a published pack of 0.1 would have replaced all of a fleet's rules, so `RulePack::compile_published` still accepts these mistakes.
