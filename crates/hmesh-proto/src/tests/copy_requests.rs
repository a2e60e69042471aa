//! The limit on one peer's copy requests, which only delays an honest decider.

use std::cell::Cell;
use std::rc::Rc;

use super::copy_lookups::*;
use super::slow_backlog::*;
use super::*;
use crate::wire::SiteMessage;

const OVER_RATE: &str = "copy_request_over_rate";

#[test]
fn a_flood_of_requests_is_limited_and_does_not_affect_other_deciders() {
    const REQUEST_COUNT: u64 = 1000;
    for (origin_event_count, is_episode) in CASES {
        let (mut fleet, keys) = acknowledge_during_cut(4, 3..4, 0..origin_event_count);
        let backlog = heal_with_throttled_backlog(&mut fleet, ORIGIN, 0);
        let answer_count = Rc::new(Cell::new(0));
        let count = answer_count.clone();
        fleet.add_filter(ORIGIN, move |_, payload| {
            if let Payload::Message(Message::Site(SiteMessage::Copies { .. })) = payload {
                count.set(count.get() + 1);
            }
            true
        });
        let contributions = build_fillers(100_000..100_512);
        for id in 0..REQUEST_COUNT {
            let request = SiteMessage::RequestCopies {
                id,
                contributions: contributions.clone(),
                positions: Default::default(),
            };
            let endpoints = fleet.network.find_endpoints(0, ORIGIN);
            let endpoint = endpoints[id as usize % endpoints.len()];
            fleet.send_payload(endpoint, Payload::Message(Message::Site(request)));
            fleet.run_for(10);
        }
        // A burst of 31, and 7.8 a second.
        assert!(
            (105..=111).contains(&answer_count.get()),
            "{answer_count:?}"
        );
        assert_eq!(
            fleet.count_drops(ORIGIN, OVER_RATE),
            REQUEST_COUNT - answer_count.get()
        );
        submit_witnesses(&mut fleet, &keys[1..], 0);
        check_alerts(&mut fleet, &backlog, &keys[1..], is_episode);
    }
}

/// Completes `episode_count` episodes of `rule` and as many decoys at once, during a stalled backlog
/// that only `ORIGIN` holds. That has copies of `copied_ids` of each episode. Returns the delay of
/// the last alert.
fn measure_burst_delay_ms(rule: &str, episode_count: usize, copied_ids: &[u32]) -> i64 {
    let build_keys = |rule, prefix| -> Vec<_> {
        (0..episode_count)
            .map(|index| build_key(rule, &format!("{prefix}-{index}")))
            .collect()
    };
    let (episodes, decoys) = (build_keys(rule, "episode"), build_keys(SMALL_RULE, "decoy"));
    let mut fleet = Fleet::start(&[("port", 4)]);
    fleet.network.isolated = [ORIGIN].into();
    fleet.run_for(REPAIR_MS);
    decoys
        .iter()
        .for_each(|key| fleet.submit_events(ORIGIN, key, 0..3));
    for key in &episodes {
        copied_ids
            .iter()
            .for_each(|id| fleet.submit_events(ORIGIN, key, *id..id + 1));
    }
    submit_fillers(&mut fleet, ORIGIN, FILLER_COUNT);
    fleet.run_for(REPAIR_MS);
    fleet.suppress_own_verdicts(ORIGIN);
    heal_with_throttled_backlog(&mut fleet, ORIGIN, 0).run_for(&mut fleet, 10_000);

    let start_ms = fleet.now.monotonic_ms;
    for key in &episodes {
        let threshold = get_rule(key).threshold() as u32;
        fleet.submit_events(1, key, 0..threshold / 2);
        fleet.submit_events(2, key, threshold / 2..threshold);
    }
    submit_witnesses(&mut fleet, &decoys, 0);
    for key in &episodes {
        fleet.run_until(REPAIR_MS, |fleet| !fleet.list_alerts(0, key).is_empty());
    }
    let delay_ms = fleet.now.monotonic_ms - start_ms;
    fleet.run_for(15_000);
    decoys.iter().for_each(|key| fleet.expect_no_alert(key, 0));
    assert_eq!(fleet.count_drops(ORIGIN, OVER_RATE), 0);
    delay_ms
}

#[test]
fn a_burst_of_episodes_is_not_delayed() {
    for (rule, episode_count) in [(SMALL_RULE, 1000), (LARGE_RULE, 120)] {
        let delay_ms = measure_burst_delay_ms(rule, episode_count, &[]);
        assert!(delay_ms < 1000, "{rule}: {delay_ms} ms");
    }
}

#[test]
fn a_burst_of_large_witnesses_is_not_delayed_by_copies_of_their_oldest_events() {
    let delay_ms = measure_burst_delay_ms(LARGE_RULE, 120, &[0, 240]);
    assert!(delay_ms < 1000, "{delay_ms} ms");
}

#[test]
fn requests_that_the_limit_delays_beyond_the_timeout_cause_no_false_alert() {
    const DECOY_COUNT: u32 = 600;
    let mut fleet = Fleet::start(&[("port", 4)]);
    fleet.network.isolated = [ORIGIN].into();
    fleet.run_for(REPAIR_MS);
    let mut decoys = Vec::new();
    for index in 0..DECOY_COUNT {
        let key = build_key(SMALL_RULE, &format!("decoy-{index}"));
        // One chunk for each decoy, so that no answer serves another lookup.
        let mut contributions = build_contributions(&key, 0..3);
        contributions.extend(build_fillers(index * 61..(index + 1) * 61));
        fleet.submit_contributions(ORIGIN, contributions);
        decoys.push(key);
    }
    fleet.run_for(REPAIR_MS);
    heal_with_throttled_backlog(&mut fleet, ORIGIN, 0).run_for(&mut fleet, 10_000);
    for host in 0..ORIGIN {
        // Stands for work that a decider cannot predict: many facts or chunks for each contribution.
        let padding = build_fillers(100_000..100_340);
        fleet.add_filter(host, move |_, payload| {
            if let Payload::Message(Message::Site(SiteMessage::RequestCopies {
                contributions,
                ..
            })) = payload
            {
                contributions.extend_from_slice(&padding);
            }
            true
        });
    }
    submit_witnesses(&mut fleet, &decoys, 0);
    fleet.run_for(REPAIR_MS);
    assert!(fleet.count_drops(ORIGIN, OVER_RATE) > 0);
    let has_alert = |key: &&Key| !fleet.list_alerts(0, key).is_empty();
    assert_eq!(decoys.iter().filter(has_alert).count(), 0);
    assert_eq!(fleet.get_mesh(0).decider.count_candidates(), 0);
}
