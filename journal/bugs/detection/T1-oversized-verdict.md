# T1: a verdict over 96 KiB is dropped
- Class: L
- State: fixed
- Found by: the rules, stress, history and console testers, models
- Test: `crates/hmesh-proto/src/tests/verdicts.rs`: `an_episode_of_the_largest_entries_has_a_verified_alert`, `a_verdict_under_the_largest_rule_is_small_and_verified_by_whoever_has_had_the_rule`
- Rerun: `oversized_verdict` failed on 0.2 and passes now. `verdict_size:long_entity`, ported to the pack of 0.1, failed on 0.2 and passes now
- Cost: format version 2 gains the rule summary. Every process keeps each large rule that it has known, compressed

An episode of 60 events with a 1,900-byte entity never alerted, and neither did any under a rule that lists thousands of others.
Release 0.2 compressed the rule, which only moved that limit.

A verdict held the whole rule, and its sample held two whole chunk proofs, each with up to 64 entries that repeat the entity. The
decider dropped the result if it exceeded an entry's size.

A sample that is still over 12 KiB now keeps one entry of each of its two nodes. A rule over 8 KiB is replaced by a summary of
bounded size and its digest. A reader finds the rule in its pack, in the stored rules of earlier packs, or in `hmesh verify --rules`.
Without it the alert is listed as unverified, like any under an unknown rule. The path that dropped a verdict is gone.

The same mistake was in three more places. The proof of 512 entries of 16 KiB exceeded one message, so a decider now proves up to 480.
Many large proofs could overflow a connection's queue, so a holder refuses requests while 16 MiB are in flight. And a search
that found no episode took time quadratic in the number of listed rules.
