# T431: a refill that includes expired chunks never completes
- Class: L
- State: fixed
- Found by: the tester of the final fixes, a model
- Test: `crates/hmesh-proto/src/tests/refill.rs`: `a_refill_that_no_mirror_can_complete_delays_no_alert_and_ends_when_it_has_expired`, `a_refill_completes_without_the_expired_start_of_a_log`, `a_refill_completes_if_a_restarted_mirror_has_deleted_its_missing_part`
- Cost: an announcement carries one more number
- Remaining: while no mirror has the missing part, and until the refill's newest event expires, scores on board answer 503 for windows that reach that event. While the vessel is also cut off, its episodes that need refilled events and name no two hosts wait for the heal

A connected vessel no longer waits for its refill beyond the 30 s of any backlog. It asks the key's owner, which has what the mirrors have ([gaps](../../design/gaps.md)). The offer now states its newest event time, so the refill ends when that has expired.

What remains has two histories: the missing entries have expired, or a mirror that is down has them.

## Until 0.2.3

The mirror offered expired chunks of a partly expired segment, and never sent them. Since the fix of T365, a vessel awaits the whole offer before it
decides such episodes.

A server now names the chunks that it skips as expired, and a mirror names those that it leaves out of an offer for their age or has deleted. A gateway does the same for chunks that it refuses as
expired. Each node stops awaiting them, tells its neighbours, and stores them, since a node that was down can bring the old offer back. The message changes only what is awaited, so it hides no entry.
An omitted original now precedes the retention period by more than a timespan, and its copy is as old. Deciders already ignore such witnesses without two hosts, so no copy becomes a second source.

A restarted mirror had forgotten what it deleted. It now stores that, and a gateway's request includes what its refill still awaits. The mirror uses the record only
if the vessel's retention period starts after all that it has deleted, since otherwise another mirror may still have those entries.

A mirror that never held the entries knows nothing of them. The vessel gets the same answer if they have not expired and another mirror that has them is down. In that case an entry can be the original of a
copy on board, and deciding would raise a false alert. Only event times in the offer could tell the two apart.

A prototype sent them in a new message, by hour. The gateway stored them, and ended the wait once an hour had expired. It passed the expected-failure test and the other tests of refills. But only the gateway had the times, and in one of three
runs in which a node of the vessel also lost its disk, the refill never completed. The mirror also read every offered chunk in one step, before it sent any. A full fix must relay the times and read them in slices, so a fix exists in principle. There was
no time to build it and test it against earlier releases.

An earlier attempt omitted the expired start of each log from the offer, and left 64 of 134,344 entries missing in the check.
