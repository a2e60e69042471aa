# T730: an OTLP request takes time in proportion to its resource's size times its records
- Class: P
- State: fixed
- Found by: a tester's lead, reproduced by a developer; both models
- Test: `crates/hmesh-ingest/src/http/otlp/tests.rs`: `a_resource_that_its_records_repeat_past_the_limit_loses_no_other`, `each_value_of_a_resource_counts_as_64_bytes`
- Rerun: `request_amplification` took 8.3 s for a resource of 500 KB, and 32 s for one of 15,000 attributes, with 8,192 records each. Both are now rejected in under 0.1 s
- Cost: a request may be scanned once more, to count its records
- Upgrade: an OTLP resource's records are rejected if they repeat over 512 MiB of attributes in one request

Each record is an event with all of its resource's attributes, which keyword rules search, its identity may cover, and its stored line contains. So the product is the size of the job. Memory was already bounded, by batches of 1 MiB.

The repeated attributes of one request are now limited to 512 MiB, and a resource counts as at least 64 bytes for each value. That admits 8,192 records, the Collector's default batch, with 64 KiB or 1,024 attributes.
A resource's records are counted before any is converted. If they exceed the rest of the limit, `partial_success` rejects them, and other resources are kept. A Collector does not send a request again after status 400 or 413, so those would lose more.

Beats has nothing that its events share, and its decompression is streamed. Over HTTP, a Zeek header and a JSON object's name are repeated, and each has a limit. Four such requests of 1 MB took at most 0.3 s on 0.2.2.
