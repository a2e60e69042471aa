//! Feeds of summaries, and watches.

use std::sync::Arc;

use hmesh_correlate::{Episode, SummaryPlan, get_day};

use super::*;
use crate::fleet::summaries::HeldSummaries;
use crate::wire::PageEnd;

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
    let (mut fleet, key) = (start_fleet(), build_key(SMALL_RULE, "target"));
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
    let [watched, single] = ["watched", "single"].map(|user| build_key(SMALL_RULE, user));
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
    let (mut fleet, key) = (start_fleet(), build_key(SMALL_RULE, "target"));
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

/// Opens the saved summaries of the site of [`OWNER`] as a restart does. Returns the number of facts
/// that it had to read from the logs, if each changed a record, and all records of `key`.
fn reopen_summaries(fleet: &mut Fleet, key: &Key) -> (usize, Vec<Vec<u8>>) {
    let context = &mut fleet.get_mesh(OWNER).context;
    let plan = Arc::new(SummaryPlan::new(context.rules.clone()));
    let mut held = HeldSummaries::open(context, context.identity.site, &plan);
    let (mut updates, mut batches) = (Vec::new(), Vec::new());
    while held.run_slice(context, &mut updates) {}
    let counters = held.table.map_counters(&plan.list_counters());
    for day in get_day(START_MS) - 20..=get_day(START_MS) {
        (held.table).export_bucket((day, key.get_partition()), &counters, &mut batches);
    }
    (updates.len(), batches)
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
    let (read_count, records) = reopen_summaries(&mut fleet, &key);
    assert_eq!(read_count, 20);
    fleet.run_for(2 * REPAIR_MS);
    assert_eq!(reopen_summaries(&mut fleet, &key), (0, records.clone()));
    fleet.submit_events(OWNER, &build_key(LARGE_RULE, "later"), 0..2);
    assert_eq!(reopen_summaries(&mut fleet, &key), (2, records.clone()));
    let storage = fleet.hosts[OWNER].storage.clone();
    let name = format!("summaries-{:08x}", fleet.get_identity(OWNER).site.0);
    let damage_file = |name: &str| storage.lock_content().caches.get_mut(name).unwrap()[3] ^= 1;
    damage_file(&format!("{name}-{}", get_day(START_MS) - 5));
    assert_eq!(reopen_summaries(&mut fleet, &key), (3, records.clone()));
    damage_file(&name);
    assert_eq!(reopen_summaries(&mut fleet, &key), (22, records));
}
