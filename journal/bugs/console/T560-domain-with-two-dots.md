# T560: a domain that ends in `..` has an empty entity page
- Class: W
- State: fixed
- Found by: a lead of an earlier tester, a model
- Test: `crates/hmesh-alerts/src/tests/mesh_view.rs`: `the_entity_of_a_domain_with_two_trailing_dots_has_its_key`
- Rerun: the lead has no check
- Cost: none known

A domain's canonical form lacks one trailing dot, so an alert about `a.example..` shows `a.example.`. Lookups removed a dot again, and read the events of `a.example`. The entity page,
the incident's activity and the watchlist's exclusion all used that wrong key.

Keys are unchanged, because proofs depend on them. An incident's entity now gets its own key. A user's query with a trailing dot is ambiguous, and reads both.
