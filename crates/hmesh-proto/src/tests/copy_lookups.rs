//! A decider asks for the copies of its witness that a backlog has yet to bring.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use super::slow_backlog::*;
use super::*;
use crate::CHUNK_ENTRIES;
use crate::wire::{SiteMessage, SyncMessage};

/// A leaf of the tree, so host 0 relays its backlog to hosts 1 and 2.
pub const ORIGIN: HostIndex = 3;
/// How many of three events the origin acknowledges, and whether that leaves an episode.
pub const CASES: [(u32, bool); 2] = [(3, false), (2, true)];
/// 100 s of a backlog that is throttled to one chunk per interval.
pub const FILLER_COUNT: u32 = 200 * CHUNK_ENTRIES as u32;

/// Returns a fleet in which `ORIGIN` has acknowledged `event_ids` and then a long backlog while
/// `isolated` were cut off, and a key for each of the deciders 0, 1 and 2. The cut has not healed.
pub fn acknowledge_during_cut(
    site_size: usize,
    isolated: Range<HostIndex>,
    event_ids: Range<u32>,
) -> (Fleet, [Key; 3]) {
    let mut fleet = Fleet::start(&[("port", site_size)]);
    let keys = [0, 1, 2].map(|host| fleet.find_key_decided_by(host, SMALL_RULE));
    fleet.network.isolated = isolated.clone().collect();
    fleet.run_for(REPAIR_MS);
    for key in &keys {
        fleet.submit_events(ORIGIN, key, event_ids.clone());
    }
    submit_fillers(&mut fleet, ORIGIN, FILLER_COUNT);
    fleet.run_for(REPAIR_MS);
    isolated.for_each(|host| fleet.suppress_own_verdicts(host));
    (fleet, keys)
}

pub fn heal_with_throttled_backlog(
    fleet: &mut Fleet,
    sender: HostIndex,
    payload_count: usize,
) -> ThrottledBacklog {
    fleet.network.isolated.clear();
    let backlog = ThrottledBacklog::install(fleet, sender, payload_count);
    backlog.wait_for_start(fleet);
    backlog
}

/// Submits three events from `first_event_id` on to hosts 1 and 2.
pub fn submit_witnesses(fleet: &mut Fleet, keys: &[Key], first_event_id: u32) {
    for key in keys {
        fleet.submit_events(1, key, first_event_id..first_event_id + 2);
        fleet.submit_events(2, key, first_event_id + 2..first_event_id + 3);
    }
}

/// Expects alerts within a second if `is_episode`, and otherwise none within a minute.
#[track_caller]
pub fn check_alerts(fleet: &mut Fleet, backlog: &ThrottledBacklog, keys: &[Key], is_episode: bool) {
    backlog.run_for(fleet, if is_episode { 1000 } else { REPAIR_MS });
    for key in keys {
        assert_eq!(fleet.has_verified_alert(0, key), is_episode);
    }
}

#[test]
fn a_slow_or_stalled_backlog_causes_neither_a_false_nor_a_late_alert() {
    for (origin_event_count, is_episode) in CASES {
        for payload_count in [1, 0] {
            let (mut fleet, keys) = acknowledge_during_cut(4, 3..4, 0..origin_event_count);
            let backlog = heal_with_throttled_backlog(&mut fleet, ORIGIN, payload_count);
            backlog.run_for(&mut fleet, 10_000);
            submit_witnesses(&mut fleet, &keys, 0);
            check_alerts(&mut fleet, &backlog, &keys, is_episode);
        }
    }
}

#[test]
fn an_original_that_was_dated_ahead_is_not_taken_for_recent() {
    const EVENT_ID: u32 = 145_000;
    for (origin_event_count, is_episode) in CASES {
        let (mut fleet, keys) =
            acknowledge_during_cut(4, 3..4, EVENT_ID..EVENT_ID + origin_event_count);
        let backlog = heal_with_throttled_backlog(&mut fleet, ORIGIN, 1);
        let remaining_ms = i64::from(EVENT_ID) - fleet.now.monotonic_ms;
        assert!(remaining_ms > 10_000, "{remaining_ms} ms");
        backlog.run_for(&mut fleet, remaining_ms);
        submit_witnesses(&mut fleet, &keys, EVENT_ID);
        check_alerts(&mut fleet, &backlog, &keys, is_episode);
    }
}

/// Returns a counter of the copy requests that all nodes send.
pub fn count_requests(fleet: &mut Fleet) -> Rc<Cell<usize>> {
    let request_count = Rc::new(Cell::new(0));
    for host in 0..fleet.console {
        let count = request_count.clone();
        fleet.add_filter(host, move |_, payload| {
            if let Payload::Message(Message::Site(SiteMessage::RequestCopies { .. })) = payload {
                count.set(count.get() + 1);
            }
            true
        });
    }
    request_count
}

/// Makes `ORIGIN` announce an entry that does not exist, in the log `epoch` of `claimed_origin`.
pub fn feign_backlog(fleet: &mut Fleet, claimed_origin: HostIndex, epoch: u64) {
    let log = build_log_id(
        &fleet.get_credentials(claimed_origin),
        Stream::Evidence,
        epoch,
    );
    let message = SyncMessage::EvidenceFollows([(log, 0..1)].into_iter().collect());
    let payload = Payload::Message(Message::Sync(log.site, message));
    for recipient in 0..fleet.console {
        send_if_connected(fleet, ORIGIN, recipient, &payload);
    }
}

/// Drops the answers of `ORIGIN` to copy requests while the returned flag is set, as it is at first.
pub fn drop_answers(fleet: &mut Fleet) -> Rc<Cell<bool>> {
    let is_dropping = Rc::new(Cell::new(true));
    let flag = is_dropping.clone();
    fleet.add_filter(ORIGIN, move |_, payload| {
        !flag.get()
            || !matches!(
                payload,
                Payload::Message(Message::Site(SiteMessage::Copies { .. }))
            )
    });
    is_dropping
}

/// Returns the time from the submission of a witness for `key` to its alert on `host`, during which
/// `action` runs every 10 ms.
pub fn measure_delay_ms(
    fleet: &mut Fleet,
    host: HostIndex,
    key: &Key,
    mut action: impl FnMut(&mut Fleet),
) -> i64 {
    let start_ms = fleet.now.monotonic_ms;
    submit_witnesses(fleet, std::slice::from_ref(key), 0);
    fleet.run_until(2 * REPAIR_MS, |fleet| {
        action(fleet);
        fleet.has_verified_alert(host, key)
    });
    fleet.now.monotonic_ms - start_ms
}

#[test]
fn one_origin_answers_for_its_whole_side() {
    for (origin_event_count, is_episode) in CASES {
        let (mut fleet, keys) = acknowledge_during_cut(8, 3..8, 0..origin_event_count);
        (4..8).for_each(|host| submit_fillers(&mut fleet, host, 2 * CHUNK_ENTRIES as u32));
        fleet.run_for(TIMELY_MS);
        (4..8).for_each(|host| drop(ThrottledBacklog::install(&mut fleet, host, 0)));
        let backlog = heal_with_throttled_backlog(&mut fleet, ORIGIN, 0);
        backlog.run_for(&mut fleet, 10_000);
        let request_count = count_requests(&mut fleet);
        submit_witnesses(&mut fleet, &keys[..1], 0);
        check_alerts(&mut fleet, &backlog, &keys[..1], is_episode);
        assert_eq!(request_count.get(), 1);
    }
}

#[test]
fn another_member_answers_for_an_origin_that_is_dead_or_has_lost_its_disk() {
    const HOLDER: HostIndex = 4;
    for (origin_event_count, is_episode) in CASES {
        // P1 lets a decider forget the stalled backlog of a dead origin.
        for (is_restarted, payload_count) in [(false, 1), (true, 1), (true, 0)] {
            let (mut fleet, keys) = acknowledge_during_cut(5, 3..5, 0..origin_event_count);
            fleet.stop_host(ORIGIN);
            let backlog = heal_with_throttled_backlog(&mut fleet, HOLDER, payload_count);
            if is_restarted {
                fleet.hosts[ORIGIN].storage = MemoryStorage::default();
                fleet.restart_host(ORIGIN);
            }
            backlog.run_for(&mut fleet, 10_000);
            submit_witnesses(&mut fleet, &keys, 0);
            backlog.run_for(&mut fleet, 1000);
            check_alerts(&mut fleet, &backlog, &keys, is_episode);
        }
    }
}

#[test]
fn live_evidence_that_overflows_into_the_backlog_is_looked_up() {
    for (origin_event_count, is_episode) in CASES {
        let mut fleet = Fleet::start(&[("port", 4)]);
        let keys = [0, 1, 2].map(|host| fleet.find_key_decided_by(host, SMALL_RULE));
        fleet.suppress_own_verdicts(ORIGIN);
        let backlog = ThrottledBacklog::install(&mut fleet, ORIGIN, 1);
        // A subscription queues 2,048 live chunks.
        let mut contributions = build_fillers(0..2100 * CHUNK_ENTRIES as u32);
        for key in &keys {
            contributions.extend(build_contributions(key, 0..origin_event_count));
        }
        contributions.extend(build_fillers(1_000_000..1_000_000 + FILLER_COUNT));
        fleet.submit_contributions(ORIGIN, contributions);
        backlog.run_for(&mut fleet, 10_000);
        submit_witnesses(&mut fleet, &keys, 0);
        check_alerts(&mut fleet, &backlog, &keys, is_episode);
    }
}

#[test]
fn a_new_cut_during_a_backlog_delays_a_decision_by_one_connect_timeout() {
    const SITE_SIZE: usize = 20;
    let (mut fleet, keys) = acknowledge_during_cut(SITE_SIZE, 3..SITE_SIZE, 0..0);
    for host in ORIGIN + 1..SITE_SIZE {
        submit_fillers(&mut fleet, host, 2 * CHUNK_ENTRIES as u32);
        ThrottledBacklog::install(&mut fleet, host, 0);
    }
    fleet.run_for(TIMELY_MS);
    heal_with_throttled_backlog(&mut fleet, ORIGIN, 0).run_for(&mut fleet, TIMELY_MS);
    fleet.network.isolated = (ORIGIN..SITE_SIZE).collect();
    let delay_ms = measure_delay_ms(&mut fleet, 0, &keys[0], |_| {});
    assert!((2000..2500).contains(&delay_ms), "{delay_ms} ms");
}

#[test]
fn an_open_link_to_an_isolated_origin_does_not_extend_the_connect_timeout() {
    let (mut fleet, keys) = acknowledge_during_cut(4, 3..4, 0..0);
    heal_with_throttled_backlog(&mut fleet, ORIGIN, 0).run_for(&mut fleet, TIMELY_MS);
    // These lookups open a link from each decider to `ORIGIN`.
    submit_witnesses(&mut fleet, &keys, 0);
    fleet.run_for(500);
    fleet.network.isolated = [ORIGIN].into();
    let delay_ms = measure_delay_ms(&mut fleet, 0, &build_key(SMALL_RULE, "x"), |_| {});
    assert!((2000..2500).contains(&delay_ms), "{delay_ms} ms");
}

#[test]
fn the_originals_of_a_node_with_64_events_are_found() {
    let mut fleet = Fleet::start(&[("port", 4)]);
    let key = fleet.find_key_decided_by(0, SMALL_RULE);
    fleet.network.isolated = [3].into();
    fleet.run_for(REPAIR_MS);
    fleet.submit_events(3, &key, 0..64);
    submit_fillers(&mut fleet, 3, 12_800);
    fleet.run_for(4 * REPAIR_MS);
    fleet.network.isolated.clear();
    let backlog = ThrottledBacklog::install(&mut fleet, 3, 1);
    backlog.wait_for_start(&mut fleet);
    backlog.run_for(&mut fleet, 12_000);
    fleet.submit_events(1, &key, 61..63);
    fleet.submit_events(2, &key, 63..64);
    backlog.run_for(&mut fleet, REPAIR_MS);
    fleet.expect_no_alert(&key, 0);
}

#[test]
fn copies_wait_for_the_originals_that_a_mirror_restores() {
    // Only the event 3 is not a copy.
    for last_event_id in [2, 3] {
        let mut fleet = Fleet::start(&[("port-a", 3), ("port-b", 1)]);
        let key = fleet.find_key_decided_by(0, SMALL_RULE);
        fleet.submit_events(0, &key, 0..3);
        submit_fillers(&mut fleet, 0, 2560);
        fleet.run_for(REPAIR_MS);
        for host in 0..3 {
            fleet.stop_host(host);
            fleet.hosts[host].storage = MemoryStorage::default();
        }
        let backlog = ThrottledBacklog::install(&mut fleet, 3, 1);
        (0..3).for_each(|host| fleet.restart_host(host));
        backlog.run_for(&mut fleet, 12_000);
        fleet.submit_events(1, &key, 0..2);
        fleet.submit_events(2, &key, last_event_id..last_event_id + 1);
        backlog.run_for(&mut fleet, REPAIR_MS);
        assert_eq!(
            fleet.has_verified_alert(fleet.console, &key),
            last_event_id == 3
        );
    }
}

#[test]
fn the_originals_of_a_large_witness_are_found() {
    for (original_ids, is_episode) in [(&[0, 1, 2][..], false), (&[0, 2], true)] {
        let mut fleet = Fleet::start(&[("port", 4)]);
        let keys = [fleet.find_key_decided_by(0, LARGE_RULE)];
        fleet.network.isolated = [ORIGIN].into();
        fleet.run_for(REPAIR_MS);
        for &id in original_ids {
            fleet.submit_events(ORIGIN, &keys[0], id..id + 1);
            fleet.submit_contributions(ORIGIN, build_fillers(id * 200..(id + 1) * 200));
        }
        fleet.run_for(REPAIR_MS);
        fleet.suppress_own_verdicts(ORIGIN);
        heal_with_throttled_backlog(&mut fleet, ORIGIN, 0).run_for(&mut fleet, 10_000);
        submit_witnesses(&mut fleet, &keys, 0);
        fleet.submit_events(ORIGIN, &keys[0], 3..480);
        fleet.run_for(if is_episode { 1000 } else { REPAIR_MS });
        assert_eq!(!fleet.list_alerts(0, &keys[0]).is_empty(), is_episode);
    }
}

#[test]
fn an_origin_keeps_the_full_timeout_throughout_a_long_index_rebuild() {
    let (mut fleet, keys) = acknowledge_during_cut(4, 3..4, 0..3);
    let backlog = heal_with_throttled_backlog(&mut fleet, ORIGIN, 0);
    let is_rebuilding = Rc::new(Cell::new(true));
    let flag = is_rebuilding.clone();
    fleet.add_filter(ORIGIN, move |_, payload| {
        if let Payload::Message(Message::Site(message)) = payload
            && let SiteMessage::Copies { id, .. } = *message
            && flag.get()
        {
            *message = SiteMessage::CopiesRefused {
                id,
                is_over_rate: false,
            };
        }
        true
    });
    // A lookup of each decider times out.
    let episodes =
        Vec::from_iter((0..20).map(|index| build_key(SMALL_RULE, &format!("episode-{index}"))));
    submit_witnesses(&mut fleet, &episodes, 0);
    backlog.run_for(&mut fleet, 12_000);
    assert!(episodes.iter().all(|key| fleet.has_verified_alert(0, key)));
    submit_witnesses(&mut fleet, &keys, 0);
    backlog.run_for(&mut fleet, TIMELY_MS);
    is_rebuilding.set(false);
    check_alerts(&mut fleet, &backlog, &keys, false);
}
