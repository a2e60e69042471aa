# N41: an uplink's failover passes for "no copies"
- Class: W
- State: fixed
- Found by: an independent test on real processes, and the simulator
- Test: `crates/hmesh-proto/src/tests/withheld_copies.rs`: `an_answer_proves_no_entry_of_the_witness`; `crates/hmesh-sim/tests/simulation/promises.rs`: `a_failover_during_a_request_for_copies_raises_no_alert`
- Rerun: none; it has no check
- Cost: an alert by node waits for a flooded site that has just been cut off until its last report is stale, which takes under 20 s
- Remaining: none

A vessel's node was flooded with 12 keys, a pack raised five thresholds from 6 to 300, and a port node then got 8 replayed events. All five rules alerted about 12 s later, with no fault.

The first guess was that repeated requests filled the link. [Waiting instead of repeating](N40-slow-answer-passes-for-no-copies.md) changed nothing. A trace showed two causes:

1. The origin proved its copy of every event of the witness, including the 300 that the decider had from it. Single answers had up to 119 kB, and the uplink failed under them. A request now names the witness's entries, and an answer leaves them out.
2. During the failover the shore had no link to the vessel, and took it for cut off. A required site without a link now counts as unanswered while its last report is fresh.

The first change alone made that run pass. The simulator then showed the second cause by crashing a mirror during a request.
