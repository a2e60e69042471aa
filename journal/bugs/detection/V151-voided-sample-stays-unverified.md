# V151: a sampled alert stays unverified after one of its sources is voided
- Class: P
- State: partly fixed
- Found by: an independent test. 0.3.4 has it too
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `void_facts_confirm_no_sampled_verdict`, and the expected failure `void_facts_confirm_no_sampled_verdict_at_an_owner_without_their_log`
- Cost: a lookup in the revoked positions for each fact that checks a sample
- Remaining: with six ports, 3 of 12 alerts stay unverified. By the code, an owner knows a position as revoked only if it holds that site's logs
- Workaround: none

A source of 40 sampled verdicts was revoked with `--void-history` before the console had completed them. Up to 13 alerts stayed unverified, although their episodes held without that source.

An owner empties its index at the revocation, but can then receive void facts again. How they arrive has not been traced. A decision discards them at its proofs.
The check of a sample has no proofs, so it confirmed the old verdict, which no console can complete, and the episode was not decided again.

The check now ignores the facts that its node knows as revoked. With three ports, 3 of 6 alerts stayed unverified before, and none does now.
