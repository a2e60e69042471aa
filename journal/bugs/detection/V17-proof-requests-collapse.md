# V17: proof requests time out behind their own stale answers
- Class: H
- State: partly fixed
- Found by: an independent test of the system's limits, by a model
- Test: `crates/hmesh-sim/tests/simulation/storm_work.rs`: `a_storm_on_thin_links_repeats_no_work`, `a_storm_on_saturated_processors_repeats_no_work`; `crates/hmesh-proto/src/tests/proof_requests.rs`
- Cost: a new message, `ProofProgress`. A compromised feed server that sends it prolongs an audit of its forged copies from about 10 s to 30 s. A saturated node closes a dead peer's link up to 10 s later
- Remaining: links of 128 kbit/s still time out in the storm of `storm_work.rs` (275 failures in six seeds), and each failure repeats a feed's watches and open requests. At 512 kbit/s none does in six seeds, probably because 0.3.5 sends fewer and smaller proofs. On saturated processors, one link failed in one of five seeds on 0.3.4
- Expected failure: `crates/hmesh-sim/tests/simulation/storm_work.rs`: `a_storm_on_links_of_128_kbit_s_closes_no_link`

Six ports with links of 4 Mbit/s got 2,550 cross-site episodes at once, and listed as few as 77 in 90 s, while they sent 190 MB.

An owner gave each of 256 candidates 3.1 s for its proofs. When a holder needed longer for all of them, the owner forgot the request, discarded its answer, and sent another.
The holder queued up to 16 MiB of answers, so from then on each new proof waited behind over 3.1 s of stale ones.

Requests now pass [a window](../../design/request-windows.md) whose slots only an answer or a closed link frees. The holder queues requests, and reports progress. An overdue candidate
keeps its requests and its proofs while it looks for another witness. Audits and the requests for the dates of packs use the same window.

In a later run on thin links, 8 links failed.

On saturated processors, a node timed links out while their heartbeats and handshakes waited in its own input queue. A link's timeouts now grow by the time for which the node's own work
has saturated it. In three seeds, failed links fell from 235, 326 and 271 to 0, and the storm's duration from 57-65 s to 28-29 s.
In seed 5 they fell from 286 to 1: a live stream still timed out with the extension at its limit. That run needs 9.2 proof requests for each episode (10.8 before), which exceeds the test's bound of 9.
