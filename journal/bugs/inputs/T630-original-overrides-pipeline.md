# T630: raw JSON in `event.original` overrides the fields that Logstash has normalised
- Class: W
- State: fixed
- Found by: a tester of the fixes, a model
- Test: `crates/hmesh-event/tests/parsing/envelope.rs`: `the_original_json_of_a_pipeline_s_document_overrides_no_field`
- Rerun: `logstash_original` failed for the tester and passes now. Its documents have Logstash's form, and Logstash was not run
- Cost: as in 0.2.1, a Logstash pipeline must parse an application's JSON itself

The fix of [T471](T471-shipped-json-line.md) unwrapped any JSON line in an object with a shipper's field. Logstash keeps the raw line in `event.original`,
so its fields and its local time replaced those that the pipeline had corrected. JSON of an unknown format is no longer unwrapped from an object that has `event.original`.
