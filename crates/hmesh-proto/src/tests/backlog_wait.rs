//! A decider waits up to 30 s for an announced backlog, which may hold the originals of its witness.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use hmesh_api::{CopyAnswer, LookupAnswer};

use super::revocation::build_revocation;
use super::slow_backlog::*;
use super::*;
use crate::CHUNK_ENTRIES;
use crate::wire::{SiteMessage, SyncMessage};

/// 25 s of a backlog that is throttled to one chunk per interval.
const FILLER_COUNT: u32 = 50 * CHUNK_ENTRIES as u32;
const MAX_WAIT_MS: i64 = 30_000;
/// A leaf of the tree, so host 0 relays its backlog to hosts 1 and 2.
const ORIGIN: HostIndex = 3;

/// How many of three events the origin acknowledges, and whether that leaves an episode.
const CASES: [(u32, bool); 2] = [(3, false), (2, true)];

/// Returns a fleet in which `ORIGIN` has acknowledged `event_ids` and then a long backlog while
/// `isolated` were cut off, and a key for each of the deciders 0, 1 and 2. The cut has not healed.
fn acknowledge_during_cut(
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

fn heal_with_throttled_backlog(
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
fn submit_witnesses(fleet: &mut Fleet, keys: &[Key], first_event_id: u32) {
    for key in keys {
        fleet.submit_events(1, key, first_event_id..first_event_id + 2);
        fleet.submit_events(2, key, first_event_id + 2..first_event_id + 3);
    }
}

/// Makes `ORIGIN` announce an entry that does not exist, in the log `epoch` of `claimed_origin`.
fn feign_backlog(fleet: &mut Fleet, claimed_origin: HostIndex, epoch: u64) {
    let log = build_log_id(
        &fleet.get_credentials(claimed_origin),
        Stream::Evidence,
        epoch,
    );
    let message = SyncMessage::EvidenceFollows([(log, 0..1)].into_iter().collect(), i64::MAX);
    let payload = Payload::Message(Message::Sync(log.site, message));
    for recipient in 0..fleet.console {
        send_if_connected(fleet, ORIGIN, recipient, &payload);
    }
}

/// Returns the time from the submission of a witness for `key` to its alert on `host`, during which
/// `action` runs every 10 ms.
fn measure_delay_ms(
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

/// Expects alerts within the wait if `is_episode`, and otherwise none within a minute.
#[track_caller]
fn check_alerts(fleet: &mut Fleet, backlog: &ThrottledBacklog, keys: &[Key], is_episode: bool) {
    backlog.run_for(
        fleet,
        if is_episode {
            MAX_WAIT_MS + 1000
        } else {
            REPAIR_MS
        },
    );
    for key in keys {
        assert_eq!(fleet.has_verified_alert(0, key), is_episode);
    }
}

#[test]
fn originals_that_arrive_within_the_wait_prevent_the_alert_even_after_a_stall() {
    for (origin_event_count, is_episode) in CASES {
        for (payload_count, stall_ms) in [(1, 0), (50, 20_000)] {
            let (mut fleet, keys) = acknowledge_during_cut(4, 3..4, 0..origin_event_count);
            let backlog = heal_with_throttled_backlog(&mut fleet, ORIGIN, payload_count);
            fleet.run_for(1000 + stall_ms / 2);
            submit_witnesses(&mut fleet, &keys, 0);
            fleet.run_for(stall_ms / 2);
            check_alerts(&mut fleet, &backlog, &keys, is_episode);
        }
    }
}

#[test]
fn the_backlog_of_an_origin_that_is_dead_or_has_lost_its_disk_is_awaited() {
    const HOLDER: HostIndex = 4;
    for (origin_event_count, is_episode) in CASES {
        for is_restarted in [false, true] {
            let (mut fleet, keys) = acknowledge_during_cut(5, 3..5, 0..origin_event_count);
            fleet.stop_host(ORIGIN);
            let backlog = heal_with_throttled_backlog(&mut fleet, HOLDER, 1);
            if is_restarted {
                fleet.hosts[ORIGIN].storage = MemoryStorage::default();
                fleet.restart_host(ORIGIN);
            }
            backlog.run_for(&mut fleet, 10_000);
            submit_witnesses(&mut fleet, &keys, 0);
            check_alerts(&mut fleet, &backlog, &keys, is_episode);
        }
    }
}

#[test]
fn live_evidence_that_overflows_into_the_backlog_is_awaited() {
    for (origin_event_count, is_episode) in CASES {
        let mut fleet = Fleet::start(&[("port", 4)]);
        let keys = [0, 1, 2].map(|host| fleet.find_key_decided_by(host, SMALL_RULE));
        fleet.suppress_own_verdicts(ORIGIN);
        let backlog = ThrottledBacklog::install(&mut fleet, ORIGIN, 2);
        // A subscription queues 2,048 live chunks.
        let mut contributions = build_fillers(0..2100 * CHUNK_ENTRIES as u32);
        for key in &keys {
            contributions.extend(build_contributions(key, 0..origin_event_count));
        }
        contributions.extend(build_fillers(1_000_000..1_000_000 + FILLER_COUNT));
        fleet.submit_contributions(ORIGIN, contributions);
        backlog.run_for(&mut fleet, TIMELY_MS);
        submit_witnesses(&mut fleet, &keys, 0);
        check_alerts(&mut fleet, &backlog, &keys, is_episode);
    }
}

#[test]
fn a_new_cut_ends_the_wait_for_a_backlog() {
    let (mut fleet, keys) = acknowledge_during_cut(4, 3..4, 0..0);
    heal_with_throttled_backlog(&mut fleet, ORIGIN, 1).run_for(&mut fleet, TIMELY_MS);
    fleet.network.isolated = [ORIGIN].into();
    let delay_ms = measure_delay_ms(&mut fleet, 0, &keys[0], |_| {});
    assert!(delay_ms < TIMELY_MS, "{delay_ms} ms");
}

#[test]
fn a_feigned_backlog_delays_a_decision_by_at_most_the_wait() {
    let mut fleet = Fleet::start(&[("port", 5)]);
    let key = fleet.find_key_decided_by(0, SMALL_RULE);
    fleet.suppress_own_verdicts(ORIGIN);
    feign_backlog(&mut fleet, 1, 1);
    fleet.run_for(500);
    let delay_ms = measure_delay_ms(&mut fleet, 0, &key, |fleet| {
        feign_backlog(fleet, 1, fleet.now.monotonic_ms as u64 / 1000)
    });
    assert!(
        (MAX_WAIT_MS..MAX_WAIT_MS + 500).contains(&delay_ms),
        "{delay_ms} ms"
    );
}

#[test]
fn a_decider_that_restarts_or_reconnects_during_a_stalled_backlog_awaits_it() {
    const DECIDER: HostIndex = 0;
    let interruptions: [fn(&mut Fleet); 2] = [
        |fleet| fleet.restart_host(DECIDER),
        |fleet| {
            fleet.network.isolated = [DECIDER].into();
            fleet.run_for(10_000);
            fleet.network.isolated.clear();
        },
    ];
    for (origin_event_count, is_episode) in CASES {
        for interrupt in interruptions {
            let (mut fleet, keys) = acknowledge_during_cut(4, 3..4, 0..origin_event_count);
            heal_with_throttled_backlog(&mut fleet, ORIGIN, 0);
            let deadline_ms = fleet.now.monotonic_ms + MAX_WAIT_MS;
            fleet.run_for(2000);
            interrupt(&mut fleet);
            fleet.run_for(10_000);
            submit_witnesses(&mut fleet, &keys, 0);
            fleet.run_for(deadline_ms - 3000 - fleet.now.monotonic_ms);
            assert!(
                keys.iter()
                    .all(|key| !fleet.has_verified_alert(DECIDER, key))
            );
            // The restart ends the stall, since the new links resend the backlog.
            fleet.hosts[ORIGIN].filters.clear();
            fleet.restart_host(ORIGIN);
            fleet.run_for(REPAIR_MS);
            assert!(
                keys.iter()
                    .all(|key| fleet.has_verified_alert(DECIDER, key) == is_episode)
            );
        }
    }
}

#[test]
fn an_interrupted_upload_does_not_make_a_copy_a_second_source() {
    for is_copy in [true, false] {
        let mut fleet = Fleet::start(&[("port", 1), ("vessel", 2)]);
        let (key, vessel) = (build_key(SMALL_RULE, "target"), [1, 2]);
        fleet.network.isolated = vessel.into();
        fleet.run_for(REPAIR_MS);
        fleet.submit_events(1, &key, 0..if is_copy { 2 } else { 0 });
        fleet.submit_events(2, &key, 0..2);
        submit_fillers(&mut fleet, 1, 256);
        fleet.submit_events(1, &key, 2..3);
        fleet.run_for(REPAIR_MS);
        let (busy_node, site) = (fleet.get_identity(1).node, fleet.get_identity(1).site);
        // The link fails before the oldest chunk of the busy node has arrived.
        for host in vessel {
            fleet.add_filter(host, move |recipient, payload| match payload {
                Payload::Pieces(_, pieces) if recipient == 0 => {
                    pieces.retain(|piece| {
                        (piece.chunk.log.origin, piece.chunk.index) != (busy_node, 0)
                            && piece.chunk.log.stream.is_evidence()
                    });
                    true
                }
                Payload::Message(Message::Sync(_, SyncMessage::CaughtUp { .. })) => recipient != 0,
                Payload::Message(Message::SiteStatus { site_status, .. }) => {
                    site_status.backlog_entries = CHUNK_ENTRIES;
                    true
                }
                _ => true,
            });
        }
        fleet.network.isolated.clear();
        fleet.run_until(REPAIR_MS, |fleet| {
            let engine = fleet.get_mesh(0).replicas.get_engine(&site);
            engine.is_some_and(|engine| engine.load_facts(&key, 0..START_MS + 9, 9).len() == 3)
        });
        fleet.run_for(2000);
        fleet.network.isolated = vessel.into();
        fleet.run_for(2 * REPAIR_MS);
        assert_eq!(fleet.get_mesh(0).context.counters.verdicts, 0);
        // The ring still decides in the place of a vessel whose verdicts do not arrive.
        for host in vessel {
            fleet.hosts[host].filters.clear();
            fleet.add_filter(host, |recipient, payload| {
                if let (Payload::Pieces(_, pieces), 0) = (payload, recipient) {
                    pieces.retain(|piece| piece.chunk.log.stream.is_evidence());
                }
                true
            });
        }
        fleet.network.isolated.clear();
        fleet.run_for(REPAIR_MS);
        assert_eq!(fleet.has_verified_alert(fleet.console, &key), !is_copy);
    }
}

#[test]
fn a_site_detects_new_events_in_time_while_a_mirror_restores_it() {
    let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 1)]);
    let [old_key, new_key] = ["old", "new"].map(|user| build_key(SMALL_RULE, user));
    fleet.submit_events(0, &old_key, 0..2);
    submit_fillers(&mut fleet, 0, 10_000);
    fleet.run_for(REPAIR_MS);
    (0..3).for_each(|host| fleet.stop_host(host));
    let backlog = ThrottledBacklog::install(&mut fleet, 2, 1);
    for host in 0..2 {
        fleet.hosts[host].storage = MemoryStorage::default();
        fleet.restart_host(host);
    }
    fleet.run_for(TIMELY_MS);
    fleet.restart_host(2);
    backlog.run_for(&mut fleet, 20_000);
    let first_id = (fleet.now.unix_ms - START_MS) as u32;
    fleet.submit_events(0, &new_key, first_id..first_id + 2);
    fleet.submit_events(1, &new_key, first_id + 2..first_id + 3);
    fleet.submit_events(1, &old_key, 2..3);
    backlog.run_for(&mut fleet, TIMELY_MS);
    assert!(fleet.has_verified_alert(fleet.console, &new_key));
    // The restore brings the oldest events last, after about 80 s.
    backlog.run_for(&mut fleet, REPAIR_MS + MAX_WAIT_MS);
    assert!(fleet.has_verified_alert(fleet.console, &old_key));
}

/// Returns a fleet whose other hosts have events 1 and 2 of `ORIGIN` but not its oldest chunk, which has
/// event 0 if `is_copy`, and a key for each of the deciders 0, 1 and 2. Event 0 then reaches host 1.
fn start_with_missing_chunk(is_copy: bool, is_announced: bool) -> (Fleet, [Key; 3]) {
    let (mut fleet, keys) = acknowledge_during_cut(4, 3..4, 0..u32::from(is_copy));
    for key in &keys {
        fleet.submit_events(ORIGIN, key, 1..3);
    }
    fleet.add_filter(ORIGIN, move |_, payload| match payload {
        Payload::Pieces(_, pieces) => {
            pieces.retain(|piece| !piece.chunk.log.stream.is_evidence() || piece.chunk.index > 0);
            true
        }
        Payload::Message(Message::Sync(_, SyncMessage::EvidenceFollows(..))) => is_announced,
        Payload::Message(Message::Sync(_, SyncMessage::CaughtUp { .. })) => !is_announced,
        _ => true,
    });
    fleet.network.isolated.clear();
    fleet.run_for(REPAIR_MS);
    (fleet, keys)
}

fn submit_first_events(fleet: &mut Fleet, keys: &[Key]) {
    keys.iter()
        .for_each(|key| fleet.submit_events(1, key, 0..1));
}

/// Drops the answers of `ORIGIN` to requests for copies until the returned flag is cleared.
fn drop_lookup_answers(fleet: &mut Fleet) -> Rc<Cell<bool>> {
    let is_dropping = Rc::new(Cell::new(true));
    let flag = is_dropping.clone();
    fleet.add_filter(ORIGIN, move |_, payload| {
        !(flag.get() && matches!(payload, Payload::Message(Message::LookupAnswer(..))))
    });
    is_dropping
}

#[test]
fn a_connected_node_is_asked_for_the_originals_that_replication_has_not_delivered() {
    for (is_copy, is_announced) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut fleet, keys) = start_with_missing_chunk(is_copy, is_announced);
        submit_first_events(&mut fleet, &keys);
        fleet.run_for(match (is_copy, is_announced) {
            (true, _) => 2 * REPAIR_MS,
            (false, true) => MAX_WAIT_MS + TIMELY_MS,
            (false, false) => TIMELY_MS,
        });
        for key in &keys {
            let has_alert = fleet.has_verified_alert(0, key);
            assert_eq!(has_alert, !is_copy, "is_announced: {is_announced}");
        }
    }
}

#[test]
fn a_slow_answer_is_awaited_after_the_timeout_of_the_backlog() {
    let (mut fleet, keys) = start_with_missing_chunk(true, true);
    let is_asked = Rc::new(Cell::new(false));
    let flag = is_asked.clone();
    fleet.add_filter(ORIGIN, move |_, payload| {
        flag.set(flag.get() || matches!(payload, Payload::Message(Message::LookupAnswer(..))));
        true
    });
    let is_dropping = drop_lookup_answers(&mut fleet);
    submit_first_events(&mut fleet, &keys);
    fleet.run_for(TIMELY_MS);
    assert!(!is_asked.get());
    fleet.run_until(MAX_WAIT_MS, |_| is_asked.get());
    fleet.run_for(MAX_WAIT_MS - TIMELY_MS);
    is_dropping.set(false);
    (keys.iter()).for_each(|key| fleet.expect_no_alert(key, REPAIR_MS));
}

/// Returns the peers that the console lists as leaving requests for copies unanswered.
fn list_unanswering_peers(fleet: &mut Fleet) -> BTreeSet<String> {
    let reports = fleet.get_mesh(fleet.console).get_fleet();
    (reports.into_iter())
        .flat_map(|report| report.health.problems)
        .filter(|problem| problem.kind == "copies_unanswered")
        .map(|problem| problem.subject)
        .collect()
}

#[test]
fn a_node_with_missing_entries_that_never_answers_times_out_and_is_reported() {
    for (is_announced, wait_ms) in [(false, MAX_WAIT_MS), (true, 2 * MAX_WAIT_MS)] {
        let (mut fleet, keys) = start_with_missing_chunk(false, is_announced);
        fleet.suppress_own_verdicts(ORIGIN);
        let is_dropping = drop_lookup_answers(&mut fleet);
        submit_first_events(&mut fleet, &keys);
        fleet.run_for(MAX_WAIT_MS - 1000);
        assert!(!fleet.has_verified_alert(fleet.console, &keys[0]));
        fleet.expect_alert(&keys[0], wait_ms - MAX_WAIT_MS + TIMELY_MS + 1000);
        fleet.run_for(REPAIR_MS);
        let name = fleet.get_identity(ORIGIN).name.clone();
        assert_eq!(list_unanswering_peers(&mut fleet), [name].into());

        is_dropping.set(false);
        let later_keys = [0, 1, 2].map(|index| build_key(SMALL_RULE, &format!("later-{index}")));
        submit_witnesses(&mut fleet, &later_keys, 0);
        fleet.run_for(11 * REPAIR_MS);
        assert_eq!(list_unanswering_peers(&mut fleet), [].into());
    }
}

#[test]
fn a_node_that_keeps_extending_its_answer_does_not_time_out() {
    let (mut fleet, keys) = start_with_missing_chunk(true, false);
    fleet.add_filter(ORIGIN, |_, payload| {
        if let Payload::Message(Message::LookupAnswer(_, answer)) = payload {
            *answer = Some(Box::new(LookupAnswer::Copies(CopyAnswer {
                is_pending: true,
                ..CopyAnswer::default()
            })));
        }
        true
    });
    submit_first_events(&mut fleet, &keys);
    fleet.expect_no_alert(&keys[0], 4 * MAX_WAIT_MS);
}

/// Keeps the evidence of `origins` on their own disks, while they answer probes and requests.
fn stall_replication(fleet: &mut Fleet, origins: Range<HostIndex>) {
    for origin in origins {
        let node = fleet.get_identity(origin).node;
        fleet.add_filter(origin, move |_, payload| match payload {
            Payload::Pieces(_, pieces) => {
                pieces.retain(|piece| piece.chunk.log.origin != node);
                true
            }
            Payload::Message(Message::Sync(_, SyncMessage::EvidenceFollows(..))) => false,
            Payload::Message(Message::Urgent { .. }) => false,
            _ => true,
        });
    }
}

#[test]
fn a_node_whose_evidence_has_reached_no_other_is_asked() {
    // The node with the originals and two with copies: in one port, on one vessel, and in two sites.
    for hosts in [[3, 1, 2], [8, 6, 7], [3, 4, 5], [8, 1, 2], [3, 4, 7]] {
        let mut fleet = Fleet::start(&[("port-a", 4), ("port-b", 2), ("vessel", 3)]);
        let [copied, other] = ["copied", "other"].map(|user| build_key(SMALL_RULE, user));
        stall_replication(&mut fleet, hosts[0]..hosts[0] + 1);
        fleet.submit_events(hosts[0], &copied, 0..3);
        fleet.submit_events(hosts[0], &other, 0..2);
        fleet.run_for(TIMELY_MS);
        for key in [&copied, &other] {
            fleet.submit_events(hosts[1], key, 0..2);
            fleet.submit_events(hosts[2], key, 2..3);
        }
        fleet.expect_alert(&other, MAX_WAIT_MS + TIMELY_MS);
        fleet.expect_no_alert(&copied, 2 * REPAIR_MS);
    }
}

/// `origin` has all events, and neither its entries nor a report of their lag leave its site of `hosts`.
fn check_unreported_lag(origin: HostIndex, hosts: Range<HostIndex>) {
    let mut fleet = Fleet::start(&[("port-a", 4), ("port-b", 2), ("vessel", 3)]);
    let key = build_key(SMALL_RULE, "copied");
    stall_replication(&mut fleet, origin..origin + 1);
    for host in hosts {
        fleet.add_filter(host, |_, payload| {
            if let Payload::Message(Message::SiteStatus { site_status, .. }) = payload {
                site_status.backlog_entries = 0;
            }
            !matches!(
                payload,
                Payload::Message(Message::Site(SiteMessage::Lagging))
            )
        });
    }
    fleet.submit_events(origin, &key, 0..3);
    fleet.run_for(TIMELY_MS);
    fleet.submit_events(4, &key, 0..2);
    fleet.submit_events(5, &key, 2..3);
    fleet.run_for(2 * TIMELY_MS);
    let has_alert = fleet.has_verified_alert(fleet.console, &key);
    assert!(!has_alert, "a copy counts as a second source");
}

#[test]
fn a_shore_site_that_reports_no_lag_is_asked() {
    (0..4).for_each(|origin| check_unreported_lag(origin, 0..4));
}

/// journal/bugs/detection/N81-relay-drops-toward-a-server.md
#[test]
#[should_panic(expected = "a copy counts as a second source")]
fn a_vessel_that_reports_no_lag_is_asked() {
    check_unreported_lag(8, 6..9);
}

#[test]
fn a_member_that_is_stopped_for_a_second_is_awaited() {
    let (mut fleet, keys) = start_with_missing_chunk(true, false);
    fleet.pause_host(ORIGIN, |fleet| {
        submit_first_events(fleet, &keys);
        fleet.run_for(1000);
    });
    fleet.expect_no_alert(&keys[0], REPAIR_MS);
}

/// journal/bugs/detection/N80-stuck-owner-holds-alerts-by-node.md
#[test]
#[should_panic(expected = "a stuck holder holds the alert back")]
fn a_holder_that_never_answers_is_left_out() {
    let mut fleet = Fleet::start(&[("port-a", 3), ("port-b", 1)]);
    fleet.suppress_own_verdicts(ORIGIN);
    drop_lookup_answers(&mut fleet);
    let key = build_key(SMALL_RULE, "target");
    submit_witnesses(&mut fleet, std::slice::from_ref(&key), 0);
    fleet.run_for(2 * MAX_WAIT_MS + TIMELY_MS);
    let has_alert = fleet.has_verified_alert(0, &key);
    assert!(has_alert, "a stuck holder holds the alert back");
}

#[test]
fn a_lagging_shore_site_is_awaited_while_its_links_are_silent() {
    let mut fleet = Fleet::start(&[("port-a", 4), ("port-b", 2)]);
    let [copied, other] = ["copied", "other"].map(|user| build_key(SMALL_RULE, user));
    stall_replication(&mut fleet, ORIGIN..ORIGIN + 1);
    fleet.submit_events(ORIGIN, &copied, 0..3);
    fleet.run_for(3 * TIMELY_MS);
    fleet.network.isolated = (0..4).collect();
    for key in [&copied, &other] {
        fleet.submit_events(4, key, 0..2);
        fleet.submit_events(5, key, 2..3);
    }
    fleet.run_for(TIMELY_MS);
    fleet.network.isolated.clear();
    fleet.expect_alert(&other, MAX_WAIT_MS + TIMELY_MS);
    fleet.expect_no_alert(&copied, REPAIR_MS);
}

#[test]
fn a_lag_that_no_probe_has_shown_makes_no_copy_a_second_source() {
    let mut fleet = Fleet::start(&[("port", 40)]);
    fleet.run_for(REPAIR_MS);
    let order = fleet.get_mesh(0).context.membership.view.order.clone();
    let [decider, first, second, origin] = [0, 37, 38, 39].map(|index| {
        let host = (0..40).find(|host| fleet.get_identity(*host).node == order[index]);
        host.unwrap()
    });
    let (key, node) = (fleet.find_key_decided_by(decider, SMALL_RULE), order[39]);
    // Only the decider lacks the entries of `origin`, and no other node's report of a lag reaches it.
    for host in 0..40 {
        fleet.add_filter(host, move |recipient, payload| match payload {
            Payload::Pieces(_, pieces) if recipient == decider => {
                pieces.retain(|piece| piece.chunk.log.origin != node);
                true
            }
            Payload::Message(
                Message::Sync(_, SyncMessage::EvidenceFollows(..))
                | Message::Site(SiteMessage::Lagging),
            ) => recipient != decider,
            _ => true,
        });
    }
    fleet.submit_events(origin, &key, 0..3);
    fleet.run_for(TIMELY_MS);
    fleet.submit_events(first, &key, 0..2);
    fleet.submit_events(second, &key, 2..3);
    fleet.expect_no_alert(&key, REPAIR_MS);
}

#[test]
fn a_revoked_holder_does_not_answer_without_the_member_that_refuses_it() {
    for (origin, holder) in [(0, 1), (1, 0)] {
        let mut fleet = Fleet::start(&[("port-a", 2), ("port-b", 2)]);
        let key = build_key(SMALL_RULE, "target");
        stall_replication(&mut fleet, origin..origin + 1);
        // Only `origin` knows of the revocation.
        fleet.add_filter(origin, |_, payload| {
            !matches!(
                payload,
                Payload::Message(Message::Control(_) | Message::Revocation(_))
            )
        });
        fleet.submit_events(origin, &key, 0..3);
        fleet.run_for(TIMELY_MS);
        let command = build_revocation(fleet.get_identity(holder), true);
        fleet.submit_command(origin, command).unwrap();
        fleet.run_for(20_000);
        fleet.submit_events(2, &key, 0..2);
        fleet.submit_events(3, &key, 2..3);
        fleet.expect_no_alert(&key, MAX_WAIT_MS - 1000);
        assert!(!fleet.get_mesh(holder).context.is_excluded());
    }
}

#[test]
fn a_decision_waits_while_more_nodes_lag_than_can_be_asked() {
    let mut fleet = Fleet::start(&[("port", 24)]);
    let [copied, other] = ["copied", "other"].map(|user| build_key(SMALL_RULE, user));
    stall_replication(&mut fleet, 3..24);
    for host in 3..24 {
        fleet.submit_events(host, &build_key(SMALL_RULE, &host.to_string()), 0..1);
    }
    fleet.submit_events(23, &copied, 0..3);
    fleet.run_for(TIMELY_MS);
    submit_witnesses(&mut fleet, &[copied.clone(), other.clone()], 0);
    fleet.expect_no_alert(&copied, 2 * REPAIR_MS);
    (3..24).for_each(|host| fleet.hosts[host].filters.clear());
    fleet.expect_alert(&other, 2 * REPAIR_MS);
    fleet.expect_no_alert(&copied, REPAIR_MS);
}

#[test]
fn a_dead_node_with_missing_entries_is_not_awaited() {
    let (mut fleet, keys) = start_with_missing_chunk(false, false);
    fleet.stop_host(ORIGIN);
    fleet.run_for(10_000);
    submit_first_events(&mut fleet, &keys);
    fleet.expect_alert(&keys[0], TIMELY_MS);
}

#[test]
fn a_witness_by_host_does_not_await_a_node_with_missing_entries() {
    let (mut fleet, _) = start_with_missing_chunk(false, true);
    drop_lookup_answers(&mut fleet);
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_observations(ORIGIN, &build_named_events(&key, Some("web"), 1..3));
    fleet.submit_observations(1, &build_named_events(&key, Some("mail"), 0..1));
    fleet.expect_alert(&key, TIMELY_MS);
}
