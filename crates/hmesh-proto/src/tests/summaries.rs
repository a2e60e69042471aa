//! Feeds of summaries, and watches.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_correlate::{Episode, FleetTable, SiteTable, SummaryPlan, get_day};

use super::*;
use crate::fleet::summaries::{ExportCursor, HeldSummaries, SAVE_INTERVAL_MS, UpdateQueue};
use crate::wire::{PageEnd, SummaryRequest};

const OWNER: HostIndex = 0;

/// Each port owns every partition.
fn start_fleet() -> Fleet {
    Fleet::start(&[("port-a", 1), ("port-b", 1), ("port-c", 1)])
}

fn get_episode(key: &Key) -> Episode {
    get_rule(key).get_episode(key, START_MS)
}

impl Fleet {
    /// Returns the hosts of whose sites the started watch of [`OWNER`] has loaded all facts of `key`.
    fn list_watched_hosts(&mut self, key: &Key) -> Vec<HostIndex> {
        let sites = Vec::from_iter((0..self.console).map(|host| self.get_identity(host).site));
        let watches = self
            .get_mesh(OWNER)
            .ring
            .get_summaries()
            .unwrap()
            .get_watches();
        let Some(watch) = watches.get_watch(&get_episode(key)) else {
            return Vec::new();
        };
        (0..sites.len())
            .filter(|host| {
                watch
                    .sites
                    .get(&sites[*host])
                    .is_some_and(|site| site.end == Some(PageEnd::Complete))
            })
            .collect()
    }

    fn count_started_watches(&mut self) -> u64 {
        (0..self.console)
            .map(|host| self.get_mesh(host).context.counters.watches)
            .sum()
    }
}

#[test]
fn a_watch_starts_before_the_threshold_extends_to_each_site_and_ends_with_the_verdict() {
    let mut fleet = start_fleet();
    let key = fleet.find_key_with_ring_rank(OWNER, 0, SMALL_RULE);
    fleet.submit_events(1, &key, 0..1);
    fleet.run_for(TIMELY_MS);
    assert_eq!(fleet.count_started_watches(), 0);
    fleet.submit_events(2, &key, 1..2);
    fleet.run_for(TIMELY_MS);
    assert_eq!(fleet.list_watched_hosts(&key), [1, 2]);
    // A copy raises the bound, and not the score.
    fleet.submit_events(OWNER, &key, 0..1);
    fleet.expect_no_alert(&key, TIMELY_MS);
    assert_eq!(fleet.list_watched_hosts(&key), [0, 1, 2]);
    fleet.submit_events(1, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
    fleet.run_for(TIMELY_MS);
    assert!(fleet.list_watched_hosts(&key).is_empty());
}

#[test]
fn a_new_link_replaces_the_records_of_its_site_and_repeats_its_watches() {
    let mut fleet = start_fleet();
    let watched = fleet.find_key_with_ring_rank(OWNER, 0, SMALL_RULE);
    let single = build_key(SMALL_RULE, "single");
    fleet.submit_events(1, &watched, 0..2);
    fleet.submit_events(1, &single, 0..1);
    fleet.run_for(TIMELY_MS);
    fleet.stop_host(1);
    fleet.run_for(REPAIR_MS);
    fleet.restart_host(1);
    fleet.run_for(REPAIR_MS);
    assert_eq!(fleet.list_watched_hosts(&watched), [1]);
    assert!(fleet.list_watched_hosts(&single).is_empty());
    // Only the watch can bring this event, because the count is saturated after it.
    fleet.submit_events(1, &watched, 2..4);
    fleet.submit_events(2, &watched, 4..5);
    fleet.expect_alert(&watched, TIMELY_MS);
}

#[test]
fn an_owner_subscribes_again_when_its_link_to_itself_has_closed() {
    let mut fleet = Fleet::start(&[("port", 1), ("vessel", 1)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.apply_input(OWNER, |mesh, _| {
        mesh.context.close_link(crate::link::LOOPBACK, false)
    });
    fleet.submit_events(OWNER, &key, 0..2);
    fleet.submit_events(1, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn an_owner_leaves_a_holder_that_stays_degraded() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 3)]);
    fleet.run_for(REPAIR_MS);
    let (site, feed) = fleet.get_feed(1, OWNER);
    let find_holder = |fleet: &mut Fleet| {
        let mesh = fleet.get_mesh(OWNER);
        let link = mesh.ring.get_feed_link(site).unwrap();
        let node = mesh.context.links.get_peer(link).unwrap().node;
        (1..4)
            .find(|host| fleet.get_identity(*host).node == node)
            .unwrap()
    };
    let holder = find_holder(&mut fleet);
    let message = Message::SummaryReply(site, feed, SummaryReply::Degraded(true));
    fleet.inject_payload(holder, OWNER, Payload::Message(message));
    fleet.run_for(1000);
    assert_eq!(find_holder(&mut fleet), holder);
    fleet.run_for(TIMELY_MS);
    let successor = find_holder(&mut fleet);
    fleet.run_for(REPAIR_MS);
    assert!(successor != holder && find_holder(&mut fleet) == successor);
}

#[test]
fn after_a_heal_the_owners_soon_leave_the_mirrors_of_a_port_for_its_server() {
    let mut fleet = start_fleet();
    let site = fleet.get_identity(2).site;
    let count_direct_feeds = |fleet: &mut Fleet| {
        let is_direct = |host: &HostIndex| {
            let mesh = fleet.get_mesh(*host);
            let peer =
                (mesh.ring.get_feed_link(site)).and_then(|link| mesh.context.links.get_peer(link));
            peer.is_some_and(|peer| peer.site == site)
        };
        (0..2).filter(is_direct).count()
    };
    for _ in 0..3 {
        fleet.network.isolated.insert(2);
        fleet.run_for(60_000);
        assert_eq!(count_direct_feeds(&mut fleet), 0);
        fleet.network.isolated.clear();
        fleet.run_until(REPAIR_MS, |fleet| {
            (0..2).all(|host| {
                (fleet.get_mesh(host).context.directory.live_shore_sites).contains(&site)
            })
        });
        fleet.run_until(2000, |fleet| count_direct_feeds(fleet) == 2);
    }
}

#[test]
fn a_new_owner_writes_no_second_verdict_of_an_episode_with_a_sampled_one() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 1), ("vessel", 2)]);
    let key = build_key(HUGE_RULE, "target");
    fleet.submit_events(2, &key, 0..450);
    fleet.submit_events(3, &key, 450..1000);
    fleet.expect_alert(&key, REPAIR_MS);
    fleet.run_for(REPAIR_MS);
    restart_fleet_after(&mut fleet, DAY_MS);
    for host in 0..2 {
        let mesh = fleet.get_mesh(host);
        assert_eq!(mesh.context.counters.verdicts, 0);
        assert_eq!(
            mesh.ring
                .get_summaries()
                .unwrap()
                .get_watches()
                .count_watches(),
            0
        );
    }
}

#[test]
fn a_witness_of_hundreds_of_facts_arrives_in_pages() {
    let (mut fleet, key) = (start_fleet(), build_key(HUGE_RULE, "target"));
    fleet.submit_events(1, &key, 0..450);
    fleet.run_for(REPAIR_MS);
    assert_eq!(fleet.count_started_watches(), 0);
    fleet.submit_events(2, &key, 450..900);
    fleet.expect_alert(&key, REPAIR_MS);
}

#[test]
fn a_new_owner_asks_for_an_old_verdict_instead_of_its_facts() {
    let (mut fleet, key) = (start_fleet(), build_key(SMALL_RULE, "target"));
    fleet.submit_events(1, &key, 0..2);
    fleet.submit_events(2, &key, 2..3);
    fleet.run_for(SWEEP_MS);
    restart_fleet_after(&mut fleet, DAY_MS);
    let owner = fleet.get_mesh(OWNER).ring.get_summaries().unwrap();
    assert!(owner.get_watches().is_decided(&get_episode(&key)));
    assert_eq!(fleet.get_mesh(OWNER).context.counters.watches, 0);
}

#[test]
fn a_false_claim_of_a_verdict_only_postpones_the_watch() {
    let mut fleet = start_fleet();
    let key = fleet.find_key_with_ring_rank(OWNER, 0, SMALL_RULE);
    let prefix = *get_episode(&key).get_id().first_chunk().unwrap();
    fleet.add_filter(1, move |_, payload| {
        if let Payload::Message(Message::SummaryReply(_, _, reply @ SummaryReply::Complete(_))) =
            payload
        {
            *reply = SummaryReply::Decided(vec![prefix]);
        } else if let Payload::Message(Message::SummaryReply(
            _,
            _,
            SummaryReply::VerdictsEnd(_, id),
        )) = payload
        {
            *id = u64::MAX;
        }
        true
    });
    fleet.restart_host(OWNER);
    fleet.run_for(REPAIR_MS);
    fleet.submit_events(1, &key, 0..2);
    fleet.run_for(1900);
    assert!(fleet.list_watched_hosts(&key).is_empty());
    fleet.run_for(2000);
    assert_eq!(fleet.list_watched_hosts(&key), [1]);
}

/// Opens the saved summaries of the site of [`OWNER`] as a restart does, and exports them. Returns the
/// number of facts that it had to read from the logs, if each changed a record, and the days with `key`.
fn reopen_summaries(fleet: &mut Fleet, key: &Key) -> (usize, usize) {
    let context = &mut fleet.get_mesh(OWNER).context;
    let plan = Arc::new(SummaryPlan::new(context.rules.clone()));
    let mut held = HeldSummaries::open(context, context.identity.site, &plan);
    let (mut updates, mut batches) = (Vec::new(), Vec::new());
    let (counters, partitions) = (
        held.table.map_counters(&plan.list_counters()),
        [key.get_partition()],
    );
    let days = get_day(START_MS) - 20..=get_day(START_MS);
    for day in days.clone() {
        let cursor = &mut ExportCursor::default();
        while held.export_slice(context, (day, &partitions, cursor), &counters, &mut batches) {}
    }
    while held.continue_replay(context, &mut updates) {}
    batches.push(counters.encode_updates(&mut updates));
    let mut table = FleetTable::new(plan);
    let feed = table.open_feed();
    table.set_partitions(&partitions);
    for batch in batches {
        table.merge_batch(feed, &batch, false).unwrap();
    }
    let starts_ms = days.map(|day| i64::from(day) * DAY_MS);
    let days = starts_ms
        .filter(|start_ms| table.list_feeds(key, &(*start_ms..start_ms + DAY_MS)) == [feed]);
    (updates.len(), days.count())
}

fn count_open_days(fleet: &mut Fleet) -> usize {
    let site = fleet.get_identity(OWNER).site;
    fleet
        .get_mesh(OWNER)
        .feed_server
        .get_table(site)
        .iter_open_days()
        .count()
}

#[test]
fn a_restart_reads_only_the_entries_after_the_last_save_and_those_of_a_damaged_day() {
    let (mut fleet, key) = (start_fleet(), build_key(SMALL_RULE, "target"));
    let history = (0..)
        .zip(build_contributions(&key, 0..20))
        .map(|(age, event)| Contribution {
            time_ms: event.time_ms - age * DAY_MS,
            ..event
        });
    fleet.submit_contributions(OWNER, history.collect());
    assert_eq!(reopen_summaries(&mut fleet, &key), (20, 20));
    fleet.run_for(2 * REPAIR_MS);
    assert_eq!(
        (
            reopen_summaries(&mut fleet, &key),
            count_open_days(&mut fleet)
        ),
        ((0, 20), 20)
    );
    // The next save moves the closed days out of memory.
    fleet.run_for(SAVE_INTERVAL_MS + 2 * REPAIR_MS);
    assert!(count_open_days(&mut fleet) <= 2);
    fleet.submit_events(OWNER, &build_key(LARGE_RULE, "later"), 0..2);
    assert_eq!(reopen_summaries(&mut fleet, &key), (2, 20));
    let storage = fleet.hosts[OWNER].storage.clone();
    let name = format!("summaries-{:08x}", fleet.get_identity(OWNER).site.0);
    let is_summary = |file: &&String| file.starts_with(&name);
    let files = Vec::from_iter(
        storage
            .lock_content()
            .caches
            .keys()
            .filter(is_summary)
            .cloned(),
    );
    assert_eq!(files.len(), 21);
    let damage_file = |name: &str| storage.lock_content().caches.get_mut(name).unwrap()[3] ^= 1;
    damage_file(&files[20]);
    assert_eq!(reopen_summaries(&mut fleet, &key), (3, 20));
    damage_file(&name);
    assert_eq!(reopen_summaries(&mut fleet, &key), (22, 20));
}

/// Starts a fleet whose owners have room for about 400 records and 8 watches.
fn start_fleet_with_little_memory() -> Fleet {
    let mut fleet = start_fleet();
    for host in 0..3 {
        fleet.hosts[host].config.summary_memory_mib = 1.0 / 16.0;
        fleet.restart_host(host);
    }
    fleet.run_for(REPAIR_MS);
    fleet
}

fn submit_to_keys(fleet: &mut Fleet, host: HostIndex, keys: &[Key], events: std::ops::Range<u32>) {
    let contributions = keys
        .iter()
        .flat_map(|key| build_contributions(key, events.clone()));
    fleet.submit_contributions(host, contributions.collect());
}

fn build_keys(count: usize) -> Vec<Key> {
    Vec::from_iter((0..count).map(|index| build_key(SMALL_RULE, &format!("user-{index}"))))
}

#[test]
fn a_flood_of_distinct_keys_is_spilled_and_hides_no_episode_from_a_running_or_a_new_owner() {
    let (mut fleet, keys) = (start_fleet_with_little_memory(), build_keys(3000));
    submit_to_keys(&mut fleet, 1, &keys, 0..1);
    fleet.run_for(TIMELY_MS);
    let (site, mesh) = (fleet.get_identity(1).site, fleet.get_mesh(1));
    assert!(mesh.feed_server.get_table(site).get_heap_bytes() <= 32 << 10);
    assert!(
        mesh.ring
            .get_summaries()
            .unwrap()
            .get_table()
            .measure_usage()
            .1
            <= 80 << 10
    );
    for (key, is_restarted) in [(&keys[0], false), (&keys[1], true)] {
        submit_to_keys(&mut fleet, 1, std::slice::from_ref(key), 1..2);
        if is_restarted {
            fleet.run_for(2 * REPAIR_MS);
            (0..3).for_each(|host| fleet.restart_host(host));
            fleet.run_for(REPAIR_MS);
        }
        fleet.submit_events(2, key, 2..3);
        fleet.expect_alert(key, TIMELY_MS);
    }
}

#[test]
fn the_watches_stay_within_their_limit_and_a_suspended_one_resumes_at_its_next_event() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 2)]);
    (1..3).for_each(|host| fleet.suppress_own_verdicts(host));
    fleet.hosts[OWNER].config.summary_memory_mib = 1.0 / 16.0;
    fleet.restart_host(OWNER);
    let keys = build_keys(800);
    // Each key meets the condition on one node, and its count is saturated.
    submit_to_keys(&mut fleet, 1, &keys, 0..4);
    for _ in 0..60 {
        fleet.run_for(1000);
        let owner = fleet.get_mesh(OWNER).ring.get_summaries();
        assert!(owner.is_none_or(|owner| owner.get_watches().count_watches() <= 2 * 256 + 8));
    }
    assert!(fleet.get_mesh(OWNER).context.counters.suspended_watches >= 794);
    let is_suspended = |key: &&Key| fleet.list_watched_hosts(key).is_empty();
    let key = keys.iter().find(is_suspended).unwrap();
    fleet.submit_events(2, key, 4..5);
    fleet.expect_alert(key, TIMELY_MS);
    submit_to_keys(&mut fleet, 2, &keys, 5..6);
    keys.iter()
        .step_by(20)
        .for_each(|key| fleet.expect_alert(key, 2 * REPAIR_MS));
}

#[test]
fn an_event_that_crosses_the_suspension_of_its_watch_resumes_it() {
    let mut fleet = Fleet::start(&[("port-a", 1), ("port-b", 2)]);
    (1..3).for_each(|host| fleet.suppress_own_verdicts(host));
    fleet.hosts[OWNER].config.summary_memory_mib = 0.0;
    fleet.restart_host(OWNER);
    // The holder sees the suspension only after the event.
    fleet.add_filter(OWNER, |_, payload| {
        if let Payload::Message(Message::SummaryRequest(_, SummaryRequest::Suspend { id })) =
            payload
        {
            *id = u64::MAX;
        }
        true
    });
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(1, &key, 0..4);
    fleet.run_for(2 * REPAIR_MS);
    assert!(fleet.get_mesh(OWNER).context.counters.suspended_watches > 0);
    assert!(fleet.list_watched_hosts(&key).is_empty());
    fleet.submit_events(2, &key, 4..5);
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn a_storm_of_one_rule_neither_delays_nor_drops_the_change_of_another() {
    let mut fleet = Fleet::start(&[("port", 1)]);
    let plan = Arc::new(SummaryPlan::new(fleet.get_mesh(OWNER).get_rules()));
    let (mut table, mut updates) = (SiteTable::new(plan, Vec::new(), true), Vec::new());
    for key in [build_key(LARGE_RULE, "quiet")]
        .iter()
        .chain(&build_keys(50_000))
    {
        let contribution = build_contributions(key, 0..1).remove(0);
        let source = Default::default();
        table.add_facts(
            &[hmesh_correlate::Fact {
                contribution,
                source,
            }],
            &(0..usize::MAX),
            &mut updates,
        );
    }
    let (mut queue, mut stale_days) = (UpdateQueue::default(), BTreeSet::new());
    (updates.iter()).for_each(|update| queue.push_update(update.clone(), &mut stale_days));
    assert!(queue.pop_updates().contains(&updates[0]) && !queue.is_empty());
    assert_eq!(stale_days, [get_day(START_MS)].into());
}

#[test]
fn the_changes_that_overflow_a_queue_arrive_with_their_day() {
    let (mut fleet, keys) = (
        Fleet::start(&[("port-a", 1), ("port-b", 1)]),
        build_keys(40_000),
    );
    submit_to_keys(&mut fleet, 1, &keys, 0..1);
    fleet.run_for(REPAIR_MS);
    let owner = fleet.get_mesh(OWNER).ring.get_summaries().unwrap();
    assert_eq!(owner.get_table().measure_usage().0, keys.len());
}

#[test]
fn a_node_without_an_index_and_summaries_reads_its_history_once_for_both() {
    let count_reads = |has_summaries: bool| {
        let (mut fleet, keys) = (
            Fleet::start(&[("port-a", 1), ("port-b", 1)]),
            build_keys(30_000),
        );
        let mut history =
            Vec::from_iter(keys.iter().flat_map(|key| build_contributions(key, 0..1)));
        (history.iter_mut()).for_each(|event| event.time_ms -= DAY_MS);
        fleet.submit_contributions(1, history);
        fleet.run_for(2 * REPAIR_MS);
        fleet.stop_host(1);
        let storage = fleet.hosts[1].storage.clone();
        storage.lock_content().caches.retain(|_, _| has_summaries);
        storage.lock_content().chunk_read_count = 0;
        fleet.restart_host(1);
        fleet.get_mesh(1).set_min_backlog_pause(500);
        fleet.run_for(6 * REPAIR_MS);
        let (site, owner) = (fleet.get_identity(1).site, fleet.get_mesh(OWNER));
        let owner = owner.ring.get_summaries().unwrap();
        let times = START_MS - DAY_MS..START_MS;
        assert!(owner.is_feed_complete(site));
        assert!(
            keys.iter()
                .all(|key| owner.get_table().list_feeds(key, &times).len() == 1)
        );
        storage.lock_content().chunk_read_count
    };
    let (index_count, both_count) = (count_reads(true), count_reads(false));
    assert!(
        index_count > 100 && both_count < index_count * 5 / 4,
        "{index_count}, {both_count}"
    );
}
