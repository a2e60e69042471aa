# V148: Debian's CrowdSec bouncer panics on any 503
- Class: P
- State: fixed
- Found by: an independent test on real processes. Releases 0.3.3 and 0.3.4 have it too
- Test: `tests/system/blocks.rs`: `an_error_for_a_bouncer_has_the_message_field_that_crowdsec_requires`
- Cost: an error body has its text twice
- Remaining: a bouncer exits if its first request fails, whatever the body. The manual says to let a service manager restart it

A node restarted with an empty disk, or alone without a control record, and answered one poll with 503. The bouncer (0.0.25) exited with a nil pointer, and no later block reached the firewall.

The body had only `error`, and CrowdSec's client dereferences `message`. `ApiError` now writes both. It does so on all paths, because a bouncer also gets the errors of authentication.
