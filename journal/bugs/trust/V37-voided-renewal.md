# V37: a voided renewal is shown as done, and never repeated
- Class: W
- State: partly fixed
- Found by: an independent test on real processes
- Test: `tests/system/renewal.rs`: `a_renewal_that_is_voided_before_a_vessel_has_it_is_sent_again`
- Cost: a hidden file in the authority's directory
- Remaining: until `hmesh renew` is repeated, no problem names the vessel before `certificate_expiry`

`--void-history` of an operator cancelled a renewal that a vessel had not fetched. `hmesh renew` selected by the authority's record, which already had the new expiry.

The command now notes each renewal that it has sent, and the server lists its valid and voided ones. A recorded certificate whose renewal is not valid at the server is sent again.
Retaining renewals in the revocation was rejected, because a thief's would stay too.
