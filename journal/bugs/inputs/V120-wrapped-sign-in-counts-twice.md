# V120: a wrapped Entra sign-in counts twice across the upgrade
- Class: W
- State: fixed
- Found by: an independent test, by a model
- Test: `crates/hmesh-rules/tests/sigma/parsers.rs`: `a_wrapped_sign_in_has_the_mark_of_the_bare_one`
- Cost: a wrapped line with `@id` is not paired with its entry from before any parser read it

A regression of the fix of [V54](V54-sign-in-counts-twice.md), never released. The mark had the time of the header or the shipper, and the shipper's document. Release 0.3.3 had logged the sign-in's own time and object.

With `@id`, the mark is now the identity under the same parser without `@id`, in any envelope.
