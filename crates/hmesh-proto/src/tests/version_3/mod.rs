//! Releases 0.3.0 and 0.3.2 wrote the files in this directory, with the harness's keys. Never rewrite them.

use hmesh_verdict::{UNCONFIRMED_REASON, Verdict};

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

#[test]
fn a_stored_block_and_unblock_keep_their_values() {
    let mut fleet = super::Fleet::start(&[("port", 1)]);
    for record in [
        &include_bytes!("block.record")[..],
        include_bytes!("unblock.record"),
    ] {
        (fleet.apply_input(0, |mesh, now| mesh.submit_control(now, record))).unwrap();
    }
    let table = crate::BlockTable::new(fleet.get_mesh(0).read_blocks().unwrap(), |_| false);
    let blocks = table.iter_blocks("source.ip", fleet.now.unix_ms);
    let blocks =
        blocks.map(|(value, record)| (value, &*record.list.reason, &*record.site_names[0]));
    assert_eq!(
        Vec::from_iter(blocks),
        [("198.51.100.0/24", "scanner", "port")]
    );
}

#[test]
fn the_stored_evidence_of_an_alert_keeps_its_form_and_its_link() {
    let proof = include_bytes!("evidence_of.proof");
    let body = Verdict::decode(proof).unwrap().body;
    let mut entries = body.proof.iter_entries().map(|(_, entry)| entry);
    let entry = entries.find(|entry| entry[20] == 130).unwrap();
    let observation = hmesh_log::decode_observation(entry).unwrap();
    assert_eq!(hmesh_log::encode_observation(&observation), entry);
    let alert = verify_proof(Trust::new(AUTHORITY.trust_root().clone()), proof, None).unwrap();
    // The proof lacks the followed verdict. Each other defect would give another reason.
    assert_eq!(
        (&*alert.id, alert.unverified_reason.as_deref()),
        ("ebd523c7bbc8fff819560342404d3544", Some(UNCONFIRMED_REASON))
    );
    let item = &alert.evidence[0];
    assert_eq!(item.evidence_of, ["0b09e036e703a36dcdc374c182f40292"]);
    assert_eq!(
        (&*item.node, &*item.site, item.attested_by.as_deref()),
        ("vessel-0", "vessel", Some("port-a-2"))
    );
}
