# N16: OTLP refuses a whole request for one byte or one null
- Class: L
- State: fixed
- Found by: a tester, a model
- Test: `crates/hmesh-ingest/src/http/otlp/tests.rs`: `a_byte_that_is_not_utf_8_is_replaced_in_any_string`; `crates/hmesh-ingest/src/http/otlp/tests.rs`: `json_may_have_nulls_unknown_fields_and_every_form_of_a_number`; `crates/hmesh-ingest/src/http/otlp/tests.rs`: `an_invalid_or_oversized_resource_loses_no_other`; `crates/hmesh-ingest/src/http/otlp/tests.rs`: `an_error_is_a_status_in_the_encoding_of_the_request_and_a_timeout_is_retried`; `tests/system/node/inputs.rs`: `otlp_takes_20_mib_and_counts_what_it_refuses`
- Cost: the node declares the six messages that it reads. A JSON body that is not UTF-8 is copied, at up to three times its size
- Upgrade: an error of `/v1/logs` in JSON has `message` in place of `error`

The generated types of `opentelemetry-proto` refuse a string that is not UTF-8, and `null` for a list. Two repairs already ran after a failure, each for one field, and a resource had none, so its error failed the request.
A client does not retry a 400.

The node now decodes strings as bytes, and walks the JSON itself. The generated types remain as the reference of a property test. An invalid resource rejects only its own records.

Checking the specification's HTTP section found more of the kind. A stalled upload got 408, which an OTLP client must not retry; it now gets 503. Python and JavaScript write an invalid byte as a lone surrogate, which `serde_json` refuses.
Errors are `Status` messages, a body may have 20 MiB, and `request_refused` and `invalid_record` count what is lost.
