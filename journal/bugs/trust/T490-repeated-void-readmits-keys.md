# T490: repeating an operator's `--void-history` on a cut-off vessel readmits the keys that it had revoked
- Class: S
- State: fixed
- Found by: an operator tester, a model
- Test: `tests/system/control.rs`: `a_repeated_void_of_an_operator_keeps_the_revocations_that_its_server_lacks`
- Rerun: `repeated_void_of_operator` failed for the tester and passes now
- Cost: `hmesh revoke` of an operator also writes `.retained-revocations-KEY.json`

A `--void-history` record bounds what the key keeps, whoever signs it. The vessel did not know the operator's revocation of a stolen node key, so the repeat retained nothing, and that key became valid again.

The file of [T303](T303-repeated-self-revocation-undoes-commands.md) was used only without `--void-history`. Every revocation of an operator now also notes that operator's revocations, in a second file,
and `--void-history` retains those. A repeat from a machine without that file is T303's remainder.
