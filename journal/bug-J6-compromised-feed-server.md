# J6: a compromised feed server or gateway withholds or invents evidence
- Class: S
- State: open
- Found by: a model that read the journal
- Test: `crates/hmesh-proto/src/tests/feeds.rs`: expected to fail: `invented_facts_never_make_a_huge_alert`, and in `known_bugs.rs`: `a_feed_server_cannot_withhold_the_evidence_of_its_site`
- Rerun: none; it needs a modified peer
- Cost: none
- Remaining: until it is revoked, such a node can withhold a site's evidence, delay alerts with forged copies, and raise an unverified alert after which the owner stops evaluating the episode (P7)

An owner proves every fact of a witness of up to 480, and only a sample of a larger one. So a feed server can invent the rest.

Proving 480 evenly spread facts of a larger witness was tried. It stops the test's invented alert. But after an outage an honest owner then requested 78 chunks
over the satellite instead of 2, and `an_owner_waits_for_the_chunks_that_it_requested_first` failed, so it was dropped. Exempting vessels' facts would protect little, because
a mirror could invent those.

Nothing was tried against withholding. Noticing withheld evidence needs a second feed of each site.
