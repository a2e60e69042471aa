//! The work that watches cause under overload.

use std::cell::Cell;
use std::rc::Rc;

use hmesh_correlate::{Extractor, RuleSource};
use hmesh_event::{Parser, ParserOptions};

use super::*;
use crate::wire::SummaryRequest;

const OWNER: HostIndex = 0;
const HOLDER: HostIndex = 1;

fn start_fleet() -> Fleet {
    Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1)])
}

fn build_keys(count: usize, length: usize) -> Vec<Key> {
    Vec::from_iter((0..count).map(|index| build_key(SMALL_RULE, &format!("{index:length$}x"))))
}

fn submit_to_keys(fleet: &mut Fleet, host: HostIndex, keys: &[Key], ids: std::ops::Range<u32>) {
    let events = (keys.iter()).flat_map(|key| build_contributions(key, ids.clone()));
    fleet.submit_contributions(host, events.collect());
}

/// Returns a counter of the requests of [`OWNER`] to [`HOLDER`] that satisfy `predicate`.
fn count_requests(fleet: &mut Fleet, predicate: fn(&SummaryRequest) -> bool) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let result = count.clone();
    fleet.add_filter(OWNER, move |recipient, payload| {
        if let (HOLDER, Payload::Message(Message::SummaryRequest(_, request))) =
            (recipient, payload)
        {
            count.set(count.get() + usize::from(predicate(request)));
        }
        true
    });
    result
}

fn inject_reply(fleet: &mut Fleet, reply: SummaryReply) {
    let (site, feed) = fleet.get_feed(HOLDER, OWNER);
    let message = Message::SummaryReply(site, feed, reply);
    fleet.inject_payload(HOLDER, OWNER, Payload::Message(message));
}

fn inject_claim(fleet: &mut Fleet, key: &Key) {
    let id = get_rule(key).get_episode(key, START_MS).get_id();
    inject_reply(
        fleet,
        SummaryReply::Decided(vec![*id.first_chunk().unwrap()]),
    );
}

fn count_received_facts(fleet: &mut Fleet) -> u64 {
    fleet
        .get_mesh(OWNER)
        .context
        .counters
        .feed_facts
        .iter()
        .sum()
}

#[test]
fn a_heal_repeats_the_watches_one_window_at_a_time() {
    let (mut fleet, keys) = (start_fleet(), build_keys(1500, 1000));
    submit_to_keys(&mut fleet, HOLDER, &keys, 0..3);
    fleet.run_for(10_000);
    fleet.network.isolated.insert(OWNER);
    fleet.run_for(5000);
    let count = count_requests(&mut fleet, |request| {
        matches!(request, SummaryRequest::Watch { .. })
    });
    fleet.network.isolated.clear();
    let mut total_count = 0;
    fleet.run_until(REPAIR_MS, |_| {
        // No answer arrives within one step.
        assert!(count.get() < 300, "{} watches at once", count.get());
        total_count += count.take();
        total_count >= keys.len()
    });
    submit_to_keys(&mut fleet, 2, &keys[1400..], 3..4);
    (keys[1400..].iter()).for_each(|key| fleet.expect_alert(key, TIMELY_MS));
}

#[test]
fn a_burst_of_a_watched_key_arrives_once_and_repeats_none_of_its_stored_facts() {
    let (mut fleet, key) = (start_fleet(), build_key(HUGE_RULE, "busy"));
    fleet.log_unthinned_events(HOLDER, (&key, None), 0..3000);
    fleet.run_for(REPAIR_MS);
    let stored_count = count_received_facts(&mut fleet);
    assert!(stored_count >= 3000);
    fleet.log_unthinned_events(HOLDER, (&key, None), 3000..23_000);
    fleet.run_for(TIMELY_MS);
    let burst_count = count_received_facts(&mut fleet) - stored_count;
    assert!((20_000..25_000).contains(&burst_count), "{burst_count}");
}

#[test]
fn a_claimed_verdict_is_awaited_while_its_feed_delivers_other_messages() {
    let (mut fleet, key) = (start_fleet(), build_key(SMALL_RULE, "target"));
    fleet.add_filter(OWNER, |_, payload| {
        !matches!(
            payload,
            Payload::Message(Message::SummaryRequest(
                _,
                SummaryRequest::RequestVerdicts { .. }
            ))
        )
    });
    inject_claim(&mut fleet, &key);
    fleet.run_for(1000);
    fleet.submit_events(HOLDER, &key, 0..3);
    for second in 0..35 {
        inject_reply(&mut fleet, SummaryReply::Degraded(false));
        fleet.run_for(1000);
        assert!(second > 28 || count_received_facts(&mut fleet) == 0);
    }
    assert_eq!(count_received_facts(&mut fleet), 3);
}

#[test]
fn a_verdict_that_is_claimed_after_its_watch_has_started_is_requested() {
    let (mut fleet, key) = (start_fleet(), build_key(SMALL_RULE, "target"));
    let count = count_requests(&mut fleet, |request| {
        matches!(request, SummaryRequest::RequestVerdicts { .. })
    });
    fleet.submit_events(HOLDER, &key, 0..3);
    fleet.run_for(TIMELY_MS);
    for _ in 0..2 {
        inject_claim(&mut fleet, &key);
        fleet.run_for(1000);
    }
    assert_eq!(count.get(), 1);
}

#[test]
fn episodes_that_await_an_audit_leave_room_for_the_watch_of_an_attack() {
    let mut fleet = start_fleet();
    for host in 0..3 {
        fleet.hosts[host].config.summary_memory_mib = 4.0;
        fleet.restart_host(host);
    }
    fleet.run_for(REPAIR_MS);
    let keys = build_keys(2000, 4);
    (0..2).for_each(|host| submit_to_keys(&mut fleet, host, &keys, 0..3));
    fleet.run_for(30_000);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(2, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
}

fn count_started_watches(fleet: &mut Fleet) -> u64 {
    (0..fleet.console)
        .map(|host| fleet.get_mesh(host).context.counters.watches)
        .sum()
}

#[test]
fn only_the_first_owner_watches_a_key_that_is_one_event_short() {
    let (mut fleet, key) = (start_fleet(), build_key(SMALL_RULE, "target"));
    fleet.submit_events(HOLDER, &key, 0..2);
    fleet.run_for(TIMELY_MS);
    assert_eq!(count_started_watches(&mut fleet), 1);
}

#[test]
fn a_new_owner_checks_a_sampled_verdict_without_the_later_facts_of_its_key() {
    for rank in 0..3 {
        let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1), ("vessel", 2)]);
        let key = fleet.find_key_with_ring_rank(OWNER, rank, LARGE_RULE);
        fleet.submit_events(3, &key, 0..240);
        fleet.submit_events(4, &key, 240..480);
        fleet.expect_alert(&key, REPAIR_MS);
        fleet.log_unthinned_events(HOLDER, (&key, None), 480..5000);
        fleet.run_for(REPAIR_MS);
        fleet.restart_host(OWNER);
        fleet.run_for(2 * REPAIR_MS);
        let fact_count = count_received_facts(&mut fleet);
        assert!(
            [480..500, 480..500, 0..1][rank].contains(&fact_count),
            "rank {rank}: {fact_count}"
        );
        let owner = fleet.get_mesh(OWNER).ring.get_summaries().unwrap();
        assert_eq!(owner.get_watches().count_watches(), 0);
        assert_eq!(fleet.get_mesh(OWNER).context.counters.verdicts, 0);
    }
}

#[test]
fn a_false_sample_cancels_nothing_although_the_last_owner_leaves_its_check_to_the_others() {
    for (rank, survives_alone) in [(0, false), (1, false), (2, true)] {
        let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1), ("vessel", 2)]);
        let key = fleet.find_key_with_ring_rank(OWNER, rank, LARGE_RULE);
        fleet.submit_events(OWNER, &key, 0..2);
        fleet.submit_events(3, &key, 2..4);
        fleet.run_for(TIMELY_MS);
        // The true episode begins 2 ms after the time that this verdict names.
        let verdict = build_verdict(&key, fleet.prove_own_evidence(&[OWNER, 3]))
            .sign(&fleet.get_credentials(4));
        fleet.apply_input(4, |mesh, _| {
            (mesh.context).append_entries(mesh.context.identity.site, Stream::Verdict, [verdict]);
            mesh.route_signals();
        });
        fleet.run_for(TIMELY_MS);
        [HOLDER, 2]
            .into_iter()
            .for_each(|host| fleet.suppress_own_verdicts(host));
        fleet.submit_events(OWNER, &key, 6..482);
        if survives_alone {
            fleet.run_for(TIMELY_MS);
            assert_eq!(fleet.get_mesh(OWNER).context.counters.watches, 0);
            [HOLDER, 2]
                .into_iter()
                .for_each(|host| fleet.stop_host(host));
        }
        let timeout_ms = if survives_alone {
            2 * REPAIR_MS
        } else {
            TIMELY_MS
        };
        fleet.run_until(timeout_ms, |fleet| {
            fleet.get_mesh(OWNER).context.counters.verdicts == 1
        });
    }
}

#[test]
fn a_busy_key_is_decided_from_its_newest_pages() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1)]);
    let key = fleet.find_key_with_ring_rank(OWNER, 0, SMALL_RULE);
    fleet.network.isolated.insert(HOLDER);
    fleet.run_for(REPAIR_MS);
    // The pages of the quieter site reach further back.
    for first_id in (0..30_000).step_by(100) {
        fleet.log_unthinned_events(OWNER, (&key, Some("first")), first_id..first_id + 10);
        fleet.log_unthinned_events(
            HOLDER,
            (&key, Some("second")),
            first_id + 10..first_id + 100,
        );
    }
    fleet.run_for(REPAIR_MS);
    fleet.expect_no_alert(&key, 0);
    fleet.network.isolated.clear();
    restart_fleet_after(&mut fleet, 1000);
    fleet.expect_alert(&key, 0);
    assert_eq!(fleet.get_mesh(OWNER).context.counters.verdicts, 1);
    let fact_count = count_received_facts(&mut fleet);
    assert!(
        (64..15_000).contains(&fact_count),
        "{fact_count} of 30,000 facts"
    );
}

#[test]
fn few_episodes_whose_samples_name_an_unreachable_site_are_watched_at_a_time() {
    let (mut fleet, mut keys) = (start_fleet(), build_keys(300, 4));
    fleet.run_for(REPAIR_MS);
    keys.retain(|key| fleet.get_mesh(OWNER).ring.get_ring_rank(key) == Some(0));
    submit_to_keys(&mut fleet, HOLDER, &keys, 0..3);
    fleet.run_until(TIMELY_MS, |fleet| {
        let owner = fleet.get_mesh(OWNER).ring.get_summaries().unwrap();
        owner.get_watches().count_watches() == keys.len()
    });
    let origins = [HOLDER, 2].map(|host| fleet.get_credentials(host));
    for key in &keys {
        let pieces = [0, 1].map(|id| sign_events(&origins[id as usize], key, id..id + 1));
        let mut body = build_verdict(key, build_proof(&pieces));
        body.sites
            .insert(hmesh_identity::SiteId::from_name("absent"));
        let verdict = body.sign(&origins[1]).into();
        inject_reply(&mut fleet, SummaryReply::Verdict(Priority::Live, verdict));
    }
    fleet.run_until(TIMELY_MS, |fleet| {
        fleet.get_mesh(OWNER).context.counters.watches > 0
    });
    fleet.run_for(200);
    assert_eq!(fleet.get_mesh(OWNER).context.counters.watches, 16);
    fleet.run_for(TIMELY_MS);
    assert_eq!(
        fleet.get_mesh(OWNER).context.counters.watches,
        keys.len() as u64
    );
}

const NESTED_RULES: &str = "
{title: failure, name: failure, detection: {selection: {event.action: failure}, condition: selection}}
---
{title: login, name: login, detection: {selection: {event.action: login}, condition: selection}}
---
{title: guessing, name: guessing, correlation: {type: event_count, rules: [failure], group-by: [user.name],
  timespan: 2h, condition: {gte: 10}}}
---
{title: break_in, name: break_in, correlation: {type: temporal_ordered, rules: [guessing, login],
  group-by: [user.name], timespan: 1m}}
";

/// Submits the `actions` of one user, each with its time, at `host`.
fn submit_actions(fleet: &mut Fleet, host: HostIndex, actions: &[(&str, i64)]) {
    let mut parser = Parser::new(ParserOptions::default());
    let mut extractor = Extractor::new(fleet.get_mesh(host).get_rules());
    let mut observations = Vec::new();
    for &(action, time_ms) in actions {
        let line = format!(
            r#"{{"@timestamp":"{}","event.action":"{action}","user.name":"anna","host.name":"host-{host}"}}"#,
            crate::Timestamp(time_ms)
        );
        let event = parser.parse_line(line.as_bytes(), time_ms).unwrap();
        extractor.extract_observations(&event.unwrap(), &mut observations);
    }
    fleet.submit_observations(host, &observations);
}

#[test]
fn the_windows_of_a_nested_rule_share_watches_and_each_gets_its_alert() {
    let mut fleet = start_fleet();
    let (path, text) = ("rules.yml".to_owned(), NESTED_RULES.to_owned());
    let command = ControlCommand::PublishRules(vec![RuleSource { path, text }]);
    fleet.submit_command(fleet.console, command).unwrap();
    fleet.run_for(TIMELY_MS);
    let times_ms = (START_MS - 6 * HOUR_MS..START_MS).step_by(60_000);
    let actions = Vec::from_iter(times_ms.flat_map(|ms| [("failure", ms), ("login", ms + 1000)]));
    submit_actions(&mut fleet, HOLDER, &actions);
    fleet.run_for(REPAIR_MS);
    assert!(fleet.get_mesh(OWNER).context.counters.watches < 20);
    assert!(count_received_facts(&mut fleet) < 6 * actions.len() as u64);
    let count_alerts = |fleet: &Fleet| {
        let outcomes = fleet.hosts[fleet.console].outcomes.values();
        let ids = outcomes.filter_map(|outcome| match outcome {
            VerdictOutcome::Accepted { alert, .. } if alert.rule == "break_in" => Some(&alert.id),
            _ => None,
        });
        std::collections::BTreeSet::from_iter(ids).len()
    };
    assert_eq!(count_alerts(&fleet), 0);
    // Two windows that have been candidates, and two that join their watch.
    for (index, minute) in [-2, -1, 0, 1].into_iter().enumerate() {
        let time_ms = START_MS + minute * 60_000;
        submit_actions(
            &mut fleet,
            2,
            &[("failure", time_ms + 100), ("login", time_ms + 2000)],
        );
        fleet.run_until(TIMELY_MS, |fleet| count_alerts(fleet) > index);
    }
}
