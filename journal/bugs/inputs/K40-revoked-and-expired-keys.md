# K40: edited lines, revoked proofs and expired certificates pass as valid
- Class: S
- State: fixed
- Found by: an earlier round's tester, a model
- Test: `crates/hmesh-runtime/src/line_store.rs`: `an_edit_shows_as_altered_and_a_record_without_this_nodes_code_as_unchecked`; `tests/system/console.rs`: `verify_accepts_only_an_intact_proof_under_a_known_rule`; `tests/system/node/rule_packs.rs`: `the_open_connections_of_a_node_end_when_its_certificate_expires`; `crates/hmesh-proto/src/tests/control.rs`: `an_expired_operator_cannot_backdate_a_record`
- Rerun: `promise_altered_lines` and `promise_revoked_proof` pass on 0.2
- Cost: none known

Release 0.2 had fixed all four. Stored lines carry an authentication code. `hmesh verify --revocations` refuses voided evidence, and without that file it says that it
checked no revocation. Open connections end when a certificate expires, and a server judges an operator's expiry by its own clock.
