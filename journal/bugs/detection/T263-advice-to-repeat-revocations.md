# T263: the upgrade guide advises a repeated revocation under 0.1, which can void history
- Class: L
- State: fixed
- Found by: a review of the documents
- Test: none, as the fault is in the guide and in release 0.1
- Rerun: not run; `Trust::revoke_key` of 0.1 keeps the intersection of two revocations, which is T34
- Cost: the keys that a voided operator had revoked are valid from the upgrade until their revocations are repeated
- Upgrade: repeat such revocations as soon as the first site runs 0.2, and not under 0.1

The guide said to repeat a voided operator's revocations before the upgrade. Under 0.1 that voids whatever the second server lacks, for example after a new disk or at a node with a shorter history.
The upgrade does not bring it back, because the first revocation is then void and the second is an upper bound. Under 0.2 the site and its mirrors retain what they hold.
