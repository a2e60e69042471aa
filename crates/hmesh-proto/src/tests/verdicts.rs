//! False verdicts, large verdicts, and attempts to keep a true one from the console.

use hmesh_correlate::{Observation, ObservedField, RuleSet, RuleSource};
use hmesh_rules::MAX_LISTED_RULES;
use hmesh_verdict::VerdictBody;

use super::*;
use crate::{VerdictError, verify_proof};

const FORGER: HostIndex = 0;

impl Fleet {
    /// Makes `host` sign `body` and append it to its own verdict log.
    pub(super) fn log_verdict(&mut self, host: HostIndex, body: VerdictBody) {
        self.apply_input(host, |mesh, now| {
            mesh.advance_clock(now);
            mesh.context.append_entries(
                mesh.context.identity.site,
                Stream::Verdict,
                [body.sign(&mesh.context.credentials)],
            );
        });
    }

    pub(super) fn list_quarantine_reasons(&self) -> Vec<String> {
        (self.hosts[self.console].outcomes.values())
            .filter_map(|outcome| match outcome {
                VerdictOutcome::Quarantined { reason, .. } => Some(reason.clone()),
                _ => None,
            })
            .collect()
    }

    /// Submits the events `0..threshold`, a third to each of `origins`.
    pub(super) fn submit_large_episode(&mut self, key: &Key, origins: [HostIndex; 3]) {
        let share = get_rule(key).threshold() as u32 / 3;
        for (origin, index) in origins.into_iter().zip(0..) {
            self.submit_events(origin, key, index * share..(index + 1) * share);
        }
    }
}

#[test]
fn a_verdict_with_a_false_proof_is_quarantined_and_blocks_no_true_one() {
    type Forgery = fn(&mut VerdictBody, &Credentials);
    let forgeries: [(Forgery, VerdictError); 5] = [
        (|body, _| body.fact_count = 2, VerdictError::Unsupported),
        (
            |body, _| body.proof.merge(body.proof.clone()),
            VerdictError::Unsupported,
        ),
        (
            |body, forger| {
                body.proof = build_proof(&[
                    sign_events(forger, &body.key, 0..2),
                    sign_events(forger, &body.key, 2..3),
                ])
            },
            VerdictError::Unsupported,
        ),
        (
            |body, _| {
                let mut altered = body.proof.chunks[0].clone();
                altered.entries = encode_contributions(&build_contributions(&body.key, [2]));
                body.proof.chunks.push(altered);
            },
            VerdictError::InvalidProof,
        ),
        (
            |body, forger| {
                let entries = encode_contributions(&build_contributions(&body.key, [2]));
                body.proof.merge(build_proof(&[sign_piece(
                    forger,
                    body.proof.chunks[0].chunk.log,
                    entries,
                )]));
            },
            VerdictError::InvalidProof,
        ),
    ];
    for (forge, expected_error) in forgeries {
        let mut fleet = Fleet::start(&[("port", 3)]);
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(1, &key, 0..1);
        fleet.submit_events(2, &key, 1..2);
        let mut body = build_verdict(&key, fleet.prove_own_evidence(&[1, 2]));
        forge(&mut body, &fleet.get_credentials(FORGER));
        fleet.log_verdict(FORGER, body);
        fleet.expect_no_alert(&key, TIMELY_MS);
        assert_eq!(
            fleet.list_quarantine_reasons(),
            [expected_error.to_string()]
        );

        fleet.suppress_own_verdicts(FORGER);
        fleet.submit_events(2, &key, 2..3);
        fleet.expect_alert(&key, TIMELY_MS);
    }
}

#[test]
fn a_false_sample_or_an_invented_rule_is_never_verified_and_blocks_no_true_verdict() {
    let lenient_rules = RuleSet::compile(&build_rule_pack(&[(SMALL_RULE, 2)])).unwrap();
    for has_invented_rule in [false, true] {
        let mut fleet = Fleet::start(&[("port", 3)]);
        let key = build_key(SMALL_RULE, "target");
        fleet.submit_events(1, &key, 1..2);
        fleet.submit_events(2, &key, 2..3);
        let mut body = build_verdict(&key, fleet.prove_own_evidence(&[1, 2]));
        if has_invented_rule {
            body.rule = lenient_rules.rules()[0].clone();
            (body.score, body.fact_count) = (2.0, 2);
        }
        fleet.log_verdict(FORGER, body);
        fleet.run_for(REPAIR_MS);
        assert_eq!(fleet.hosts[fleet.console].outcomes.len(), 1);
        assert!((0..=fleet.console).all(|host| !fleet.has_verified_alert(host, &key)));

        fleet.suppress_own_verdicts(FORGER);
        fleet.submit_events(2, &key, 3..4);
        fleet.expect_alert(&key, TIMELY_MS);
    }
}

#[test]
fn no_bit_of_an_exported_verdict_can_be_changed() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    let verdict =
        build_verdict(&key, fleet.prove_own_evidence(&[0, 1])).sign(&fleet.get_credentials(0));
    let verify = |bytes: &[u8]| {
        verify_proof(
            crate::Trust::new(AUTHORITY.trust_root().clone()),
            bytes,
            Some(&RULES),
        )
    };
    assert!(verify(&verdict).unwrap().verified);
    for index in 0..verdict.len() {
        let mut altered = verdict.clone();
        altered[index] ^= 1 << (index % 8);
        assert!(verify(&altered).is_err(), "byte {index} is not protected");
    }
}

#[test]
fn the_console_completes_a_large_verdict_from_every_site_involved() {
    let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 2), ("vessel", 2)]);
    for (rule, event_count) in [(LARGE_RULE, 480), (HUGE_RULE, 900)] {
        let key = build_key(rule, "target");
        fleet.submit_large_episode(&key, [1, 3, 5]);
        fleet.run_until(TIMELY_MS, |fleet| {
            !fleet.list_alerts(fleet.console, &key).is_empty()
        });
        let alert = fleet.list_alerts(fleet.console, &key)[0];
        assert!(!alert.verified && alert.evidence.len() < event_count);
        assert_eq!(
            (alert.score, alert.evidence_count),
            (event_count as f64, event_count as u64)
        );
        // An echo after the decision must not undo the two-source test.
        fleet.submit_events(FORGER, &key, 0..event_count as u32);
        fleet.expect_alert(&key, 15_000);
        let outcomes = fleet.hosts[fleet.console].outcomes.values();
        let outcomes = outcomes.filter(|outcome| **outcome != VerdictOutcome::Duplicate);
        for outcome in outcomes.filter(|outcome| outcome.is_final()) {
            let VerdictOutcome::Accepted { alert, proof } = outcome else {
                panic!("{outcome:?}")
            };
            assert_eq!(alert.evidence.len() as f64, alert.threshold);
            assert_eq!(
                verify_proof(
                    crate::Trust::new(AUTHORITY.trust_root().clone()),
                    proof,
                    Some(&RULES)
                )
                .as_ref(),
                Ok(alert)
            );
        }
    }
}

#[test]
fn a_sample_is_completed_from_evidence_that_no_holder_has_indexed() {
    let mut fleet = Fleet::start(&[("port", 2), ("vessel", 3)]);
    let key = build_key(HUGE_RULE, "target");
    fleet.network.isolated = [2, 3, 4].into();
    fleet.submit_large_episode(&key, [2, 3, 4]);
    fleet.run_for(TIMELY_MS);
    // The shore receives the evidence under a pack that lacks its rule.
    super::control::publish_threshold(&mut fleet, 0, 3);
    fleet.run_for(TIMELY_MS);
    fleet.network.isolated.clear();
    fleet.expect_alert(&key, 3 * REPAIR_MS);
}

#[test]
fn a_true_sample_that_misstates_where_its_evidence_lies_is_still_verified() {
    let mut fleet = Fleet::start(&[("port", 4)]);
    let key = fleet.find_key_decided_by(FORGER, LARGE_RULE);
    fleet.submit_large_episode(&key, [1, 2, 3]);
    let mut body = build_verdict(&key, fleet.prove_own_evidence(&[2, 3]));
    body.sites.clear();
    body.oldest_ms = START_MS + 160;
    fleet.log_verdict(FORGER, body);
    fleet.expect_alert(&key, REPAIR_MS);
}

#[test]
fn no_single_holder_can_keep_a_verdict_from_the_console() {
    for holder in 0..3 {
        let mut fleet = Fleet::start(&[("port", 3)]);
        let (key, console) = (
            fleet.find_key_decided_by((holder + 1) % 3, SMALL_RULE),
            fleet.console,
        );
        fleet.add_filter(holder, move |recipient, payload| {
            recipient != console || !matches!(payload, Payload::Pieces(..))
        });
        fleet.submit_events(1, &key, 0..2);
        fleet.submit_events(2, &key, 2..3);
        fleet.expect_alert(&key, TIMELY_MS);
    }
}

#[test]
fn two_verdict_entries_at_one_position_cancel_nothing() {
    let mut fleet = Fleet::start(&[("vessel", 3), ("port", 1)]);
    let (forger, key) = (2, fleet.find_key_decided_by(2, SMALL_RULE));
    let credentials = fleet.get_credentials(forger);
    fleet.suppress_own_verdicts(forger);
    // The shore gets a malformed entry, and the vessel's deciders a valid verdict.
    fleet.inject_piece(0, 3, &sign_verdict_log(&credentials, 1, b"malformed"));
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    let verdict = build_verdict(&key, fleet.prove_own_evidence(&[0, 1])).sign(&credentials);
    fleet.inject_piece(forger, 0, &sign_verdict_log(&credentials, 1, &verdict));
    fleet.expect_alert(&key, TIMELY_MS);
    // The gateway sends the refused entry again after 0.5 and 1.2 s, while the new mirror asks the vessel for copies.
    assert_eq!(fleet.count_drops(3, "record_conflict"), 3);
    assert_eq!(
        fleet.list_quarantine_reasons(),
        [VerdictError::Malformed.to_string()]
    );
}

#[test]
fn a_verdict_that_exists_only_as_a_notice_reaches_the_console() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("vessel", 1)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.suppress_own_verdicts(FORGER);
    fleet.submit_events(1, &key, 0..2);
    fleet.submit_events(2, &key, 2..3);
    let verdict =
        build_verdict(&key, fleet.prove_own_evidence(&[1, 2])).sign(&fleet.get_credentials(FORGER));
    let (site, verdict) = (fleet.get_identity(2).site, verdict.into());
    fleet.inject_payload(
        FORGER,
        1,
        Payload::Message(Message::Notice { site, verdict }),
    );
    fleet.run_until(TIMELY_MS, |fleet| fleet.has_verified_alert(2, &key));
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn a_node_reports_a_verdict_after_its_sync_and_a_console_at_once() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    for host in [2, fleet.console] {
        fleet.hosts[host].is_disk_stalled = true;
    }
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..4);
    fleet.expect_alert(&key, TIMELY_MS);
    fleet.run_for(TIMELY_MS);
    assert!(!fleet.has_verified_alert(2, &key));
    fleet.hosts[2].is_disk_stalled = false;
    fleet.run_until(TIMELY_MS, |fleet| fleet.has_verified_alert(2, &key));
}

#[test]
fn an_episode_of_the_largest_entries_has_a_verified_alert() {
    let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 1)]);
    for (index, origins) in [[0, 1], [0, 2]].into_iter().enumerate() {
        let key = build_key(LARGE_RULE, &index.to_string().repeat(2000));
        for (origin, event_ids) in origins.into_iter().zip([0..256, 256..480]) {
            let contributions = build_contributions(&key, event_ids);
            let mut observations = Vec::from_iter(contributions.iter().map(build_observation));
            for observation in &mut observations {
                let field = observation.fields[0].clone();
                let other_fields = (1..8).map(|tag| ObservedField {
                    tag,
                    ..field.clone()
                });
                observation.fields.extend(other_fields);
            }
            fleet.submit_observations(origin, &observations);
        }
        fleet.expect_alert(&key, REPAIR_MS);
    }
}

/// Returns a pack whose small rule has `threshold`, and lists the most rules that it may.
fn build_largest_pack(threshold: u32) -> Vec<RuleSource> {
    let mut sources = build_rule_pack(&[(SMALL_RULE, threshold)]);
    let names = Vec::from_iter(
        (1..MAX_LISTED_RULES).map(|index| format!("r{}", blake3::hash(&index.to_le_bytes()))),
    );
    let text = &mut sources[0].text;
    *text = text.replace("[login]", &format!("[login, {}]", names.join(", ")));
    for name in names {
        *text += &format!(
            "---\ntitle: {name}\ndetection: {{selection: {{event.code: 1}}, condition: selection}}\n"
        );
    }
    sources
}

#[test]
fn a_verdict_under_the_largest_rule_is_small_and_verified_by_whoever_has_had_the_rule() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let (key, console) = (build_key(SMALL_RULE, "target"), fleet.console);
    let sources = build_largest_pack(3);
    let rules = RuleSet::compile(&sources).unwrap();
    fleet
        .submit_command(0, ControlCommand::PublishRules(sources))
        .unwrap();
    fleet.run_for(TIMELY_MS);
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);

    let Some(VerdictOutcome::Accepted { alert, proof }) =
        fleet.hosts[console].outcomes.values().next().cloned()
    else {
        panic!("the verdict is quarantined")
    };
    assert!(proof.len() < 2048, "{} bytes", proof.len());
    let verify = |rules| {
        let trust = crate::Trust::new(AUTHORITY.trust_root().clone());
        verify_proof(trust, &proof, Some(rules)).unwrap()
    };
    assert_eq!(verify(&rules), alert);
    let unverified = verify(&RULES);
    assert!(!unverified.verified);
    assert_eq!(
        (unverified.id, unverified.entity, unverified.sources),
        (alert.id, alert.entity, alert.sources)
    );

    super::control::publish_threshold(&mut fleet, 0, 4);
    fleet.run_for(TIMELY_MS);
    fleet.hosts[console].outcomes.clear();
    fleet.restart_host(console);
    fleet.expect_alert(&key, TIMELY_MS);
}

/// Signs a verdict under `sources` after a rename of the small rule and of its detection rule. Returns
/// whether the renamed files verify it, with `extra_text` added.
fn is_verified_after_rename(sources: Vec<RuleSource>, extra_text: &str) -> bool {
    is_verified_under_name(sources, "logon", extra_text)
}

/// Like [`is_verified_after_rename`], where the detection rule gets `detection_name`.
fn is_verified_under_name(
    mut sources: Vec<RuleSource>,
    detection_name: &str,
    extra_text: &str,
) -> bool {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    let mut body = build_verdict(&key, fleet.prove_own_evidence(&[0, 1]));
    let mut definition = RuleSet::compile(&sources).unwrap().rules()[0]
        .definition()
        .clone();
    (definition.name, definition.rules[0].name) = ("renamed".into(), detection_name.into());
    body.rule = hmesh_correlate::Rule::new(definition).unwrap().into();
    let verdict = body.sign(&fleet.get_credentials(0));

    let text = &mut sources[0].text;
    *text = (text.replace("login", detection_name))
        .replace("name: small", "name: renamed")
        .replace(&format!("hmesh-id: {detection_name}"), "hmesh-id: login")
        + extra_text;
    let trust = crate::Trust::new(AUTHORITY.trust_root().clone());
    let rules = RuleSet::compile(&sources).unwrap();
    verify_proof(trust, &verdict, Some(&rules))
        .unwrap()
        .verified
}

#[test]
fn a_rule_directory_verifies_a_proof_under_original_names_that_select_no_other_rule() {
    let sources = build_rule_pack(&[(SMALL_RULE, 3)]);
    assert!(is_verified_after_rename(sources.clone(), ""));
    let other_rule =
        "---\ntitle: login\ndetection: {selection: {event.code: 1}, condition: selection}\n";
    assert!(!is_verified_after_rename(sources, other_rule));
}

#[test]
fn a_rule_directory_verifies_a_proof_under_a_large_rule_that_alone_was_renamed() {
    assert!(is_verified_under_name(build_largest_pack(3), "login", ""));
}

#[test]
fn a_stamped_directory_verifies_a_proof_under_a_renamed_large_rule() {
    let stamped = hmesh_rules::stamp_sources(&build_largest_pack(3)).unwrap();
    assert!(is_verified_after_rename(stamped, ""));
}

#[test]
fn a_sample_is_completed_after_its_rule_has_left_the_pack() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let key = build_key(LARGE_RULE, "target");
    fleet.submit_large_episode(&key, [0, 1, 2]);
    fleet.run_for(1000);
    assert!(!fleet.list_alerts(fleet.console, &key).is_empty());
    super::control::publish_threshold(&mut fleet, 0, 3);
    fleet.run_for(2 * REPAIR_MS);
    let is_verified = fleet.has_verified_alert(fleet.console, &key);
    assert!(is_verified, "no holder serves the facts of a removed rule");
}

/// Starts a fleet under the small rule's pack, after `edit` has changed its text.
fn start_fleet_with_pack(edit: impl Fn(&str) -> String) -> Fleet {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let mut sources = build_rule_pack(&[(SMALL_RULE, 3)]);
    sources[0].text = edit(&sources[0].text);
    fleet
        .submit_command(0, ControlCommand::PublishRules(sources))
        .unwrap();
    fleet.run_for(TIMELY_MS);
    fleet
}

/// Returns the observation of the small rule's event `event_id`, with `value` in the field `extra`.
fn build_extended_observation(event_id: u32, value: &str) -> Observation {
    let contributions = build_contributions(&build_key(SMALL_RULE, "target"), [event_id]);
    let mut observation = build_observation(&contributions[0]);
    observation.fields.push(ObservedField {
        tag: hmesh_correlate::hash_name("extra"),
        is_entity: true,
        value: hmesh_correlate::Value::new(&hmesh_event::canonicalize_value("", value)),
    });
    observation
}

#[test]
fn the_evidence_of_a_sum_has_the_fingerprints_of_its_lines() {
    let mut fleet = start_fleet_with_pack(|text| {
        (text.replace("event_count", "value_sum")).replace("gte: 3", "gte: 3, field: extra")
    });
    for node in 0..2 {
        fleet.submit_observations(node, &[build_extended_observation(node as u32 + 7, "2")]);
    }
    fleet.run_for(TIMELY_MS);
    let outcome = fleet.hosts[fleet.console].outcomes.values().next();
    let Some(VerdictOutcome::Accepted { alert, .. }) = outcome else {
        panic!("{outcome:?}")
    };
    let fingerprints = alert.evidence.iter().map(|item| item.fingerprint);
    assert_eq!(Vec::from_iter(fingerprints), [7, 8]);
}

#[test]
fn a_costly_search_that_finds_nothing_is_not_repeated_for_each_event() {
    const GROUP_COUNT: u32 = 40_000;
    let mut fleet = start_fleet_with_pack(|text| {
        text.replace("[user.name]", "[user.name, extra]")
            + "---\ntitle: outer\ncorrelation: {type: value_count, rules: [small], \
               group-by: [user.name], timespan: 1h, condition: {gte: 1, field: extra}}\n"
    });
    let build_event = |event_id: u32| build_extended_observation(event_id, &event_id.to_string());
    for node in 0..2 {
        let observations = (node..GROUP_COUNT).step_by(2).map(build_event);
        fleet.submit_observations(node as usize, &Vec::from_iter(observations));
    }
    fleet.run_for(TIMELY_MS);
    let first_count = fleet.get_mesh(0).context.counters.evaluations;
    for event_id in GROUP_COUNT..GROUP_COUNT + 30 {
        fleet.submit_observations(0, &[build_event(event_id)]);
        fleet.run_for(50);
    }
    let evaluation_count = fleet.get_mesh(0).context.counters.evaluations - first_count;
    assert!(evaluation_count <= 10, "{evaluation_count} evaluations");
    let repeats = [1, 2].map(|offset| build_extended_observation(2 * GROUP_COUNT + offset, "0"));
    fleet.submit_observations(1, &repeats);
    fleet.run_until(TIMELY_MS, |fleet| {
        !fleet.hosts[fleet.console].outcomes.is_empty()
    });
}

#[test]
fn a_large_witness_with_one_timestamp_is_verified_and_exported_in_full() {
    for event_count in [1000, 20_000] {
        let mut fleet = Fleet::start(&[("port", 2)]);
        let key = build_key(SMALL_RULE, "target");
        let sources = build_rule_pack(&[(SMALL_RULE, event_count)]);
        let rules = RuleSet::compile(&sources).unwrap();
        fleet
            .submit_command(0, ControlCommand::PublishRules(sources))
            .unwrap();
        fleet.run_for(TIMELY_MS);
        for (origin, event_ids) in [(0, 0..10), (1, 10..event_count)] {
            let mut contributions = build_contributions(&key, event_ids);
            for contribution in &mut contributions {
                contribution.time_ms = START_MS;
            }
            fleet.submit_contributions(origin, contributions);
        }
        fleet.expect_alert(&key, REPAIR_MS);
        let mut outcomes = fleet.hosts[fleet.console].outcomes.values();
        let Some(VerdictOutcome::Accepted { alert, proof }) =
            outcomes.find(|outcome| outcome.is_final())
        else {
            panic!("the verdict is quarantined")
        };
        assert_eq!(alert.evidence.len() == 1000, event_count == 1000);
        let trust = crate::Trust::new(AUTHORITY.trust_root().clone());
        let exported = verify_proof(trust, proof, Some(&rules)).unwrap();
        assert!(exported.verified);
        assert_eq!(exported.evidence.len(), event_count as usize);
    }
}

#[test]
fn a_false_verdict_is_refused_again_after_its_rule_has_left_the_pack() {
    let mut fleet = Fleet::start(&[("port", 3)]);
    let (key, console) = (build_key(SMALL_RULE, "target"), fleet.console);
    let command = ControlCommand::PublishRules(build_largest_pack(3));
    fleet.submit_command(0, command).unwrap();
    fleet.run_for(TIMELY_MS);
    fleet.submit_events(1, &key, 0..1);
    fleet.submit_events(2, &key, 1..2);
    let mut body = build_verdict(&key, fleet.prove_own_evidence(&[1, 2]));
    let rules = fleet.get_mesh(FORGER).get_rules();
    (body.rule, body.fact_count) = (rules.rules()[0].clone(), 2);
    fleet.log_verdict(FORGER, body);
    fleet.run_for(TIMELY_MS);
    assert_eq!(fleet.list_quarantine_reasons().len(), 1);
    let command = ControlCommand::PublishRules(build_rule_pack(&[(LARGE_RULE, 480)]));
    fleet.submit_command(0, command).unwrap();
    fleet.run_for(TIMELY_MS);
    fleet.hosts[console].outcomes.clear();
    fleet.restart_host(console);
    fleet.run_for(TIMELY_MS);
    assert_eq!(
        fleet.list_quarantine_reasons(),
        [VerdictError::Unsupported.to_string()]
    );
}
