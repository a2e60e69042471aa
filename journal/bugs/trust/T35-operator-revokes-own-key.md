# T35: an operator's revocation of its own key stays on one server
- Class: S
- State: fixed
- Found by: the operator tester, a model
- Test: `crates/hmesh-proto/src/tests/revocation.rs`: `an_operator_s_revocation_of_its_own_key_reaches_every_host`; `crates/hmesh-proto/src/tests/parts/control.rs`: `a_key_that_revokes_itself_cannot_retain_more_later_in_any_order`
- Rerun: `operator_self_revocation` failed before and passes now
- Cost: none known

The record is a new log of the key that it revokes. Revoked logs were left out of the hash that peers compare, so nobody fetched it.

Every revocation is now stored, hashed and relayed, whoever signed it, and [one function](T39-voided-operator.md) says which are in force.
A key's own revocation is an upper bound, so a thief cannot retain more with a second one.
