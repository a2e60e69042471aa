# V108: a storm stops the expiry of verdicts
- Class: P
- State: fixed
- Found by: reading the code after a soak run
- Test: `crates/hmesh-proto/src/tests/expiry.rs`: `a_delivered_verdict_expires_although_a_storm_s_verdicts_lack_a_receipt`
- Cost: a few dozen bytes of memory for each chunk of verdicts without a receipt

Expiry needs the time of the oldest verdict without a receipt. A node read at most 1,024 chunks for that in a pass, but compared that limit with the number of verdicts, and beyond it expired none.

It now remembers each chunk's time until the receipt arrives, and reads only new chunks. That keeps up with about 1,000 verdicts a second.
