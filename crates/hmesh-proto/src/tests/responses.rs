//! Automatic blocks, and the response logs that carry them.

use hmesh_correlate::{Extractor, RuleSource};
use hmesh_event::{Parser, ParserOptions};
use hmesh_verdict::{Verdict, VerdictBody};
use serde_bytes::ByteBuf;

use super::revocation::build_revocation;
use super::*;
use crate::encoding::encode_versioned;
use crate::log::{MAX_RESPONSE_ENTRIES, RESPONSE_SCOPE, Refusal};
use crate::{Audience, BlockList, BlockTable};

const FAILURE: &str = "{title: failure, name: failure, detection: {selection: {event.action: failure}, condition: selection}}";
pub(super) const RESPOND: &str = "respond: {block: source.ip, duration: 4h},";
pub(super) const ATTACKER: &str = "203.0.113.9";
const SITES: [(&str, usize); 4] = [
    ("port-a", 2),
    ("vessel-a", 5),
    ("vessel-b", 1),
    ("port-b", 1),
];
const VESSEL: [HostIndex; 2] = [2, 3];
const OTHER_VESSEL: HostIndex = 7;

pub(super) fn format_rule(name: &str, key: &str, listed: &str, threshold: u32) -> String {
    format!(
        "{{title: {name}, name: {name}, level: high, {key} correlation: {{type: event_count, rules: [{listed}], \
         group-by: [source.ip], timespan: 1h, condition: {{gte: {threshold}}}}}}}"
    )
}

pub(super) fn publish_rules(fleet: &mut Fleet, rules: &[String]) {
    publish_rules_at(fleet, fleet.console, rules);
}

pub(super) fn publish_rules_at(fleet: &mut Fleet, server: HostIndex, rules: &[String]) {
    let text = [FAILURE, &rules.join("\n---\n")].join("\n---\n");
    let sources = vec![RuleSource {
        path: "rules.yml".to_owned(),
        text,
    }];
    let now_ms = fleet.now.unix_ms + fleet.hosts[server].clock_offset_ms;
    let record = sign_control(&OPERATOR, now_ms, ControlCommand::PublishRules(sources));
    (fleet.apply_input(server, |mesh, now| mesh.submit_control(now, &record))).unwrap();
    fleet.run_for(TIMELY_MS);
}

pub(super) fn start_fleet() -> Fleet {
    let mut fleet = Fleet::start_with_leaves(&SITES);
    publish_rules(&mut fleet, &[format_rule("guess", RESPOND, "failure", 2)]);
    fleet
}

/// Fails one login from `address` at each of `hosts`.
pub(super) fn submit_failures(fleet: &mut Fleet, hosts: &[HostIndex], address: &str) {
    submit_dated_failures(fleet, hosts, address, fleet.now.unix_ms);
}

pub(super) fn submit_dated_failures(
    fleet: &mut Fleet,
    hosts: &[HostIndex],
    address: &str,
    newest_ms: i64,
) {
    for (index, &host) in hosts.iter().enumerate() {
        let time_ms = newest_ms - index as i64;
        let line = format!(
            r#"{{"@timestamp":"{}","event.action":"failure","source.ip":"{address}","host.name":"host-{host}"}}"#,
            crate::Timestamp(time_ms)
        );
        let mut parser = Parser::new(ParserOptions::default());
        let event = parser
            .parse_line(line.as_bytes(), time_ms)
            .unwrap()
            .unwrap();
        let mut observations = Vec::new();
        Extractor::new(fleet.get_mesh(host).get_rules())
            .extract_observations(&event, &mut observations);
        fleet.submit_observations(host, &observations);
    }
}

pub(super) fn list_blocked(fleet: &mut Fleet, host: HostIndex) -> Vec<String> {
    let now_ms = fleet.now.unix_ms + fleet.hosts[host].clock_offset_ms;
    assert!(fleet.get_mesh(host).has_automatic_blocks(), "host {host}");
    let table = BlockTable::new(fleet.get_mesh(host).read_blocks().unwrap(), |_| false);
    (table
        .iter_blocks("source.ip", now_ms)
        .map(|(value, _)| value.to_owned()))
    .collect()
}

#[track_caller]
pub(super) fn assert_blocked_everywhere(fleet: &mut Fleet, expected: &[&str]) {
    for host in 0..=fleet.console {
        assert_eq!(list_blocked(fleet, host), expected, "host {host}");
    }
}

pub(super) fn count_entries(fleet: &mut Fleet, host: HostIndex) -> u64 {
    let logs = &fleet.get_mesh(host).context.logs;
    logs.select_held(RESPONSE_SCOPE, |_| true).count_entries()
}

/// Returns the first verdict of `rule` that the console lists.
fn find_verdict(fleet: &Fleet, rule: &str) -> Vec<u8> {
    let mut outcomes = fleet.hosts[fleet.console].outcomes.values();
    let proof = outcomes.find_map(|outcome| match outcome {
        VerdictOutcome::Accepted { alert, proof }
        | VerdictOutcome::Finding {
            finding: alert,
            proof,
        } => (alert.rule == rule).then(|| proof.clone()),
        _ => None,
    });
    // A proof continues with the verdicts that it follows.
    let proof = proof.unwrap();
    let mut appendix = &proof[..];
    Verdict::take(&mut appendix).unwrap();
    proof[..proof.len() - appendix.len()].to_vec()
}

/// Makes `host` copy `verdict` without a check.
fn append_copy(fleet: &mut Fleet, host: HostIndex, verdict: Vec<u8>) {
    let entry = encode_versioned(1, &(0u8, ByteBuf::from(verdict)));
    fleet.apply_input(host, |mesh, now| {
        mesh.advance_clock(now);
        mesh.context
            .append_entries(RESPONSE_SCOPE, Stream::Annotation, [entry]);
    });
    fleet.run_for(TIMELY_MS);
}

#[test]
fn one_copy_of_a_verdict_blocks_everywhere_until_its_end_and_is_then_deleted() {
    let mut fleet = start_fleet();
    submit_failures(&mut fleet, &VESSEL, ATTACKER);
    submit_failures(&mut fleet, &[0, 8], "203.0.113.10");
    fleet.run_for(TIMELY_MS);
    assert_blocked_everywhere(&mut fleet, &["203.0.113.10", ATTACKER]);
    fleet.run_for(30_000);
    assert_eq!(count_entries(&mut fleet, OTHER_VESSEL), 2);
    (fleet.hosts.iter_mut()).for_each(|host| host.clock_offset_ms = 4 * HOUR_MS);
    assert_blocked_everywhere(&mut fleet, &[]);
    (fleet.hosts.iter_mut()).for_each(|host| host.clock_offset_ms = 3 * DAY_MS);
    fleet.run_for(130_000);
    for host in 0..=fleet.console {
        assert_eq!(count_entries(&mut fleet, host), 0, "host {host}");
    }
}

#[test]
fn an_unblock_ends_every_verdict_of_its_episode_but_no_later_attack() {
    let mut fleet = start_fleet();
    submit_failures(&mut fleet, &VESSEL, ATTACKER);
    fleet.run_for(TIMELY_MS);
    let unblock = ControlCommand::Unblock(BlockList::new("source.ip", [ATTACKER]).unwrap());
    fleet.submit_command(OTHER_VESSEL, unblock).unwrap();
    let body = Verdict::decode(&find_verdict(&fleet, "guess"))
        .unwrap()
        .body;
    let detected_ms = fleet.now.unix_ms + 1000;
    let second_verdict = VerdictBody {
        detected_ms,
        ..body
    }
    .sign(&fleet.get_credentials(0));
    append_copy(&mut fleet, 0, second_verdict);
    assert_blocked_everywhere(&mut fleet, &[]);

    restart_fleet_after(&mut fleet, 2 * HOUR_MS);
    assert_blocked_everywhere(&mut fleet, &[]);
    submit_failures(&mut fleet, &VESSEL, ATTACKER);
    fleet.run_for(TIMELY_MS);
    assert_blocked_everywhere(&mut fleet, &[ATTACKER]);
}

#[test]
fn events_that_are_dated_ahead_block_at_once_and_an_unblock_ends_that() {
    let mut fleet = start_fleet();
    let time_ms = fleet.now.unix_ms + 5 * HOUR_MS;
    submit_dated_failures(&mut fleet, &VESSEL, ATTACKER, time_ms);
    fleet.run_for(TIMELY_MS);
    assert_blocked_everywhere(&mut fleet, &[ATTACKER]);
    let unblock = ControlCommand::Unblock(BlockList::new("source.ip", [ATTACKER]).unwrap());
    (fleet.apply_input(fleet.console, |mesh, now| {
        mesh.submit_own_command(now, unblock)
    }))
    .unwrap();
    fleet.run_for(TIMELY_MS);
    assert_blocked_everywhere(&mut fleet, &[]);
}

#[test]
fn a_block_follows_the_pack_the_fleet_s_addresses_and_a_revocation() {
    let mut fleet = Fleet::start_with_leaves(&SITES);
    publish_rules(&mut fleet, &[format_rule("guess", "", "failure", 2)]);
    let seed_address = get_address(0).ip().to_string();
    for address in [ATTACKER, &seed_address] {
        submit_failures(&mut fleet, &[OTHER_VESSEL, 8], address);
    }
    fleet.run_for(TIMELY_MS);
    assert_blocked_everywhere(&mut fleet, &[]);
    publish_rules(&mut fleet, &[format_rule("guess", RESPOND, "failure", 2)]);
    fleet.run_for(TIMELY_MS);
    assert_eq!(count_entries(&mut fleet, 0), 2);
    assert_blocked_everywhere(&mut fleet, &[ATTACKER]);

    for (threshold, expected) in [(3, &[][..]), (2, &[ATTACKER])] {
        publish_rules(
            &mut fleet,
            &[format_rule("guess", RESPOND, "failure", threshold)],
        );
        assert_blocked_everywhere(&mut fleet, expected);
    }

    let revocation = build_revocation(fleet.get_identity(OTHER_VESSEL), true);
    fleet.submit_command(0, revocation).unwrap();
    fleet.run_for(TIMELY_MS);
    for host in (0..=fleet.console).filter(|host| *host != OTHER_VESSEL) {
        assert!(list_blocked(&mut fleet, host).is_empty(), "host {host}");
    }
}

#[test]
fn the_core_copies_a_verdict_whose_decider_has_not() {
    let mut fleet = start_fleet();
    fleet.stop_host(fleet.console);
    let mut deciders = Vec::from_iter(2..7);
    for &host in &deciders {
        let node = fleet.get_identity(host).node;
        let has_decided = std::cell::Cell::new(false);
        fleet.add_filter(host, move |_, payload| {
            if let Payload::Pieces(_, pieces) = payload {
                let is_own = |piece: &Piece, stream| {
                    piece.chunk.log.origin == node && piece.chunk.log.stream == stream
                };
                has_decided.set(
                    has_decided.get() || pieces.iter().any(|piece| is_own(piece, Stream::Verdict)),
                );
                pieces.retain(|piece| !(has_decided.get() && is_own(piece, Stream::Annotation)));
            }
            true
        });
    }
    submit_failures(&mut fleet, &VESSEL, ATTACKER);
    fleet.run_for(1000);
    deciders.retain(|host| count_entries(&mut fleet, *host) > 0);
    assert_eq!(deciders.len(), 1);
    fleet.run_for(TIMELY_MS);
    assert_eq!(list_blocked(&mut fleet, OTHER_VESSEL), [ATTACKER]);
}

/// Covers N135: a node alone can sign the whole proof of a rule with `evidence-of`.
#[test]
fn no_verdict_that_one_node_can_sign_alone_causes_a_block() {
    let mut fleet = Fleet::start_with_leaves(&SITES);
    let first_rule = format_rule("first", "", "failure", 2);
    let follower = format_rule("guess", "", "{evidence-of: first}", 2);
    let single = format_rule("single", "", "failure", 3);
    publish_rules(&mut fleet, &[first_rule.clone(), follower, single]);
    submit_failures(&mut fleet, &VESSEL, ATTACKER);
    submit_failures(&mut fleet, &[VESSEL[0]; 3], "203.0.113.10");
    fleet.run_for(3 * TIMELY_MS);
    let (attested, finding) = (
        find_verdict(&fleet, "guess"),
        find_verdict(&fleet, "single"),
    );
    let rules = [
        first_rule,
        format_rule("guess", RESPOND, "failure", 2),
        format_rule("single", RESPOND, "failure", 3),
    ];
    publish_rules(&mut fleet, &rules);

    let (body, credentials) = (
        Verdict::decode(&finding).unwrap().body,
        fleet.get_credentials(VESSEL[0]),
    );
    let as_alert = VerdictBody {
        is_finding: false,
        ..body
    }
    .sign(&credentials);
    let mut body = Verdict::decode(&find_verdict(&fleet, "first"))
        .unwrap()
        .body;
    body.rule = fleet
        .get_mesh(0)
        .get_rules()
        .find_rule("single")
        .unwrap()
        .clone();
    (body.key.rule, body.score, body.fact_count) = (body.rule.id(), 3.0, 3);
    let sample = body.sign(&credentials);
    let mut check_verdict = |verdict: &[u8]| {
        let checked = fleet.get_mesh(0).context.check_verdict(verdict).unwrap();
        (checked.is_complete, checked.body.rule.id())
    };
    let (attested_state, sample_state) = (check_verdict(&attested), check_verdict(&sample));
    assert!(attested_state.0 && !sample_state.0);
    assert!(
        fleet
            .get_mesh(0)
            .get_rules()
            .get_response(attested_state.1)
            .is_some()
    );
    for verdict in [attested, finding, as_alert, sample] {
        append_copy(&mut fleet, VESSEL[0], verdict);
    }
    assert_eq!(count_entries(&mut fleet, OTHER_VESSEL), 4);
    assert_blocked_everywhere(&mut fleet, &[]);
}

fn list_payloads(fleet: &mut Fleet, host: HostIndex) -> Vec<u8> {
    let annotations = fleet.get_mesh(host).list_shared_annotations();
    let mut payloads = Vec::from_iter(annotations.iter().map(|annotation| annotation.payload[0]));
    payloads.sort_unstable();
    payloads
}

#[test]
fn beyond_its_budget_a_vessel_blocks_locally_and_its_response_logs_wait_for_the_next_day() {
    let mut fleet = Fleet::create(&[("port", 2), ("vessel", 2)]);
    for host in VESSEL {
        fleet.hosts[host].config.uplink_daily_budget_mib = Some(4);
    }
    fleet.start_hosts();
    publish_rules(&mut fleet, &[format_rule("guess", RESPOND, "failure", 2)]);
    fleet.apply_input(VESSEL[0], |mesh, _| mesh.record_wan_bytes(4 << 20));
    fleet.run_for(TIMELY_MS);
    let (audience, console) = (
        Audience::Vessel(fleet.get_identity(VESSEL[0]).site),
        fleet.console,
    );
    for (host, payload) in [(console, 1), (VESSEL[1], 2)] {
        fleet.apply_input(host, |mesh, now| {
            mesh.share_annotation(now, audience, i64::MAX, vec![payload])
        });
    }
    submit_failures(&mut fleet, &[0, 1], "203.0.113.10");
    submit_failures(&mut fleet, &VESSEL, ATTACKER);
    fleet.run_for(4 * TIMELY_MS);
    assert_eq!(list_blocked(&mut fleet, VESSEL[0]), [ATTACKER]);
    assert_eq!(list_blocked(&mut fleet, 0), ["203.0.113.10", ATTACKER]);
    assert_eq!(
        [console, VESSEL[0]].map(|host| list_payloads(&mut fleet, host)),
        [[1], [2]]
    );

    (fleet.hosts.iter_mut()).for_each(|host| host.clock_offset_ms = DAY_MS);
    fleet.run_for(TIMELY_MS);
    assert_eq!(
        [console, VESSEL[0]].map(|host| list_payloads(&mut fleet, host)),
        [[1, 2]; 2]
    );
}

#[test]
fn a_node_writes_only_a_bounded_number_of_entries_and_only_for_its_own_vessel() {
    let mut fleet = Fleet::start(&SITES);
    let credentials = fleet.get_credentials(OTHER_VESSEL);
    let foreign_scope = crate::log::toggle_vessel_scope(fleet.get_identity(VESSEL[0]).site);
    let sign_entry = |site, epoch| {
        let log = crate::LogId {
            site,
            ..build_log_id(&credentials, Stream::Annotation, epoch)
        };
        sign_piece(&credentials, log, Entries::from_iter([&[0][..]]))
    };
    let logs = &mut fleet.get_mesh(0).context.logs;
    let mut accept_piece = |piece: &Piece, held_count| {
        let refusal = logs.accept_piece(piece, |_, _| i64::MAX).err();
        logs.held.insert(piece.chunk.log, 0..held_count);
        refusal
    };
    for scope in [foreign_scope, crate::log::ANNOTATION_SCOPE] {
        assert_eq!(
            accept_piece(&sign_entry(scope, 1), 0),
            Some(Refusal::Unauthorized)
        );
    }
    assert_eq!(
        accept_piece(&sign_entry(RESPONSE_SCOPE, 1), 2 * MAX_RESPONSE_ENTRIES),
        None
    );
    assert_eq!(
        accept_piece(&sign_entry(RESPONSE_SCOPE, 2), 0),
        Some(Refusal::Unauthorized)
    );
}

/// Wipes every node of the first vessel while it is cut off, and checks each list that it serves afterwards.
fn assert_no_partial_list_after_wipe(mut fleet: Fleet, block_count: usize) {
    let vessel = 2..7;
    fleet.run_for(TIMELY_MS);
    assert_eq!(list_blocked(&mut fleet, VESSEL[0]).len(), block_count);
    fleet.network.isolated = [0, 1, 8, fleet.console].into();
    for is_wiped in [true, false] {
        vessel.clone().for_each(|host| fleet.stop_host(host));
        for host in vessel.clone() {
            if is_wiped {
                fleet.hosts[host].storage = Default::default();
            }
            fleet.restart_host(host);
        }
        fleet.run_for(15_000);
        for host in vessel.clone() {
            assert!(!fleet.get_mesh(host).has_automatic_blocks(), "host {host}");
        }
    }
    fleet.network.isolated.clear();
    fleet.run_until(60_000, |fleet| {
        let mut serving = Vec::from_iter(vessel.clone());
        serving.retain(|host| fleet.get_mesh(*host).has_automatic_blocks());
        for &host in &serving {
            assert_eq!(list_blocked(fleet, host).len(), block_count, "host {host}");
        }
        serving.len() == vessel.len()
    });

    // A single wiped node needs only its peers on board.
    fleet.network.isolated = [0, 1, 8, fleet.console].into();
    fleet.stop_host(VESSEL[1]);
    fleet.hosts[VESSEL[1]].storage = Default::default();
    fleet.restart_host(VESSEL[1]);
    fleet.run_until(30_000, |fleet| {
        fleet.get_mesh(VESSEL[1]).has_automatic_blocks()
    });
    assert_eq!(list_blocked(&mut fleet, VESSEL[1]).len(), block_count);
}

#[test]
fn a_wiped_vessel_serves_no_list_until_it_has_all_automatic_blocks() {
    let mut fleet = start_fleet();
    for index in 1..=20 {
        submit_failures(&mut fleet, &[0, 8], &format!("203.0.113.{index}"));
    }
    assert_no_partial_list_after_wipe(fleet, 20);
}

#[test]
fn a_wiped_vessel_serves_no_list_until_it_has_all_manual_blocks() {
    let mut fleet = Fleet::start_with_leaves(&SITES);
    let block = ControlCommand::Block {
        list: BlockList::new("source.ip", [ATTACKER]).unwrap(),
        expires_at_ms: fleet.now.unix_ms + DAY_MS,
        site_names: Vec::new(),
    };
    fleet.submit_command(0, block).unwrap();
    assert_no_partial_list_after_wipe(fleet, 1);
}

#[test]
fn an_unblock_ends_a_later_verdict_of_an_episode_that_is_dated_ahead() {
    let mut fleet = start_fleet();
    let time_ms = fleet.now.unix_ms + 5 * HOUR_MS;
    submit_dated_failures(&mut fleet, &VESSEL, ATTACKER, time_ms);
    fleet.run_for(TIMELY_MS);
    let unblock = ControlCommand::Unblock(BlockList::new("source.ip", [ATTACKER]).unwrap());
    fleet.submit_command(0, unblock).unwrap();
    fleet.run_for(TIMELY_MS);
    assert_blocked_everywhere(&mut fleet, &[]);
    let body = Verdict::decode(&find_verdict(&fleet, "guess"))
        .unwrap()
        .body;
    let detected_ms = fleet.now.unix_ms;
    let second_verdict = VerdictBody {
        detected_ms,
        ..body
    }
    .sign(&fleet.get_credentials(0));
    append_copy(&mut fleet, 0, second_verdict);
    assert!(
        list_blocked(&mut fleet, 0).is_empty(),
        "the block has returned"
    );
}

#[test]
fn shore_nodes_with_empty_disks_serve_no_list_until_they_reach_a_complete_peer() {
    for (wiped, has_response) in [(0..2, false), (0..4, false), (0..4, true)] {
        let mut fleet = Fleet::start(&[("port-a", 4), ("port-b", 2)]);
        assert_blocked_everywhere(&mut fleet, &[]);
        if has_response {
            publish_rules(&mut fleet, &[format_rule("guess", RESPOND, "failure", 2)]);
            submit_failures(&mut fleet, &[4, 5], ATTACKER);
        } else {
            let block = ControlCommand::Block {
                list: BlockList::new("source.ip", [ATTACKER]).unwrap(),
                expires_at_ms: fleet.now.unix_ms + DAY_MS,
                site_names: Vec::new(),
            };
            fleet.submit_command(0, block).unwrap();
        }
        fleet.run_for(TIMELY_MS);
        fleet.network.isolated = wiped.clone().collect();
        wiped.clone().for_each(|host| fleet.stop_host(host));
        for host in wiped.clone() {
            fleet.hosts[host].storage = Default::default();
            fleet.restart_host(host);
        }
        fleet.run_for(REPAIR_MS);
        for host in wiped.clone() {
            assert!(!fleet.get_mesh(host).has_automatic_blocks(), "host {host}");
        }
        fleet.network.isolated.clear();
        fleet.run_until(REPAIR_MS, |fleet| {
            let mut serving = Vec::from_iter(wiped.clone());
            serving.retain(|host| fleet.get_mesh(*host).has_automatic_blocks());
            for &host in &serving {
                assert_eq!(list_blocked(fleet, host), [ATTACKER], "host {host}");
            }
            serving.len() == wiped.len()
        });
    }
}

#[test]
fn a_new_fleet_serves_its_list_once_every_shore_site_has_turned_out_empty() {
    let mut fleet = Fleet::create(&[("port-a", 2), ("port-b", 2), ("vessel", 2)]);
    fleet.network.isolated = [2, 3].into();
    fleet.start_hosts();
    fleet.run_for(REPAIR_MS);
    assert!((0..=fleet.console).all(|host| !fleet.get_mesh(host).has_automatic_blocks()));
    fleet.network.isolated.clear();
    fleet.run_until(REPAIR_MS, |fleet| {
        (0..=fleet.console).all(|host| fleet.get_mesh(host).has_automatic_blocks())
    });
}

/// Returns a port with an alert of `event_count` events, each in its own chunk. `respond` is the rule's key, or empty.
fn raise_alert_with_large_proof(respond: &str, event_count: u32) -> Fleet {
    let mut fleet = Fleet::start(&[("port", 2)]);
    publish_rules(
        &mut fleet,
        &[format_rule("guess", respond, "failure", event_count)],
    );
    for index in 0..event_count as usize {
        let host = index % 2;
        submit_failures(&mut fleet, &[host], ATTACKER);
        fleet.log_unthinned_events(host, (&build_key(SMALL_RULE, "other"), None), 0..64);
        fleet.run_for(10);
    }
    fleet.run_for(TIMELY_MS);
    assert!(!find_verdict(&fleet, "guess").is_empty());
    fleet
}

#[test]
fn a_proof_with_a_chunk_for_each_of_100_events_blocks() {
    let mut fleet = raise_alert_with_large_proof(RESPOND, 100);
    assert_blocked_everywhere(&mut fleet, &[ATTACKER]);
}

/// V44, open.
#[test]
#[should_panic(expected = "a proof of over 80 KiB blocks nothing")]
fn a_proof_with_a_chunk_for_each_of_1000_events_blocks() {
    let mut fleet = raise_alert_with_large_proof(RESPOND, 1000);
    assert_eq!(
        list_blocked(&mut fleet, 0),
        [ATTACKER],
        "a proof of over 80 KiB blocks nothing"
    );
}

/// V44, open.
#[test]
#[should_panic(expected = "an earlier proof of over 12 KiB blocks nothing")]
fn a_large_proof_blocks_once_its_rule_gets_a_response() {
    let mut fleet = raise_alert_with_large_proof("", 100);
    publish_rules(&mut fleet, &[format_rule("guess", RESPOND, "failure", 100)]);
    fleet.run_for(REPAIR_MS);
    assert_eq!(
        list_blocked(&mut fleet, 0),
        [ATTACKER],
        "an earlier proof of over 12 KiB blocks nothing"
    );
}

#[test]
fn a_second_verdict_of_an_episode_is_not_copied() {
    let mut fleet = start_fleet();
    submit_failures(&mut fleet, &VESSEL, ATTACKER);
    fleet.run_for(TIMELY_MS);
    let mut body = Verdict::decode(&find_verdict(&fleet, "guess"))
        .unwrap()
        .body;
    body.detected_ms += 1;
    let (verdict, site) = (
        body.sign(&fleet.get_credentials(0)),
        fleet.get_identity(0).site,
    );
    fleet.apply_input(0, |mesh, _| {
        (mesh.context).append_entries(site, Stream::Verdict, [verdict]);
        mesh.route_signals();
    });
    fleet.run_for(30_000);
    assert_eq!(count_entries(&mut fleet, OTHER_VESSEL), 1);
}

#[test]
fn a_suppression_outlasts_the_blocks_of_a_longer_duration_and_a_vessel_applies_its_own() {
    let mut fleet = start_fleet();
    submit_failures(&mut fleet, &VESSEL, ATTACKER);
    let vessel = Audience::Vessel(fleet.get_identity(VESSEL[0]).site);
    for (audience, lifetime_ms) in [(Audience::Fleet, 4 * HOUR_MS), (vessel, 9 * DAY_MS)] {
        fleet.apply_input(fleet.console, |mesh, now| {
            mesh.share_annotation(now, audience, now.unix_ms + lifetime_ms, vec![0])
        });
    }
    let respond = RESPOND.replace("4h", "30d");
    publish_rules(&mut fleet, &[format_rule("guess", &respond, "failure", 2)]);
    (fleet.hosts.iter_mut()).for_each(|host| host.clock_offset_ms = 3 * DAY_MS);
    fleet.run_for(130_000);
    let counts = [0, OTHER_VESSEL, VESSEL[0]].map(|host| {
        fleet
            .get_mesh(host)
            .read_blocks()
            .unwrap()
            .annotations
            .len()
    });
    assert_eq!(counts, [1, 1, 2]);
}

#[test]
fn a_site_s_report_shows_exactly_which_automatic_blocks_it_has() {
    let mut fleet = start_fleet();
    for index in 0..40 {
        submit_failures(&mut fleet, &[0, 1], &format!("198.18.0.{index}"));
    }
    fleet.run_for(30_000);
    fleet.network.isolated = [OTHER_VESSEL].into();
    let time_ms = fleet.now.unix_ms - 600_000;
    submit_dated_failures(&mut fleet, &[0, 1], ATTACKER, time_ms);
    fleet.run_for(30_000);
    let mesh = fleet.get_mesh(fleet.console);
    let table = BlockTable::new(mesh.read_blocks().unwrap(), |_| false);
    let log_ends = table.index_log_ends();
    for report in mesh.get_fleet() {
        let ids = crate::ReportedRecords::new(&report.health.block_ids, &log_ends);
        let lacking = table
            .records
            .iter()
            .filter(|record| !ids.has_record(record));
        let expected = Vec::from_iter((report.site == "vessel-b").then_some(ATTACKER));
        assert_eq!(
            Vec::from_iter(lacking.map(|record| &record.list.values[0])),
            expected
        );
    }
}

#[test]
fn retuning_a_rule_keeps_the_blocks_whose_proofs_meet_it_under_their_alerts_ids() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let mut alert_ids = std::collections::BTreeSet::new();
    for (weight, timespan, is_blocked) in [
        (60, "1h", true),
        (55, "1h", true),
        (55, "7m", true),
        (40, "1h", false),
    ] {
        let section = format!("risk_score, weights: {{failure: {weight}}}, half-life: 1h");
        let rule = format_rule("guess", RESPOND, "failure", 100);
        publish_rules(
            &mut fleet,
            &[rule
                .replace("1h", timespan)
                .replace("event_count", &section)],
        );
        if weight == 60 {
            submit_failures(&mut fleet, &[0, 1], ATTACKER);
            fleet.run_for(TIMELY_MS);
        }
        assert_blocked_everywhere(&mut fleet, &Vec::from_iter(is_blocked.then_some(ATTACKER)));
        let snapshot = fleet.get_mesh(0).read_blocks().unwrap();
        let ids = snapshot
            .records
            .iter()
            .map(|record| record.alert.as_ref().unwrap().id.clone());
        let ids = std::collections::BTreeSet::from_iter(ids);
        assert!(!is_blocked || ids.is_superset(&alert_ids));
        assert_eq!(
            snapshot
                .lifted_addresses
                .iter()
                .any(|value| &**value == ATTACKER),
            !is_blocked
        );
        alert_ids.extend(ids);
    }
}

#[test]
fn a_cut_off_vessel_retains_the_annotations_of_its_revoked_node() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 3)]);
    let (revoked, audience) = (3, Audience::Vessel(fleet.get_identity(3).site));
    fleet.network.isolated = [1, 2, 3].into();
    fleet.apply_input(revoked, |mesh, now| {
        mesh.share_annotation(now, audience, i64::MAX, vec![7])
    });
    fleet.run_for(TIMELY_MS);
    fleet.stop_host(revoked);
    let command = build_revocation(fleet.get_identity(revoked), true);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated.clear();
    fleet.run_for(REPAIR_MS);
    for host in [1, fleet.console] {
        assert_eq!(list_payloads(&mut fleet, host), [7], "host {host}");
    }
}

#[test]
fn a_step_of_a_node_s_clock_or_of_its_two_neighbours_does_not_change_the_time_of_its_blocks() {
    for (is_own_step, is_cut_off) in [(true, false), (true, true), (false, false)] {
        let (mut fleet, leaf) = (Fleet::start_with_leaves(&[("port", 8)]), 7);
        fleet.run_for(REPAIR_MS);
        let neighbours = Vec::from_iter(
            (0..leaf).filter(|host| !fleet.network.find_endpoints(leaf, *host).is_empty()),
        );
        assert_eq!(neighbours.len(), 2);
        for host in if is_own_step { vec![leaf] } else { neighbours } {
            fleet.hosts[host].clock_offset_ms = 5 * HOUR_MS;
        }
        for step in 0..3000 {
            fleet
                .network
                .isolated
                .extend((is_cut_off && step == 500).then_some(leaf));
            fleet.run_for(10);
            let error_ms = fleet.get_mesh(leaf).get_fleet_time_ms() - fleet.now.unix_ms;
            assert!(error_ms.abs() < TIMELY_MS, "{error_ms} ms at step {step}");
        }
    }
}

/// Sets the clocks of a leaf's two neighbours 5 hours ahead, in a port of eight nodes. Then applies `fault` to the
/// leaf, and returns the error of its fleet time.
fn measure_leaf_time_error_ms(fault: impl FnOnce(&mut Fleet, HostIndex)) -> i64 {
    let (mut fleet, leaf) = (Fleet::start_with_leaves(&[("port", 8)]), 7);
    fleet.run_for(REPAIR_MS);
    let neighbours = Vec::from_iter(
        (0..leaf).filter(|host| !fleet.network.find_endpoints(leaf, *host).is_empty()),
    );
    assert_eq!(neighbours.len(), 2);
    for host in neighbours {
        fleet.hosts[host].clock_offset_ms = 5 * HOUR_MS;
    }
    fault(&mut fleet, leaf);
    fleet.run_for(REPAIR_MS);
    fleet.get_mesh(leaf).get_fleet_time_ms() - fleet.now.unix_ms
}

/// V98, open.
#[test]
#[should_panic(expected = "the leaf has the time of its two fast neighbours")]
fn a_leaf_that_starts_under_two_fast_holders_has_the_time_of_its_site() {
    let error_ms = measure_leaf_time_error_ms(|fleet, leaf| {
        fleet.run_for(TIMELY_MS);
        fleet.restart_host(leaf);
    });
    assert!(
        error_ms.abs() < TIMELY_MS,
        "the leaf has the time of its two fast neighbours: {error_ms} ms ahead"
    );
}

/// V85, open.
#[test]
#[should_panic(expected = "three fast clocks of eight set the leaf's time")]
fn a_leaf_whose_clock_steps_with_those_of_its_neighbours_has_the_time_of_its_site() {
    let error_ms =
        measure_leaf_time_error_ms(|fleet, leaf| fleet.hosts[leaf].clock_offset_ms = 5 * HOUR_MS);
    assert!(
        error_ms.abs() < TIMELY_MS,
        "three fast clocks of eight set the leaf's time: {error_ms} ms ahead"
    );
}

#[test]
fn a_block_outlasts_the_revocation_of_its_decider() {
    let mut fleet = Fleet::start(&[("port", 4)]);
    publish_rules(&mut fleet, &[format_rule("guess", RESPOND, "failure", 2)]);
    for index in 0..12 {
        submit_failures(&mut fleet, &[0, 1], &format!("198.18.0.{index}"));
    }
    fleet.run_for(30_000);
    let revoked = fleet.get_identity(2).clone();
    let mut logs = fleet.get_mesh(0).context.logs.held.iter_logs();
    assert!(logs.any(|log| log.origin == revoked.node && log.stream == Stream::Verdict));
    drop(logs);
    fleet.stop_host(2);
    fleet
        .submit_command(0, build_revocation(&revoked, true))
        .unwrap();
    fleet.run_for(TIMELY_MS);
    for host in [0, 3, fleet.console] {
        assert_eq!(list_blocked(&mut fleet, host).len(), 12, "host {host}");
    }
}

#[test]
fn a_new_fleet_of_one_port_serves_its_list_without_a_console_or_a_command() {
    let mut fleet = Fleet::create(&[("port", 2), ("vessel", 1)]);
    let nodes = 0..fleet.console;
    nodes.clone().for_each(|host| fleet.restart_host(host));
    fleet.run_for(REPAIR_MS);
    for host in nodes {
        assert!(list_blocked(&mut fleet, host).is_empty(), "host {host}");
    }
}

/// V118, open: see journal/bugs/trust/V118-wiped-first-port-serves-empty-list.md.
#[test]
#[should_panic(expected = "the wiped port serves an empty list")]
fn a_wiped_port_that_lists_no_other_site_serves_no_list_while_it_is_isolated() {
    let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 2)]);
    publish_rules(&mut fleet, &[format_rule("guess", RESPOND, "failure", 2)]);
    submit_failures(&mut fleet, &[2, 3], ATTACKER);
    fleet.run_for(TIMELY_MS);
    assert_blocked_everywhere(&mut fleet, &[ATTACKER]);
    fleet.network.isolated = [0, 1].into();
    (0..2).for_each(|host| fleet.stop_host(host));
    for host in 0..2 {
        fleet.hosts[host].storage = Default::default();
        (fleet.hosts[host].config.sites).retain(|site| site.name == "port-a");
        fleet.restart_host(host);
    }
    fleet.run_for(REPAIR_MS);
    assert!(
        !fleet.get_mesh(0).has_automatic_blocks(),
        "the wiped port serves an empty list"
    );
}

#[test]
fn a_process_fetches_the_logs_again_that_it_has_deleted_under_a_shorter_duration() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let (origin, reader) = (0, fleet.console);
    let publish_duration = |fleet: &mut Fleet, duration: &str| {
        let respond = RESPOND.replace("4h", duration);
        publish_rules(fleet, &[format_rule("guess", &respond, "failure", 2)]);
    };
    publish_duration(&mut fleet, "4h");
    submit_failures(&mut fleet, &[0, 1], ATTACKER);
    fleet.run_for(TIMELY_MS);
    // The origin's logs are crowded, so each is deleted as soon as it has no effect.
    let entry = encode_versioned(1, &(1u8, fleet.now.unix_ms, ByteBuf::new()));
    fleet.apply_input(origin, |mesh, _| {
        let entries = std::iter::repeat_n(entry, MAX_RESPONSE_ENTRIES as usize / 2);
        (mesh.context).append_entries(RESPONSE_SCOPE, Stream::Annotation, entries);
    });
    fleet.run_for(TIMELY_MS);
    let entry_count = count_entries(&mut fleet, reader);
    assert!(entry_count > MAX_RESPONSE_ENTRIES / 2);

    // Only `reader` applies the shorter duration.
    fleet.add_filter(reader, |_, payload| {
        if matches!(payload, Payload::Message(Message::Control(_))) {
            replace_by_unknown_message(payload);
        }
        true
    });
    publish_duration(&mut fleet, "1s");
    assert!(count_entries(&mut fleet, reader) < MAX_RESPONSE_ENTRIES / 2);
    assert_eq!(count_entries(&mut fleet, origin), entry_count);
    publish_duration(&mut fleet, "4h");
    assert_eq!(count_entries(&mut fleet, reader), entry_count);
    assert_eq!(list_blocked(&mut fleet, reader), [ATTACKER]);
}

#[test]
fn a_port_that_reaches_no_console_has_the_earlier_mutes_when_a_pack_adds_a_response() {
    let (mut fleet, port) = (Fleet::start_with_leaves(&[("port", 6)]), 0..6);
    publish_rules(&mut fleet, &[format_rule("guess", "", "failure", 2)]);
    submit_failures(&mut fleet, &[0, 1], ATTACKER);
    let expires_at_ms = fleet.now.unix_ms + DAY_MS;
    fleet.apply_input(fleet.console, |mesh, _| {
        let (context, payload) = (&mut mesh.context, vec![1]);
        (mesh.responses).share_annotation(context, Audience::Fleet, expires_at_ms, payload);
        mesh.route_signals();
    });
    fleet.run_for(TIMELY_MS);
    fleet.stop_host(fleet.console);
    publish_rules_at(
        &mut fleet,
        0,
        &[format_rule("guess", RESPOND, "failure", 2)],
    );
    fleet.run_for(TIMELY_MS);
    for host in port {
        let snapshot = fleet.get_mesh(host).read_blocks().unwrap();
        assert_eq!(
            (snapshot.records.len(), snapshot.annotations.len()),
            (1, 1),
            "host {host}"
        );
    }
}
