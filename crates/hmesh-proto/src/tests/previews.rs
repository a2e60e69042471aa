//! Late alerts ahead of a backlog that drains slowly.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use hmesh_correlate::{Fact, PreviewDefaults, PreviewQueue, SummaryPlan, get_day};

use super::slow_backlog::{ThrottledBacklog, build_fillers};
use super::*;
use crate::wire::{PreviewReply, PreviewRequest, PreviewUpdate};

const PORT_NODE: HostIndex = 0;
const VESSEL_NODES: [HostIndex; 2] = [1, 2];

fn start_outage() -> Fleet {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 2)]);
    fleet.network.isolated = VESSEL_NODES.into_iter().collect();
    fleet.run_for(REPAIR_MS);
    fleet
}

/// The uplink's backlog channel then carries two chunks a second.
fn heal_slow_uplink(fleet: &mut Fleet) -> ThrottledBacklog {
    let is_gateway = |host: &HostIndex| fleet.get_mesh(*host).get_roles().gateway;
    let gateway = VESSEL_NODES.into_iter().find(is_gateway).unwrap();
    fleet.network.isolated.clear();
    ThrottledBacklog::install(fleet, gateway, 1)
}

#[test]
fn an_owner_waits_for_the_chunks_that_it_requested_first() {
    let mut fleet = start_outage();
    let key = build_key(HUGE_RULE, "target");
    fleet.submit_events(PORT_NODE, &key, 800..1200);
    // Each event has a chunk of its own.
    for event_id in 0..800 {
        let mut contributions = build_fillers(event_id * 63..(event_id + 1) * 63);
        contributions.extend(build_contributions(&key, [event_id]));
        fleet.submit_contributions(VESSEL_NODES[event_id as usize % 2], contributions);
        fleet.run_for(20);
    }
    fleet.run_for(REPAIR_MS);
    let requested_chunks = Rc::new(RefCell::new(BTreeSet::new()));
    let captured = requested_chunks.clone();
    fleet.add_filter(PORT_NODE, move |_, payload| {
        if let Payload::Message(Message::PreviewRequest(_, _, PreviewRequest::Chunks(chunks))) =
            payload
        {
            captured.borrow_mut().extend(chunks.iter().copied());
        }
        true
    });
    let backlog = heal_slow_uplink(&mut fleet);
    // The whole backlog needs 400 s.
    backlog.run_for(&mut fleet, 200_000);
    assert!(!fleet.list_alerts(fleet.console, &key).is_empty());
    assert_eq!(requested_chunks.borrow().len(), VESSEL_NODES.len());
    let evaluation_count = fleet.get_mesh(PORT_NODE).context.counters.evaluations;
    assert!(evaluation_count < 8, "{evaluation_count} evaluations");
}

#[test]
fn a_restarted_owner_completes_old_evidence_ahead_of_the_backlog() {
    let mut fleet = start_outage();
    let build_keys = |indexes: std::ops::Range<u32>| {
        indexes.map(|index| build_key(SMALL_RULE, &index.to_string()))
    };
    let build_old_events = |indexes, event_id| {
        let events = build_keys(indexes).flat_map(|key| build_contributions(&key, [event_id]));
        Vec::from_iter(events.map(|event| Contribution {
            time_ms: event.time_ms - 3 * DAY_MS,
            ..event
        }))
    };
    // Only 20 keys get a third event.
    fleet.submit_contributions(PORT_NODE, build_old_events(10_000..10_020, 1));
    fleet.submit_contributions(VESSEL_NODES[0], build_old_events(0..40_000, 2));
    for first in (0..50_000).step_by(1000) {
        fleet.submit_contributions(PORT_NODE, build_old_events(first..first + 1000, 0));
        fleet.submit_contributions(VESSEL_NODES[0], build_fillers(first..first + 1000));
        fleet.run_for(100);
    }
    fleet.run_for(REPAIR_MS);
    fleet.stop_host(PORT_NODE);
    fleet.restart_host(PORT_NODE);
    fleet.run_for(REPAIR_MS);
    let backlog = heal_slow_uplink(&mut fleet);
    backlog.run_for(&mut fleet, 200_000);
    let verified_ids = fleet.hosts[fleet.console]
        .outcomes
        .values()
        .filter_map(|outcome| match outcome {
            VerdictOutcome::Accepted { alert, .. } if alert.verified => Some(alert.id.clone()),
            _ => None,
        });
    let get_id = |key| {
        hex::encode(
            get_rule(&key)
                .get_episode(&key, START_MS - 3 * DAY_MS)
                .get_id(),
        )
    };
    assert_eq!(
        BTreeSet::from_iter(verified_ids),
        build_keys(10_000..10_020).map(get_id).collect()
    );
}

#[test]
fn an_urgent_fact_brings_no_earlier_chunk_of_its_key_out_of_the_backlog() {
    for age_ms in [0, 600_000] {
        let mut fleet = start_outage();
        let key = build_key(SMALL_RULE, "target");
        let submit_event = |fleet: &mut Fleet, key: &Key, event_id, age_ms| {
            let mut events = build_contributions(key, [event_id]);
            events[0].time_ms = fleet.now.unix_ms - age_ms;
            events.extend(build_fillers(event_id * 63..(event_id + 1) * 63));
            fleet.submit_contributions(VESSEL_NODES[0], events);
        };
        submit_event(&mut fleet, &key, 0, age_ms);
        // A new uplink sends the last urgent chunks in any case.
        for event_id in 1..600 {
            submit_event(
                &mut fleet,
                &build_key(SMALL_RULE, &(event_id / 2).to_string()),
                event_id,
                0,
            );
            fleet.run_for(50);
        }
        let backlog = heal_slow_uplink(&mut fleet);
        let site = fleet.get_identity(VESSEL_NODES[0]).site;
        let count_facts = |fleet: &mut Fleet| {
            let engine = fleet
                .get_mesh(PORT_NODE)
                .replicas
                .get_engine(&site)
                .unwrap();
            engine
                .load_facts(&key, START_MS - HOUR_MS..START_MS + HOUR_MS, 9)
                .len()
        };
        backlog.run_for(&mut fleet, 15_000);
        assert_eq!(count_facts(&mut fleet), 0);
        submit_event(&mut fleet, &key, 600, 0);
        backlog.run_for(&mut fleet, TIMELY_MS);
        assert_eq!(count_facts(&mut fleet), 1);
    }
}

#[test]
fn an_episode_of_low_ranking_keys_on_three_vessels_precedes_their_backlogs() {
    let has_early_alert = |sources: [HostIndex; 3]| {
        let mut fleet = Fleet::start(&[
            ("port", 1),
            ("vessel-a", 1),
            ("vessel-b", 1),
            ("vessel-c", 1),
        ]);
        let (key, vessels) = (build_key(SMALL_RULE, "target"), 1..4);
        fleet.network.isolated = vessels.clone().collect();
        fleet.run_for(REPAIR_MS);
        for (event_id, host) in (0..).zip(sources) {
            fleet.submit_events(host, &key, event_id..event_id + 1);
        }
        // These keys outrank the target.
        for index in 0..12_000 {
            for vessel in vessels.clone() {
                let filler = build_key(SMALL_RULE, &format!("{vessel}-{index}"));
                fleet.submit_events(vessel, &filler, 0..2);
            }
        }
        fleet.run_for(REPAIR_MS);
        // A gateway sends first the chunks that were urgent during its run.
        vessels.clone().for_each(|host| fleet.restart_host(host));
        fleet.run_for(REPAIR_MS);
        fleet.network.isolated.clear();
        let backlogs =
            Vec::from_iter(vessels.map(|vessel| ThrottledBacklog::install(&mut fleet, vessel, 1)));
        // Each backlog has 375 chunks, of which this sends at most 300.
        for backlog in backlogs.iter().cycle().take(3 * 300) {
            backlog.run_for(&mut fleet, 500);
        }
        fleet.has_verified_alert(fleet.console, &key)
    };
    assert!(has_early_alert([0, 0, 1]));
    assert!(has_early_alert([1, 2, 3]));
}

#[test]
fn under_a_flood_of_distinct_keys_a_default_finds_the_unlisted_event_that_the_shore_lacks() {
    let mut fleet = start_outage();
    let (key, decoy) = (
        build_key(LARGE_RULE, "target"),
        build_key(LARGE_RULE, "decoy"),
    );
    // The rule needs 480 events, and counts are rounded up to the next multiple of 64.
    fleet.submit_events(PORT_NODE, &key, 1..480);
    fleet.submit_events(PORT_NODE, &decoy, 1..400);
    let small_key = build_key(SMALL_RULE, "target");
    fleet.submit_events(PORT_NODE, &small_key, 1..3);
    fleet.run_for(HOUR_MS / 30);
    for key in [&key, &decoy, &small_key] {
        fleet.submit_events(VESSEL_NODES[0], key, 0..1);
    }
    for first in (0..60_000).step_by(1000) {
        let keys =
            (first..first + 1000).map(|index: u32| build_key(SMALL_RULE, &index.to_string()));
        let events = keys.flat_map(|key| build_contributions(&key, [0]));
        fleet.submit_contributions(VESSEL_NODES[0], events.collect());
        fleet.run_for(100);
    }
    // A gateway sends first the chunks that were urgent during its run.
    VESSEL_NODES
        .into_iter()
        .for_each(|host| fleet.restart_host(host));
    fleet.run_for(REPAIR_MS);
    let backlog = heal_slow_uplink(&mut fleet);
    // The whole backlog needs 470 s.
    backlog.run_for(&mut fleet, 100_000);
    assert!(fleet.has_verified_alert(fleet.console, &small_key));
    assert!(!fleet.list_alerts(fleet.console, &key).is_empty());
    assert!(fleet.list_alerts(fleet.console, &decoy).is_empty());
    let counters =
        VESSEL_NODES.map(|host| fleet.get_mesh(host).context.counters.preview_record_bytes);
    assert!(
        counters.iter().sum::<u64>() < 100,
        "{counters:?} bytes of records"
    );
}

#[test]
fn each_record_and_fact_crosses_once_for_all_mirrors_and_owners() {
    let vessel = 3;
    let mut fleet = Fleet::create(&[("port-a", 1), ("port-b", 1), ("port-c", 1), ("vessel", 1)]);
    fleet.hosts[vessel].config.uplink_daily_budget_mib = Some(0);
    fleet.start_hosts();
    let crossed = Rc::new(RefCell::new((0, 0)));
    let captured = crossed.clone();
    fleet.add_filter(vessel, move |_, payload| {
        match payload {
            Payload::Message(Message::PreviewReply(_, _, PreviewReply::Facts(_, batch))) => {
                captured.borrow_mut().1 += batch.count_facts()
            }
            Payload::Message(Message::PreviewReply(_, _, PreviewReply::Update(_, update))) => {
                captured.borrow_mut().0 += usize::from(matches!(update, PreviewUpdate::Records(..)))
            }
            _ => {}
        }
        true
    });
    // One source is no episode, so all three owners come to watch the key.
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(vessel, &key, 0..3);
    fleet.run_for(REPAIR_MS);
    assert!((0..vessel).all(|owner| fleet.get_mesh(owner).context.counters.watches > 0));
    assert_eq!(*crossed.borrow(), (1, 3));
    fleet.submit_events(0, &key, 3..4);
    fleet.expect_alert(&key, TIMELY_MS);
    assert_eq!(*crossed.borrow(), (1, 3));
}

/// Starts a port with `key_count` keys that are two events short, and a vessel whose evidence waits for its budget.
fn start_metered_vessel(key_count: usize) -> (Fleet, Vec<Key>) {
    let mut fleet = Fleet::create(&[("port", 1), ("vessel", 1)]);
    fleet.hosts[VESSEL_NODES[0]].config.uplink_daily_budget_mib = Some(0);
    fleet.hosts[PORT_NODE].config.summary_memory_mib = 4.0;
    fleet.start_hosts();
    let keys =
        Vec::from_iter((0..key_count).map(|index| build_key(SMALL_RULE, &format!("k{index}"))));
    let events = keys.iter().flat_map(|key| build_contributions(key, [0]));
    fleet.submit_contributions(PORT_NODE, events.collect());
    fleet.run_for(REPAIR_MS);
    (fleet, keys)
}

fn count_watches(fleet: &mut Fleet) -> usize {
    let owner = fleet.get_mesh(PORT_NODE).ring.get_summaries().unwrap();
    owner.get_watches().count_watches()
}

/// Returns a default of one event for every key.
fn build_default_update() -> PreviewUpdate {
    let day = get_day(START_MS);
    PreviewUpdate::Defaults(PreviewDefaults {
        days: day..day + 1,
        amounts: (0..3).map(|counter| (counter, 1.0)).collect(),
    })
}

#[test]
fn speculative_candidates_beyond_the_watch_limit_alert_before_the_upload() {
    let (mut fleet, keys) = start_metered_vessel(1000);
    fleet.add_filter(VESSEL_NODES[0], |_, payload| {
        if let Payload::Message(Message::PreviewReply(_, _, PreviewReply::Update(_, update))) =
            payload
            && matches!(update, PreviewUpdate::Records(..))
        {
            *update = build_default_update();
        }
        true
    });
    let live_key = build_key(SMALL_RULE, "live");
    let stored_keys = Vec::from_iter(keys.iter().step_by(50));
    // Each key has a chunk of its own, so that the proofs of one upload no other's evidence.
    for (index, key) in (0..).zip(stored_keys.iter().copied().chain([&live_key])) {
        fleet.submit_events(VESSEL_NODES[0], key, 1..3);
        let fillers = build_fillers(index * 128..(index + 1) * 128);
        fleet.submit_contributions(VESSEL_NODES[0], fillers);
        fleet.run_for(100);
    }
    fleet.run_for(REPAIR_MS);
    fleet.submit_events(PORT_NODE, &live_key, 0..1);
    fleet.expect_alert(&live_key, TIMELY_MS);
    for key in stored_keys {
        fleet.expect_alert(key, REPAIR_MS);
    }
}

#[test]
fn a_default_starts_few_watches_which_ask_only_its_vessel_and_end_with_it() {
    let (mut fleet, _) = start_metered_vessel(1000);
    let (site, feed) = fleet.get_feed(VESSEL_NODES[0], PORT_NODE);
    let send_update = |fleet: &mut Fleet, update| {
        let message = Message::SummaryReply(site, feed, SummaryReply::Preview(u64::MAX, update));
        fleet.apply_input(PORT_NODE, |mesh, _| {
            mesh.context.links.send(crate::link::LOOPBACK, message)
        });
        fleet.run_for(TIMELY_MS);
    };
    send_update(&mut fleet, build_default_update());
    fleet.run_for(REPAIR_MS);
    // Each candidate has had a watch, and suspensions have restored the owner's limit of 512.
    let started_count = fleet.get_mesh(PORT_NODE).context.counters.watches;
    assert!(started_count >= 1000, "{started_count} started watches");
    let watch_count = count_watches(&mut fleet);
    assert!((1..=512).contains(&watch_count), "{watch_count} watches");
    assert_eq!(
        fleet.get_mesh(PORT_NODE).context.counters.feed_facts,
        [0, 0]
    );
    send_update(&mut fleet, PreviewUpdate::End);
    assert_eq!(count_watches(&mut fleet), 0);
}

#[test]
fn a_stalled_uplink_leaves_no_record_of_a_quiet_counter_to_a_default() {
    let mut queue = PreviewQueue::new(Arc::new(SummaryPlan::new(RULES.clone())));
    let source = Position {
        log: build_log_id(&OPERATOR, Stream::Evidence, 1),
        sequence: 0,
    }
    .into();
    let mut contributions = build_fillers(0..2000);
    contributions.extend(build_contributions(&build_key(SMALL_RULE, "quiet"), [0]));
    let facts = contributions.into_iter().map(|contribution| Fact {
        contribution,
        source,
    });
    queue.add_facts(&Vec::from_iter(facts), true);
    (0..5).for_each(|_| queue.shed_live_records());
    assert_eq!(queue.get_defaults().amounts.len(), 1);
    assert!(queue.has_records(true));
}
