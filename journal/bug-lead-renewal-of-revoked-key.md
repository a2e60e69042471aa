# Lead: `ca renew` readmits a key that was revoked through its site authority
- Class: S
- State: partly fixed
- Found by: the operator tester, a model, from reading
- Test: `crates/hmesh-credentials/tests/enrolment.rs`: `a_certificate_of_a_revoked_site_authority_is_not_renewed`; expected to fail: `a_revocation_by_a_copy_of_the_certificate_prevents_a_renewal`
- Rerun: no check exists. A run of the commands on a cluster showed the refusal
- Cost: `hmesh revoke` writes to the CA's directory
- Remaining: the CA does not learn of a revocation that 0.1 made, or that named a copy of the certificate outside its `issued/` directory without `--ca` or `HMESH_CA`
- Upgrade: to make the CA refuse what a site authority revoked under 0.1 has issued, keep those certificates away from `ca renew`, or revoke it again

The fleet's CA signs a renewal itself, so the new certificate no longer names the revoked site authority. The CA is offline, and knew of no revocation.

`hmesh revoke` now copies the certificate to `revoked/` in the CA's directory, and `ca renew` refuses a key or an issuer that is there.
It also writes to the authority that `HMESH_CA` or `--ca` names, wherever the certificate is.

The rest has no fix while the CA is offline. A revocation on another machine, or by 0.1, leaves the CA's directory and the arguments of `ca renew` exactly as they are without it, and then the renewal must succeed.

The nodes cannot refuse such a certificate instead. It could name the former issuer, but a renewal *before* that issuer's revocation must stay valid: that is how the office adopts a node that was enrolled at sea.
Only the clocks of two unconnected machines order the two. A renewal after the revocation, and one before it with a clock that is ahead, are the same bytes, and refusing the second would void an honest node's history.
