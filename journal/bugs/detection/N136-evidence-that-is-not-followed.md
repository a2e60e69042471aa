# N136: some evidence of an alert is not followed
- Class: L
- State: open
- Found by: the design of [`evidence-of`](../../design/evidence-of.md)
- Test: `crates/hmesh-proto/src/tests/alert_evidence.rs`: `every_event_of_a_huge_witness_is_followed`, an expected failure
- Cost: none
- Remaining: a missed alert of a rule with `evidence-of`, in the cases below

1. A decider proves only a sample of a witness of over 480 facts, and derives evidence from that. The console later lists all events.
2. A verdict of over 12 KiB carries a sample. Its decider derives everything, but a holder has only the sample: for a later pack, after the loss of the decider's disk, and in a notice.
3. A notice to a shore site is sent once, and only if the decider's link ends in that site. Without it, the site lacks the evidence of its site-local entities. The built-in followers have none.
4. A site on release 0.2 derives nothing from its own verdicts.

For 1 and 2, a holder would have to fetch the rest as the console does.
