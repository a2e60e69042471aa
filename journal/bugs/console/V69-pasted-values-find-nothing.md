# V69: lookups and searches find nothing for values as people paste them, or as the log has them
- Class: W
- State: partly fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-alerts/web/tests/search.test.js`; `crates/hmesh-alerts/src/tests/incidents.rs`: `the_search_recognises_pasted_values`
- Cost: a lookup of an account with a domain, or of a host's full name, scans each site twice. A search for a network shorter than /8 reads every incident
- Remaining: a lookup of a host's full name in any field finds its events only if one of them has the full name. Otherwise the page links to a lookup of `host.name`

The lookup, the incident search and `hmesh entity --values` each had their own idea of a value, and none knew that inputs split `CORP\ops`, or that `hmesh.account` drops any domain.

All three now use `Indicator`. It also removes the punctuation of a sentence, an IPv6 zone and sshd's byte escapes, and gives an account's spelling from the function that derives `hmesh.account`. A holder's scan compares `user.name` without its domain too.
The search's trigram index cannot express a network or "is a host", so it selects candidates by a prefix, and each is then compared exactly. The index is unchanged.

A first label is not searched for blindly in a lookup of any field: `mail.evil.example` would return every event of the fleet's own host `mail`. The lookup adds the host once an event shows the full name in `host.name`, and the page otherwise links to it.
An address such as `info@evil.example` does match the account `info`. The reply names that spelling.

The form showed an entity's first field, which for a site-local one is the site. It now shows the other.
