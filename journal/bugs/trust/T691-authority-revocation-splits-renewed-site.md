# T691: revoking a site authority splits a site of renewed nodes
- Class: L
- State: fixed
- Found by: an operator tester, a model
- Test: `crates/hmesh-proto/src/tests/renewal.rs`: `renewed_nodes_stay_members_when_their_former_issuer_is_revoked`
- Rerun: `renewed_site_splits` and `:port` failed for the tester and pass now
- Cost: a probe to a silent member carries a certificate. The format is unchanged

Two nodes that `peers` did not list were renewed, and their former issuer was revoked. Each then took itself for the whole site, also after a restart, and attacks on both raised no alert on board.

Members exchanged certificates only when they had no shared key, and a renewal keeps the key. So each removed the other, with its address, by a certificate that was no longer in use.

A renewal needs a restart, after which every member is silent. A probe to a silent member now carries the certificate. A node that was down during a peer's renewal may still remove that peer, whose next ping enrols it again.
