# V17: proof requests time out behind their own stale answers
- Class: H
- State: partly fixed
- Found by: an independent test of the system's limits, by a model
- Test: `crates/hmesh-sim/tests/simulation/storm_work.rs`: `a_storm_on_thin_links_repeats_no_work`; `crates/hmesh-proto/src/tests/proof_requests.rs`
- Cost: a new message, `ProofProgress`. A compromised feed server that sends it prolongs an audit of its forged copies from about 10 s to 30 s
- Remaining: links still time out under overload: about 40 on thin links and 240 on saturated processors in `storm_work.rs`. Each failure repeats a feed's watches and open requests. On saturated processors, the likely cause is that the link's heartbeats wait in the node's own input queue
- Expected failure: `crates/hmesh-sim/tests/simulation/storm_work.rs`: `a_storm_on_thin_links_closes_no_link`

Six ports with links of 4 Mbit/s got 2,550 cross-site episodes at once, and listed as few as 77 in 90 s, while they sent 190 MB.

An owner gave each of 256 candidates 3.1 s for its proofs. When a holder needed longer for all of them, the owner forgot the request, discarded its answer, and sent another.
The holder queued up to 16 MiB of answers, so from then on each new proof waited behind over 3.1 s of stale ones.

Requests now pass [a window](../../design/request-windows.md) whose slots only an answer or a closed link frees. The holder queues requests, and reports progress. An overdue candidate
keeps its requests and its proofs while it looks for another witness. Audits and the requests for the dates of packs use the same window.

In a later run on thin links, 8 links failed.
