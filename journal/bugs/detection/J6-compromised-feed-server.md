# J6: a compromised feed server or gateway withholds or invents evidence
- Class: S
- State: a limit
- Found by: a model that read the journal
- Test: `crates/hmesh-proto/src/tests/feeds.rs`: `a_huge_alert_from_invented_facts_stays_unverified`, `a_feed_server_can_withhold_only_the_evidence_of_its_own_site`
- Cost: none
- Remaining: until it is revoked, a gateway or feed server can withhold its site's evidence, delay alerts with forged copies, and raise an alert that is listed as unverified

There are two pairs of histories. A site's only gateway withholds events, or the site had none. A sampled verdict's other evidence was invented, or was lost with its disks. The shore has the same inputs within each pair.
It raises no alert for the first, and lists the second as unverified.

## Until 0.2.3

An owner proves every fact of a witness of up to 480, and only a sample of a larger one. So a feed server can invent the rest.

Two fixes were tried. Proving 480 evenly spread facts of a larger witness stops the test's invented alert, and so does proving all of them in pages of 480. But after an outage an honest owner then
requested 78 or 138 chunks over the satellite instead of 2, and `an_owner_waits_for_the_chunks_that_it_requested_first` failed.

No change of the owner can prevent the alert, because the compromised node can sign a sampled verdict itself. The console sees the same bytes, and gets the same empty pages, as for an honest verdict whose other
evidence was lost with its disks. P5 requires that one to be listed. Such a node can also sign invented events of its own, and so raise a verified alert.

Owners already rank a site's servers differently, so withholding hides an episode only if all owners of its key use that server, as they must in a site with one. Feeding an owner from its own site's mirror was tried.
The withholding test then passed. But the same server hid the episode again by withholding its logs from the mirrors, and in several honest scenarios nothing was settled any more.

Where all of a site's traffic passes one node, as at a gateway or a site's only server, there is no fix. That node can behave exactly as it would if its site had never seen the events, and in that execution no alert may be raised.
