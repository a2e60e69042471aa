//! What a compromised node gains by announcing a backlog that does not exist.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use super::copy_lookups::*;
use super::slow_backlog::submit_fillers;
use super::*;
use crate::wire::{Encoder, SiteMessage, SyncMessage};

/// Returns `key_count` keys whose first decider is host 0.
fn find_keys_of_first_host(fleet: &mut Fleet, key_count: usize) -> Vec<Key> {
    let name = fleet.get_identity(0).name.clone();
    (0..1000)
        .map(|index| build_key(SMALL_RULE, &index.to_string()))
        .filter(|key| fleet.get_mesh(0).get_owners(key).site_deciders[0] == name)
        .take(key_count)
        .collect()
}

#[test]
fn a_forged_copy_in_an_answer_cancels_nothing() {
    for (signer, is_episode) in [(1, false), (ORIGIN, true)] {
        let mut fleet = Fleet::start(&[("port", 4)]);
        let key = fleet.find_key_decided_by(0, SMALL_RULE);
        fleet.suppress_own_verdicts(ORIGIN);
        let mut piece = sign_events(&fleet.get_credentials(1), &key, 2..3);
        let entries = piece.entries.clone();
        piece.head = sign_chunk(&fleet.get_credentials(signer), piece.chunk, entries).head;
        fleet.add_filter(ORIGIN, move |_, payload| {
            if let Payload::Message(Message::Site(SiteMessage::Copies { batch, .. })) = payload {
                Encoder::default().put_piece(&piece, batch);
            }
            true
        });
        feign_backlog(&mut fleet, ORIGIN, 1);
        fleet.run_for(500);
        submit_witnesses(&mut fleet, std::slice::from_ref(&key), 0);
        fleet.run_for(if is_episode { 100 } else { REPAIR_MS });
        assert_eq!(fleet.has_verified_alert(0, &key), is_episode);
        assert_eq!(fleet.count_drops(0, "copies_false"), u64::from(is_episode));
    }
}

#[test]
fn a_feigned_backlog_delays_a_decision_by_at_most_one_timeout() {
    const DEAD_HOST: HostIndex = 4;
    for (claimed_origin, is_announcer_silent, expected_ms) in [
        (1, false, 0..100),
        (ORIGIN, false, 0..100),
        (DEAD_HOST, false, 2000..2500),
        (1, true, 10_000..10_500),
        (ORIGIN, true, 10_000..10_500),
    ] {
        let mut fleet = Fleet::start(&[("port", 5)]);
        fleet.stop_host(DEAD_HOST);
        fleet.run_for(REPAIR_MS);
        let key = fleet.find_key_decided_by(0, SMALL_RULE);
        fleet.suppress_own_verdicts(ORIGIN);
        drop_answers(&mut fleet).set(is_announcer_silent);
        feign_backlog(&mut fleet, claimed_origin, 1);
        fleet.run_for(500);
        let delay_ms = measure_delay_ms(&mut fleet, 0, &key, |fleet| {
            feign_backlog(fleet, claimed_origin, fleet.now.monotonic_ms as u64 / 1000)
        });
        assert!(
            expected_ms.contains(&delay_ms),
            "origin {claimed_origin}: {delay_ms} ms"
        );
    }
}

#[test]
fn a_feigned_backlog_does_not_block_deciders_outside_the_core() {
    for (is_backlog_feigned, expected_ms) in [(false, 0..TIMELY_MS), (true, 50_000..55_000)] {
        let mut fleet = Fleet::start(&[("port", 11)]);
        let key = fleet.find_key_decided_by(0, SMALL_RULE);
        let peripheral = (0..11)
            .find(|host| !fleet.get_mesh(*host).membership.is_in_core())
            .unwrap();
        for host in (0..11).filter(|host| *host != peripheral) {
            fleet.suppress_own_verdicts(host);
        }
        fleet.run_for(REPAIR_MS);
        let announce_entry = |fleet: &mut Fleet| {
            if is_backlog_feigned {
                feign_backlog(fleet, ORIGIN, fleet.now.monotonic_ms as u64 / 1000);
            }
        };
        announce_entry(&mut fleet);
        fleet.run_for(1000);
        let delay_ms = measure_delay_ms(&mut fleet, peripheral, &key, announce_entry);
        assert!(expected_ms.contains(&delay_ms), "{delay_ms} ms");
    }
}

#[test]
fn a_silent_origin_gets_the_full_timeout_again_only_after_an_answer_or_a_pause() {
    const FULL_MS: std::ops::Range<i64> = 10_000..10_500;
    const SHORT_MS: std::ops::Range<i64> = 2000..2500;
    let mut fleet = Fleet::start(&[("port", 4)]);
    let is_silent = drop_answers(&mut fleet);
    // Each decider keeps its own record, so only the verdicts of host 0 are measured.
    (1..4).for_each(|host| fleet.suppress_own_verdicts(host));
    let mut keys = find_keys_of_first_host(&mut fleet, 6);
    for (pause_ms, is_answered, expected_ms) in [
        (0, false, FULL_MS),
        (50_000, false, SHORT_MS),
        (50_000, false, SHORT_MS),
        (0, true, 0..100),
        (0, false, FULL_MS),
        (2 * REPAIR_MS, false, FULL_MS),
    ] {
        fleet.run_for(pause_ms);
        is_silent.set(!is_answered);
        let epoch = fleet.now.monotonic_ms as u64;
        feign_backlog(&mut fleet, ORIGIN, epoch);
        fleet.run_for(500);
        let key = keys.pop().unwrap();
        let delay_ms = measure_delay_ms(&mut fleet, 0, &key, |_| {});
        assert!(
            expected_ms.contains(&delay_ms),
            "{delay_ms} ms is outside {expected_ms:?}"
        );
    }
}

/// The limit that docs/guarantees.md states under P7.
#[test]
fn copies_that_are_signed_after_the_crossing_cancel_it_and_are_counted() {
    for (copy_count, is_episode) in CASES {
        let mut fleet = Fleet::start(&[("port", 4)]);
        let key = fleet.find_key_decided_by(0, SMALL_RULE);
        fleet.suppress_own_verdicts(ORIGIN);
        let piece = sign_events(&fleet.get_credentials(ORIGIN), &key, 0..copy_count);
        feign_backlog(&mut fleet, ORIGIN, piece.chunk.log.epoch);
        fleet.add_filter(ORIGIN, move |_, payload| {
            if let Payload::Message(Message::Site(SiteMessage::Copies { batch, .. })) = payload
                && batch.is_empty()
            {
                Encoder::default().put_piece(&piece, batch);
            }
            true
        });
        fleet.run_for(500);
        submit_witnesses(&mut fleet, std::slice::from_ref(&key), 0);
        fleet.run_for(REPAIR_MS);
        assert_eq!(fleet.has_verified_alert(0, &key), is_episode);
        assert_eq!(fleet.count_drops(0, "witness_cancelled") == 0, is_episode);
    }
}

#[test]
fn padded_answers_and_announcements_do_not_exhaust_the_budget_of_a_decider() {
    for (piece_count, range_count) in [(1000, 1), (0, 60_000)] {
        let mut fleet = Fleet::start(&[("port", 4)]);
        fleet.suppress_own_verdicts(ORIGIN);
        let credentials = fleet.get_credentials(ORIGIN);
        let log = build_log_id(&credentials, Stream::Evidence, 1);
        let piece = sign_events(&credentials, &build_key(LARGE_RULE, "padding"), 0..1);
        fleet.add_filter(ORIGIN, move |_, payload| {
            if let Payload::Message(Message::Site(SiteMessage::Copies {
                batch, searched, ..
            })) = payload
            {
                let mut encoder = Encoder::default();
                (0..piece_count).for_each(|_| encoder.put_piece(&piece, batch));
                searched.insert(log, 0..2 * range_count);
            }
            true
        });
        let positions = (0..range_count).map(|index| (log, 2 * index..2 * index + 1));
        let message = Message::Sync(log.site, SyncMessage::EvidenceFollows(positions.collect()));
        fleet.inject_payload(ORIGIN, 0, Payload::Message(message));
        fleet.run_for(500);
        for key in find_keys_of_first_host(&mut fleet, 40) {
            let delay_ms = measure_delay_ms(&mut fleet, 0, &key, |_| {});
            assert!(delay_ms < 200, "{piece_count} pieces: {delay_ms} ms");
        }
    }
}

#[test]
fn a_large_witness_takes_one_request_and_so_one_timeout() {
    let mut fleet = Fleet::start(&[("port", 4)]);
    let key = fleet.find_key_decided_by(0, LARGE_RULE);
    fleet.network.isolated = [ORIGIN].into();
    fleet.run_for(REPAIR_MS);
    // Copies of the oldest event of each source.
    fleet.submit_contributions(ORIGIN, build_contributions(&key, [0, 240]));
    submit_fillers(&mut fleet, ORIGIN, FILLER_COUNT);
    fleet.run_for(REPAIR_MS);
    heal_with_throttled_backlog(&mut fleet, ORIGIN, 0).run_for(&mut fleet, 10_000);
    fleet.suppress_own_verdicts(ORIGIN);
    let ids = Rc::new(RefCell::new(BTreeSet::new()));
    let recorded_ids = ids.clone();
    fleet.add_filter(0, move |_, payload| {
        if let Payload::Message(Message::Site(SiteMessage::RequestCopies { id, .. })) = payload {
            recorded_ids.borrow_mut().insert(*id);
        }
        true
    });
    fleet.submit_events(1, &key, 0..240);
    fleet.submit_events(2, &key, 240..480);
    fleet.run_until(TIMELY_MS, |fleet| !fleet.list_alerts(0, &key).is_empty());
    assert_eq!(ids.borrow().len(), 1);
}

#[test]
fn refusals_that_the_rate_limit_cannot_explain_do_not_extend_the_timeout() {
    for rule in [SMALL_RULE, LARGE_RULE] {
        let mut fleet = Fleet::start(&[("port", 4)]);
        let key = fleet.find_key_decided_by(0, rule);
        fleet.suppress_own_verdicts(ORIGIN);
        fleet.add_filter(ORIGIN, |_, payload| {
            if let Payload::Message(Message::Site(message)) = payload
                && let SiteMessage::Copies { id, .. } = *message
            {
                *message = SiteMessage::CopiesRefused {
                    id,
                    is_over_rate: true,
                };
            }
            true
        });
        feign_backlog(&mut fleet, ORIGIN, 1);
        fleet.run_for(500);
        fleet.submit_events(1, &key, 3..get_rule(&key).threshold() as u32);
        submit_witnesses(&mut fleet, std::slice::from_ref(&key), 0);
        for (duration_ms, alert_count) in [(9500, 0), (1500, 1)] {
            fleet.run_for(duration_ms);
            assert_eq!(fleet.list_alerts(0, &key).len().min(1), alert_count);
        }
    }
}
