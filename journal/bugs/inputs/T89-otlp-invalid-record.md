# T89: one invalid OTLP record discards the request
- Class: L
- State: fixed
- Found by: the clients tester, a model
- Test: `crates/hmesh-ingest/src/http/otlp/tests.rs`: `an_invalid_record_loses_no_other`
- Rerun: `otlp_records:invalid_utf8` passes now
- Cost: none known

A record's decoding error was returned as the request's, and clients do not retry a 400. The record alone is now rejected, in
`partial_success`. A body that is not UTF-8 is read as bytes, and used.
