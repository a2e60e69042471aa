//! Release 0.3.0 wrote the files in this directory, with the harness's keys. Never rewrite them.

use hmesh_verdict::Verdict;

use super::AUTHORITY;
use crate::{Trust, verify_proof};

#[test]
fn a_stored_verdict_keeps_its_alert_id_and_its_signed_flag() {
    let proof = include_bytes!("retroactive.proof");
    assert_eq!(
        Verdict::decode(proof).unwrap().body.is_retroactive,
        Some(true)
    );
    let alert = verify_proof(Trust::new(AUTHORITY.trust_root().clone()), proof, None).unwrap();
    assert_eq!(
        (&*alert.id, alert.evidence.len(), alert.unverified_reason),
        ("9c5b100f849ec6cc48d6196c82e07113", 2, None)
    );
}
