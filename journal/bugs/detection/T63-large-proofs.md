# T63, J8: `hmesh verify` refuses large proofs, and one of a single timestamp is never verified
- Class: W
- State: fixed
- Found by: the console and rules testers, models
- Test: `crates/hmesh-proto/src/tests/verdicts.rs`: `a_large_witness_with_one_timestamp_is_verified_and_exported_in_full`
- Rerun: `exported_proof`, `exported_proof:large` and `large_witness` failed on 0.2, and pass now
- Cost: a proof request has a new field. A console stores the whole proof of a large alert, up to 256 MiB; a larger proof keeps only the sample, and a witness of over 2 million facts stays unverified

The console fetched a large witness in pages that were cut by time. Events with one timestamp made pages overlap, the repeats counted
against the limit of 2,048 exported facts, and a millisecond with over 8,192 facts was skipped.

Pages now continue from a time and a source, so each fact comes once, and they end at about 1 MiB, since 8,192 large entries exceeded
a message. The exported proof has every page. Above 2,048 facts the alert still lists only the sample.

`hmesh verify --revocations` had counted the voided facts of those pages, and now leaves them out.
