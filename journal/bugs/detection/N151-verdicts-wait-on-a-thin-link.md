# N151: a port's verdicts took 27 s to reach the console over a thin link
- Class: P
- State: open
- Found by: the simulator, default seed 139 of a build shortly before a784b4a7, which numbers its features differently, with and without leaves
- Test: none
- Cost: none, since nothing has changed
- Remaining: alerts of a shore site whose link carries 256 kbit/s can miss P2 at the console. They are listed in the site at once
- Workaround: read the alerts in the site

The site decided within 30 ms. Its link was thin, a mirror's disk was full, and the seed has a burst of copies. What filled the link is not established.
Without leaves, the same seed also served one false alert by node, which is not traced either.

Seed 139 of 0.3.2 has a similar fault, and alerts of up to 66 s. A revoked node of another site dialled the thin one five times a second, which took about a quarter of its link. Proofs then exceeded their timeout of 3.1 s,
and the owner requested each again. Taking the search of a split site away from a revoked node left 3.5 dials a second in a test, and was not kept.
