# N61: alerts by node wait for the end of an index's rebuild
- Class: P
- State: open
- Found by: reading the code
- Test: none
- Cost: none, since nothing has changed
- Remaining: while a site rebuilds its indexes, as after the upgrade to 0.3.1, an episode with two sources only by node is not decided. None is lost

A holder's answer to a [request for copies](../../design/awaiting-copies.md) is partial until its whole index is [rebuilt](../../design/postings.md#the-rebuild), even if the witness's events are all new.
A rebuild derives about 100,000 entries a second. At that rate a port with 1.5 billion entries needs about four hours; no rebuild of that size was run.

The answer could be complete once the rebuild has reached the witness's oldest event. That was not attempted.
