# V38: padding keeps a lookup's entity out of the audit trail
- Class: S
- State: fixed
- Found by: an independent test on real processes
- Test: `crates/hmesh-runtime/src/http/audited_requests.rs`: `a_padded_lookup_is_recorded_with_its_entity_or_refused`
- Cost: an audited request with hundreds of parameters gets 414

With 700 `&` before `field` and `value`, the lookup was answered, and its record had only the padding.

The target was cut at 700 bytes, which was assumed to exceed any valid one.

A longer target is now recorded from its decoded parameters, each with at most 256 bytes of its value. If that is still too long, the request is refused.
