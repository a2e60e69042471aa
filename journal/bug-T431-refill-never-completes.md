# T431: a refill that includes expired chunks never completes
- Class: L
- State: open
- Found by: the tester of the final fixes, a model
- Test: expected to fail: `crates/hmesh-proto/src/tests/refill.rs`: `a_refill_completes_without_the_expired_start_of_a_log`, `a_refill_completes_without_the_expired_middle_of_a_log`
- Rerun: `refill_never_completes` fails
- Cost: none
- Remaining: the refill of a vessel that is older than the retention period awaits expired chunks. The vessel then leaves the episodes that need refilled events and name no two hosts to the ring. Alerts of new events without two hosts can be 30 s late during a refill and just after it

The mirror offered expired chunks of a partly expired segment, and never sent them. Since the fix of T365, a vessel awaits the whole offer before it
decides such episodes. Release 0.2.0 refills nothing, so it does not decide them on board either.

Omitting the expired start of each log from the offer, with `subtract_expired`, was tried. It passes the first test, but the check still failed, with 64 of 134,344 entries missing, so it is not included.
Not tried: a mirror that names the chunks which it skips, and that the gateway relays to its site.
