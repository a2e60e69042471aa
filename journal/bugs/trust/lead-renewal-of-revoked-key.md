# Lead: `ca renew` readmits a key that was revoked through its site authority
- Class: S
- State: fixed
- Found by: the operator tester, a model, from reading
- Test: `crates/hmesh-credentials/tests/enrolment.rs`: `a_revocation_by_a_copy_of_the_certificate_prevents_a_renewal`, `a_certificate_of_a_revoked_site_authority_is_not_renewed`; `tests/system/enrolment.rs`: `key_generated_on_a_node_is_enrolled_at_sea_and_renewed_ashore`
- Cost: renewing a site authority's certificate with another authority needs `--revocations FILE`
- Remaining: a file that was downloaded before the revocation does not show it

The fleet's CA signs a renewal itself, so the new certificate no longer names the revoked site authority. The CA is offline, and knew of no revocation.

`hmesh revoke` now copies the certificate to `revoked/` in the CA's directory, and `ca renew` refuses a key or an issuer that is there.
It also writes to the authority that `HMESH_CA` or `--ca` names, wherever the certificate is.

The rest has no fix while the CA is offline. A revocation on another machine, or by 0.1, leaves the CA's directory and the arguments of `ca renew` exactly as they are without it, and then the renewal must succeed.

The nodes cannot refuse such a certificate instead. It could name the former issuer, but a renewal *before* that issuer's revocation must stay valid: that is how the office adopts a node that was enrolled at sea.
Only the clocks of two unconnected machines order the two. A renewal after the revocation, and one before it with a clock that is ahead, are the same bytes, and refusing the second would void an honest node's history.

## Release 0.3

The CA stays offline, but gets the missing input: `ca renew` refuses to replace a site authority as the issuer unless it is given the signed records of `GET /v1/control/revocations`. Other renewals need no file, because a revocation of the key itself still applies to the new certificate.
