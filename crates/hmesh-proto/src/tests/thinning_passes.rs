//! A new rule groups a flood by another field, while its origin thins the withheld log again.

use hmesh_correlate::{Observation, ObservedField, RuleSource, Value, hash_name};

use super::*;
use crate::timing::COPY_WAIT_MS;

/// The withheld entries that one slice of a pass reads.
const SLICE_EVENT_COUNT: usize = 1024;

/// Returns a rule that counts the users of an address, and a rule of 3 events for each user if
/// `has_user_rule`.
fn build_pack(has_user_rule: bool) -> Vec<RuleSource> {
    let mut sources = build_rule_pack(&[(SMALL_RULE, 3)]);
    let text = &mut sources[0].text;
    if !has_user_rule {
        text.truncate(text.rfind("---").unwrap());
    }
    *text += "---\ntitle: Spray\nname: spray\ncorrelation: {type: event_count, rules: [login], \
              group-by: [source.ip], timespan: 1h, condition: {gte: 5}}\n";
    sources
}

fn publish_pack(fleet: &mut Fleet, has_user_rule: bool) {
    publish_pack_at(fleet, fleet.console, has_user_rule);
}

fn publish_pack_at(fleet: &mut Fleet, server: HostIndex, has_user_rule: bool) {
    let previous = fleet.get_mesh(0).get_rules().clone();
    let sources = build_pack(has_user_rule);
    let pack = hmesh_rules::continue_pack(previous.sources(), &sources, fleet.now.unix_ms).unwrap();
    let command = ControlCommand::PublishRules(pack.sources);
    fleet.submit_command(server, command).unwrap();
}

fn build_value(text: &str) -> Value {
    let key = build_key(SMALL_RULE, text);
    Value::split_first(&key.entity).unwrap().0
}

/// Returns one event of `user` at the host `crane-7`, dated `event_id` milliseconds after the start.
fn build_login(user: &str, address: &str, event_id: u32) -> Observation {
    let contributions = build_contributions(&build_key(SMALL_RULE, user), [event_id]);
    let mut observation = build_observation(&contributions[0]);
    observation.host = Some(build_value("crane-7"));
    observation.fields.push(ObservedField {
        tag: hash_name("source.ip"),
        is_entity: true,
        value: build_value(address),
    });
    observation.fields.sort();
    observation
}

/// Submits `logins` as matched by the pack of `host`. A decider would wait for any other pack.
fn submit_logins(fleet: &mut Fleet, host: HostIndex, logins: &[Observation]) {
    let pack_id = fleet.get_mesh(host).get_rules().pack_id();
    let mut logins = logins.to_vec();
    logins.iter_mut().for_each(|login| login.pack_id = pack_id);
    fleet.submit_observations(host, &logins);
}

/// Returns a fleet whose host 0 has acknowledged the returned events of one address: for each of
/// `runs`, that many of its user. Only the rule by address is in the pack.
fn start_flooded_fleet(site: &str, runs: &[(&str, usize)]) -> (Fleet, Vec<Observation>) {
    let mut fleet = Fleet::start(&[(site, 3), ("port-b", 1)]);
    publish_pack(&mut fleet, false);
    fleet.run_for(REPAIR_MS);
    let users = runs.iter().flat_map(|(user, count)| vec![*user; *count]);
    let flood = Vec::from_iter(
        (users.zip(0..)).map(|(user, event_id)| build_login(user, "198.18.0.1", event_id)),
    );
    submit_logins(&mut fleet, 0, &flood);
    fleet.run_for(REPAIR_MS);
    assert!(fleet.get_mesh(0).context.counters.withheld_contributions > 0);
    (fleet, flood)
}

fn has_target_alert(fleet: &Fleet) -> bool {
    let mut outcomes = fleet.hosts.iter().flat_map(|host| host.outcomes.values());
    outcomes.any(|outcome| {
        matches!(outcome, VerdictOutcome::Accepted { alert, .. }
            if alert.rule == SMALL_RULE && format!("{:?}", alert.entity).contains("target"))
    })
}

/// Host 0 has all three events of the target, and host 1 a copy of the last. That one is 4 slices
/// after the others, which follow `leading_count` events. Returns whether the new rule alerts.
fn has_false_alert(site: &str, leading_count: usize, slice_interval_ms: i64) -> bool {
    let runs = [
        ("other", leading_count),
        ("target", 2),
        ("other", 4 * SLICE_EVENT_COUNT),
        ("target", 1),
        ("other", 100),
    ];
    let (mut fleet, flood) = start_flooded_fleet(site, &runs);
    submit_logins(&mut fleet, 1, &flood[flood.len() - 101..][..1]);
    fleet.run_for(REPAIR_MS);
    fleet.get_mesh(0).set_min_backlog_pause(slice_interval_ms);
    publish_pack(&mut fleet, true);
    fleet.run_for(REPAIR_MS + 20 * slice_interval_ms);
    has_target_alert(&fleet)
}

#[test]
fn a_new_rule_waits_for_the_withheld_original_of_a_copy() {
    for site in ["port-a", "vessel"] {
        assert!(!has_false_alert(site, 0, 2000), "{site}");
    }
}

#[test]
fn a_new_rule_waits_for_a_long_pass() {
    assert!(!has_false_alert("port-a", 0, 0));
    assert!(
        !has_false_alert("port-a", 0, COPY_WAIT_MS / 3),
        "a copy passes for a second source during a long pass"
    );
}

#[test]
fn the_first_withheld_events_of_an_entity_cover_the_rest_of_a_long_pass() {
    assert!(!has_false_alert("port-a", 200, COPY_WAIT_MS / 3));
}

/// Host 0 has two events of the target, after `leading_count` events. Returns whether a third, at
/// host 1 and just after the publication, raises an alert within `timeout_ms`.
fn has_alert_by_node(leading_count: usize, timeout_ms: i64) -> bool {
    let runs = [("other", leading_count), ("target", 2), ("other", 200)];
    let (mut fleet, _) = start_flooded_fleet("port-a", &runs);
    publish_pack(&mut fleet, true);
    fleet.run_for(TIMELY_MS);
    let event_id = (fleet.now.unix_ms - START_MS) as u32;
    submit_logins(
        &mut fleet,
        1,
        &[build_login("target", "198.18.0.2", event_id)],
    );
    fleet.run_for(timeout_ms);
    has_target_alert(&fleet)
}

#[test]
fn the_wait_for_a_pass_ends() {
    assert!(has_alert_by_node(0, COPY_WAIT_MS));
}

#[test]
fn events_after_the_publication_do_not_wait_for_a_pass() {
    let (mut fleet, _) = start_flooded_fleet("port-a", &[("other", 200)]);
    publish_pack(&mut fleet, true);
    fleet.run_for(TIMELY_MS);
    let first_id = (fleet.now.unix_ms - START_MS) as u32;
    for (host, event_id) in [0, 0, 1].into_iter().zip(first_id..) {
        submit_logins(
            &mut fleet,
            host,
            &[build_login("target", "198.18.0.2", event_id)],
        );
    }
    fleet.run_until(TIMELY_MS, |fleet| has_target_alert(fleet));
}

#[test]
fn a_new_rule_takes_a_node_for_flooded_only_with_its_own_entities() {
    assert!(has_alert_by_node(0, REPAIR_MS));
    assert!(
        has_alert_by_node(200, REPAIR_MS),
        "the flood of an address hides the episode of a user"
    );
}

/// Host 0 has all three events of the target, and host 1 a copy of the withheld one. Returns whether
/// a rule alerts that is published over a timespan later, in the next window.
fn has_false_retroactive_alert(has_room: bool) -> bool {
    let runs = [("target", 2), ("other", 200), ("target", 1), ("other", 100)];
    let (mut fleet, flood) = start_flooded_fleet("port-a", &runs);
    if !has_room {
        let mesh = fleet.get_mesh(0);
        mesh.set_external_bytes(mesh.context.config.get_disk_budget_bytes() / 100 * 76);
    }
    submit_logins(&mut fleet, 1, &flood[202..203]);
    fleet.run_for(HOUR_MS + HOUR_MS / 2);
    publish_pack(&mut fleet, true);
    fleet.run_for(REPAIR_MS);
    has_target_alert(&fleet)
}

#[test]
fn a_pass_reads_the_withheld_events_of_all_the_time_that_a_new_rule_derives() {
    assert!(!has_false_retroactive_alert(true));
}

#[test]
fn a_copy_of_a_deleted_withheld_event_is_no_second_source_of_a_new_rule() {
    assert!(
        !has_false_retroactive_alert(false),
        "the copy of a deleted event passes for a second source"
    );
}

#[test]
fn a_second_host_ends_the_wait_for_a_pass_on_a_cut_off_vessel() {
    let (mut fleet, _) = start_flooded_fleet("vessel", &[("target", 2), ("other", 200)]);
    submit_logins(&mut fleet, 1, &[build_login("target", "198.18.0.2", 1000)]);
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated = (0..3).collect();
    publish_pack_at(&mut fleet, 0, true);
    fleet.run_for(1000);
    let event_id = (fleet.now.unix_ms - START_MS) as u32;
    let mut login = build_login("target", "198.18.0.2", event_id);
    login.host = Some(build_value("crane-8"));
    submit_logins(&mut fleet, 2, &[login]);
    fleet.run_for(TIMELY_MS);
    let is_timely = has_target_alert(&fleet);
    fleet.run_until(COPY_WAIT_MS, |fleet| has_target_alert(fleet));
    assert!(is_timely, "an episode of two hosts waits for the pass");
}
