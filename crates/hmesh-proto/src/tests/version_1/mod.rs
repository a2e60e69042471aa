//! Release 0.1 wrote the files in this directory, with the harness's keys. Never rewrite them.

use hmesh_correlate::{RuleSet, RuleSource};
use hmesh_rules::CorrelationV1;
use hmesh_verdict::{VerdictBody, append_signature};

use super::*;
use crate::{Storage, VerdictError, verify_proof};

/// The fleet in which the files were recorded.
const SITES: &[(&str, usize)] = &[("port", 2), ("vessel", 1)];
const SMALL_PROOF: &[u8] = include_bytes!("small.proof");
const SMALL_ALERT_ID: &str = "c4f800fff539d6850ee5983b412a2d67";

/// Submits `record` to host 0, and restarts it, so that it has to read the stored entry.
fn store_record(fleet: &mut Fleet, record: &[u8]) {
    (fleet.apply_input(0, |mesh, now| mesh.submit_control(now, record))).unwrap();
    fleet.run_for(TIMELY_MS);
    fleet.restart_host(0);
    fleet.run_for(3 * TIMELY_MS);
}

#[test]
fn exported_proofs_are_verified_with_their_alert_ids() {
    let nested_rules = RuleSet::compile(&[RuleSource {
        path: "nested.yml".into(),
        text: include_str!("nested.yml").into(),
    }]);
    let mut large_pack = build_rule_pack(&[(LARGE_RULE, 480)]);
    large_pack[0].text = large_pack[0].text.replace("login_large", "login");
    let cases: [(&[u8], &RuleSet, &str, usize); 4] = [
        (SMALL_PROOF, &RULES, SMALL_ALERT_ID, 3),
        // Its second source is only a digest of withheld events.
        (
            include_bytes!("flood_digest.proof"),
            &RULES,
            SMALL_ALERT_ID,
            5,
        ),
        // A sample, followed by the proof of the remaining evidence.
        (
            include_bytes!("large.proof"),
            &RuleSet::compile(&large_pack).unwrap(),
            "54e511c8156aa06b05fb4b96c50fd83e",
            480,
        ),
        (
            include_bytes!("nested.proof"),
            &nested_rules.unwrap(),
            "e2a761a1b49c2135228a819c27dc66c7",
            3,
        ),
    ];
    for (proof, rules, expected_id, expected_count) in cases {
        let alert = verify_proof(
            crate::Trust::new(AUTHORITY.trust_root().clone()),
            proof,
            Some(rules),
        )
        .unwrap();
        assert_eq!(
            (&*alert.id, alert.evidence.len(), alert.unverified_reason),
            (expected_id, expected_count, None)
        );
    }
}

#[test]
fn a_stored_pack_applies() {
    let mut fleet = Fleet::start(SITES);
    store_record(&mut fleet, include_bytes!("publish.record"));
    let rules = fleet.get_mesh(0).get_rules();
    assert_eq!(rules.find_rule(SMALL_RULE).unwrap().threshold(), 2.0);
}

#[test]
fn a_stored_revocation_applies_with_its_retained_positions() {
    let mut fleet = Fleet::start(SITES);
    let key = build_key(SMALL_RULE, "target");
    // The revocation retains the first of these two events.
    let piece = sign_events(&fleet.get_credentials(1), &key, 0..2);
    fleet.inject_piece(1, 0, &piece);
    fleet.run_for(TIMELY_MS);
    store_record(&mut fleet, include_bytes!("revoke.record"));
    fleet.submit_events(0, &key, 2..3);
    fleet.expect_no_alert(&key, TIMELY_MS);
    fleet.submit_events(0, &key, 3..4);
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn stored_retirements_apply() {
    let mut fleet = Fleet::start(SITES);
    store_record(&mut fleet, include_bytes!("retire_site.record"));
    fleet.stop_host(1);
    store_record(&mut fleet, include_bytes!("retire.record"));
    assert_eq!(fleet.get_mesh(0).get_status().members_enrolled, 1);
    assert_eq!(fleet.count_drops(0, "control_malformed"), 0);
}

#[test]
fn stored_state_is_read() {
    let mut fleet = Fleet::start(SITES);
    fleet.run_for(REPAIR_MS);
    fleet.stop_host(0);
    for (name, value) in [
        ("known-rules", &include_bytes!("known-rules.state")[..]),
        ("members", include_bytes!("members.state")),
        ("sites", include_bytes!("sites.state")),
    ] {
        assert!(fleet.hosts[0].storage.load_state(name).is_some(), "{name}");
        fleet.hosts[0].storage.store_state(name, value.to_vec());
    }
    fleet.restart_host(0);
    assert_eq!(fleet.count_drops(0, "state_unreadable"), 0);
}

#[test]
fn a_stored_settlement_is_read() {
    let entry = "01fea8e7f1df68018f84e7970101f385a1f2e3e5c0afa90113128d6b8b0be509010002";
    let settlement = crate::log::Settlement::decode(&hex::decode(entry).unwrap()).unwrap();
    assert_eq!(
        (
            settlement.retained_from_ms,
            settlement.settled.count_entries()
        ),
        (1_799_576_414_783, 2)
    );
}

/// Returns `body` as release 0.1 signed it.
fn sign_version_1(body: &VerdictBody, credentials: &Credentials) -> Vec<u8> {
    let definition = CorrelationV1::from(body.rule.definition().clone());
    let unsigned = crate::encoding::encode(&(
        (1_u8, definition, &body.key, body.time_ms),
        (
            body.score,
            body.detected_ms,
            body.fact_count,
            body.oldest_ms,
        ),
        (&body.sites, &body.proof, &body.delays_seconds),
    ));
    append_signature(unsigned, credentials)
}

#[test]
fn a_verdict_counts_nested_matches_as_its_release_did() {
    // The correlation, the number of events, the score that release 0.1 gave them, and the result
    // for a verdict of version 2.
    let cases = [
        (
            "type: event_count, rules: [INNER], condition: {gte: 2}",
            4,
            2.0,
            Err(VerdictError::Unsupported),
        ),
        (
            "type: temporal_ordered, rules: [INNER, login]",
            3,
            2.0,
            Err(VerdictError::Unsupported),
        ),
        (
            "type: temporal_ordered, rules: [INNER, INNER]",
            4,
            2.0,
            Ok(true),
        ),
    ];
    let fleet = Fleet::start(SITES);
    let [first, second] = [0, 1].map(|host| fleet.get_credentials(host));
    let inner_key = build_key(SMALL_RULE, "target");
    for (correlation, event_count, score, expected) in cases {
        let correlation = correlation.replace("INNER", SMALL_RULE);
        let mut pack = build_rule_pack(&[(SMALL_RULE, 3)]);
        pack[0].text += &format!(
            "---\ntitle: Outer\nname: outer\n\
             correlation: {{{correlation}, group-by: [user.name], timespan: 1h}}\n"
        );
        let rules = RuleSet::compile(&pack).unwrap();
        let rule = rules.find_rule("outer").unwrap();
        let proof = build_proof(&[
            sign_events(&first, &inner_key, 0..2),
            sign_events(&second, &inner_key, 2..event_count),
        ]);
        let mut body = VerdictBody {
            rule: rule.clone(),
            key: rule.build_key(&["target"]).unwrap(),
            time_ms: START_MS + i64::from(event_count) - 1,
            score,
            // A larger count would declare the proof a sample.
            fact_count: event_count.into(),
            ..build_verdict(&inner_key, proof)
        };
        let verify = |verdict: Vec<u8>| {
            let trust = crate::Trust::new(AUTHORITY.trust_root().clone());
            verify_proof(trust, &verdict, Some(&rules)).map(|alert| alert.verified)
        };
        assert_eq!(
            verify(sign_version_1(&body, &first)),
            Ok(true),
            "{correlation}"
        );
        assert_eq!(verify(body.clone().sign(&first)), expected);
        body.score += 1.0;
        assert_eq!(
            verify(sign_version_1(&body, &first)),
            Err(VerdictError::Unsupported)
        );
    }
}
