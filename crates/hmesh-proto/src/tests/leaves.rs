//! Where evidence and verdicts flow in a site with leaves, and how nodes are promoted and demoted.

use std::collections::BTreeSet;

use super::*;
use crate::log::Extent;

const SITE_SIZE: usize = 8;
const ARCHIVES: [HostIndex; 3] = [0, 1, 2];
const LEAVES: [HostIndex; 5] = [3, 4, 5, 6, 7];
/// The time after which a leaf knows that its entries are on three archives.
const ARCHIVED_MS: i64 = 12_000;
/// A former holder's linger, and two expiry passes.
const RELEASE_MS: i64 = 260_000;

fn start_site(site_name: &str) -> Fleet {
    Fleet::start_with_leaves(&[(site_name, SITE_SIZE), ("harbour", 1)])
}

impl Fleet {
    fn get_extent(&mut self, host: HostIndex) -> Extent {
        self.get_mesh(host).context.logs.history.extent
    }

    /// Returns the number of evidence entries of `origin` on the disk of `host`.
    fn count_stored_entries(&self, host: HostIndex, origin: HostIndex) -> u64 {
        let node = self.get_identity(origin).node;
        let content = self.hosts[host].storage.lock_content();
        (content.chunks.values())
            .filter(|chunk| chunk.log.stream.is_evidence() && chunk.log.origin == node)
            .map(|chunk| chunk.entries.count())
            .sum()
    }

    /// Returns the members of the first site whose disks have `entry_count` entries of `origin`.
    fn list_copies(&self, origin: HostIndex, entry_count: u64) -> Vec<HostIndex> {
        Vec::from_iter(
            (0..SITE_SIZE).filter(|host| self.count_stored_entries(*host, origin) == entry_count),
        )
    }

    fn find_parent(&mut self, host: HostIndex) -> HostIndex {
        let parent = crate::site::tree::select_parent(&self.get_mesh(host).context);
        (0..SITE_SIZE)
            .find(|other| Some(self.get_identity(*other).node) == parent)
            .unwrap()
    }

    fn replace_disk(&mut self, host: HostIndex) {
        self.stop_host(host);
        self.hosts[host].storage = MemoryStorage::default();
        self.restart_host(host);
    }

    /// Submits one event each for `entry_count` new entities.
    fn submit_unrelated(&mut self, host: HostIndex, entry_count: usize) {
        let start_ms = self.now.monotonic_ms;
        let keys = (0..entry_count)
            .map(|index| build_key(LARGE_RULE, &format!("{host}-{start_ms}-{index}")));
        self.submit_contributions(
            host,
            keys.flat_map(|key| build_contributions(&key, 0..1))
                .collect(),
        );
    }

    /// Returns a key with an episode whose events the two `origins` have just acknowledged.
    fn submit_episode(&mut self, origins: [HostIndex; 2]) -> Key {
        let key = build_key(SMALL_RULE, &format!("attack-{}", self.now.monotonic_ms));
        self.submit_events(origins[0], &key, 0..2);
        self.submit_events(origins[1], &key, 2..3);
        key
    }
}

#[test]
fn evidence_and_verdicts_reach_the_holders_and_no_other_leaf() {
    for site_name in ["port", "vessel"] {
        let mut fleet = start_site(site_name);
        fleet.run_for(20_000);
        let key = fleet.submit_episode([6, 7]);
        fleet.expect_alert(&key, TIMELY_MS);
        fleet.run_for(REPAIR_MS + TIMELY_MS);
        assert_eq!(fleet.list_copies(6, 2), [0, 1, 2, 6], "{site_name}");
        for host in 0..SITE_SIZE {
            assert_eq!(
                fleet.has_verified_alert(host, &key),
                ARCHIVES.contains(&host)
            );
            assert_eq!(
                fleet.get_mesh(host).context.counters.grafts,
                0,
                "host {host}"
            );
        }
    }
}

#[test]
fn a_leaf_with_outputs_gets_the_verdicts_without_the_evidence() {
    let mut fleet = start_site("vessel");
    let earlier_key = fleet.submit_episode([6, 7]);
    fleet.expect_alert(&earlier_key, TIMELY_MS);
    fleet.hosts[5].config.has_outputs = true;
    fleet.restart_host(5);
    fleet.run_for(TIMELY_MS);
    let key = fleet.submit_episode([6, 7]);
    fleet.run_until(TIMELY_MS, |fleet| {
        fleet.has_verified_alert(5, &key) && fleet.has_verified_alert(5, &earlier_key)
    });
    assert_eq!(fleet.get_mesh(5).context.counters.merged_contributions, 0);
}

#[test]
fn a_leaf_replaces_its_failed_parent_within_two_seconds() {
    for leaf in LEAVES {
        let mut fleet = start_site("port");
        let parent = fleet.find_parent(leaf);
        fleet.stop_host(parent);
        let key = fleet.submit_episode([leaf, if leaf == 7 { 6 } else { 7 }]);
        let holder = (parent + 1) % ARCHIVES.len();
        fleet.run_until(2000, |fleet| fleet.has_verified_alert(holder, &key));
    }
}

#[test]
fn a_leaf_sends_its_entries_to_another_holder_if_its_parent_drops_them() {
    let mut fleet = start_site("port");
    let parent = fleet.find_parent(7);
    fleet.add_filter(7, move |recipient, payload| {
        if let Payload::Pieces(_, pieces) = payload {
            pieces.retain(|_| recipient != parent);
        }
        true
    });
    let key = fleet.submit_episode([7, 6]);
    fleet.expect_alert(&key, TIMELY_MS);
}

#[test]
fn stand_ins_store_only_the_entries_that_three_archives_have_not_confirmed() {
    (0..8).for_each(|index| check_entries_of_stand_ins(index * 730));
}

fn check_entries_of_stand_ins(delay_ms: i64) {
    // In a shore site they would be servers too, to which the mirrors return the history.
    let mut fleet = start_site("vessel");
    fleet.run_for(delay_ms);
    fleet.submit_unrelated(7, 640);
    fleet.run_for(ARCHIVED_MS);
    // What the leaf knows survives its restart.
    fleet.run_for(REPAIR_MS);
    fleet.restart_host(7);
    fleet.run_for(TIMELY_MS);
    ARCHIVES.into_iter().for_each(|host| fleet.stop_host(host));
    fleet.submit_unrelated(7, 5);
    fleet.run_for(TIMELY_MS);
    // A subscription also sends the last chunk of each log that was read lately.
    for host in [3, 4, 5] {
        let entry_count = fleet.count_stored_entries(host, 7);
        assert!(
            [5, 5 + crate::CHUNK_ENTRIES].contains(&entry_count),
            "{entry_count}"
        );
    }
    assert_eq!(fleet.count_stored_entries(6, 7), 0);
    let stand_ins = BTreeSet::from_iter([3, 4, 5].map(|host| fleet.get_identity(host).node));
    let view = &fleet.get_mesh(7).context.membership.view;
    assert_eq!(BTreeSet::from_iter(view.holders.iter().copied()), stand_ins);
    assert_eq!(view.complete_holders, []);
}

#[test]
fn a_stand_in_deletes_its_peers_evidence_only_after_the_archives_have_it() {
    let mut fleet = start_site("vessel");
    fleet.run_for(20_000);
    fleet.stop_host(2);
    fleet.submit_unrelated(7, 100);
    fleet.submit_unrelated(3, 10);
    fleet.run_for(TIMELY_MS);
    assert_eq!(fleet.list_copies(7, 100), [0, 1, 3, 7]);
    // The returned archive makes the stand-in a leaf, but gets none of the entries.
    for host in 0..SITE_SIZE {
        fleet.add_filter(host, |recipient, payload| {
            if let Payload::Pieces(_, pieces) = payload {
                pieces.retain(|piece| recipient != 2 || !piece.chunk.log.stream.is_evidence());
            }
            true
        });
    }
    fleet.restart_host(2);
    fleet.run_for(RELEASE_MS);
    assert_eq!(fleet.get_extent(3), Extent::OwnLogs);
    assert_eq!(fleet.list_copies(7, 100), [0, 1, 3, 7]);

    (fleet.hosts.iter_mut()).for_each(|host| host.filters.clear());
    fleet.restart_host(2);
    fleet.run_for(RELEASE_MS);
    assert_eq!(fleet.list_copies(7, 100), [0, 1, 2, 7]);
    assert_eq!(fleet.list_copies(3, 10), [0, 1, 2, 3]);
}

#[test]
fn a_wiped_leaf_is_ready_within_five_seconds_and_gets_only_its_own_logs_back() {
    let mut fleet = start_site("port");
    fleet.submit_unrelated(7, 3000);
    fleet.submit_unrelated(6, 3000);
    fleet.run_for(ARCHIVED_MS);
    fleet.replace_disk(7);
    fleet.run_until(TIMELY_MS, |fleet| {
        fleet.get_mesh(7).context.membership.is_ready()
    });
    fleet.run_for(2 * REPAIR_MS);
    assert!(fleet.get_mesh(7).context.has_own_logs());
    assert_eq!(fleet.list_copies(7, 3000), [0, 1, 2, 7]);
    assert_eq!(fleet.count_stored_entries(7, 6), 0);
}

#[test]
fn archives_that_are_all_wiped_get_the_history_from_the_leaves() {
    let mut fleet = start_site("vessel");
    let key = build_key(SMALL_RULE, "target");
    fleet.stop_host(SITE_SIZE);
    fleet.submit_events(7, &key, 0..2);
    fleet.run_for(REPAIR_MS);
    ARCHIVES.into_iter().for_each(|host| fleet.stop_host(host));
    fleet.run_for(TIMELY_MS);
    ARCHIVES
        .into_iter()
        .for_each(|host| fleet.replace_disk(host));
    fleet.run_until(20_000, |fleet| {
        let view = &fleet.get_mesh(7).context.membership.view;
        (view.archives.iter()).all(|node| view.complete_holders.contains(node))
    });
    for host in ARCHIVES {
        assert_eq!(fleet.count_stored_entries(host, 7), 2);
    }
    fleet.submit_events(6, &key, 2..3);
    fleet.run_until(TIMELY_MS, |fleet| fleet.has_verified_alert(0, &key));
}

#[test]
fn the_only_open_nodes_of_a_site_are_holders_besides_its_archives() {
    let mut fleet = Fleet::create_with_leaves(&[("port", SITE_SIZE), ("harbour", 1)]);
    (0..6).for_each(|host| fleet.hosts[host].interface.is_open = false);
    fleet.configure_hosts();
    fleet.start_hosts();
    let key = build_key(SMALL_RULE, "target");
    fleet.submit_events(4, &key, 0..2);
    fleet.run_for(30_000);
    assert_eq!(fleet.list_copies(4, 2), [0, 1, 2, 4, 6, 7]);
    assert_eq!(
        fleet
            .get_mesh(4)
            .context
            .membership
            .view
            .complete_holders
            .len(),
        5
    );
    fleet.submit_events(SITE_SIZE, &key, 2..3);
    fleet.expect_alert(&key, TIMELY_MS);
}

/// Starts a port of five holders and eleven leaves, whose `first_count` first holders do not reach the others.
fn split_holders(first_count: usize) -> Fleet {
    let mut fleet = Fleet::start(&[("port", 16)]);
    fleet.run_for(4 * REPAIR_MS);
    fleet.network.cut_groups = [(0..first_count).collect(), (first_count..5).collect()];
    fleet.run_for(15_000);
    fleet
}

#[test]
fn the_events_of_a_root_that_reaches_only_leaves_are_stored_by_the_other_holders() {
    let mut fleet = split_holders(1);
    fleet.submit_events(0, &build_key(LARGE_RULE, "target"), 0..60);
    fleet.run_for(TIMELY_MS);
    for host in 1..5 {
        assert_eq!(
            super::retention::count_stored_entries(&fleet, host, Stream::Evidence),
            60
        );
    }
}

/// Like `split_holders`, but the first two leaves do not reach the `first_count` first holders either.
fn split_holders_and_first_leaves(first_count: usize) -> Fleet {
    let mut fleet = Fleet::start(&[("port", 16)]);
    fleet.run_for(4 * REPAIR_MS);
    fleet.network.cut_groups = [(0..first_count).collect(), (first_count..7).collect()];
    fleet.run_for(15_000);
    fleet
}

/// V96, open.
#[test]
#[should_panic(expected = "no other holder stores the root's events")]
fn the_events_of_a_root_are_stored_although_the_first_two_leaves_do_not_reach_it() {
    let mut fleet = split_holders_and_first_leaves(1);
    fleet.submit_events(0, &build_key(LARGE_RULE, "target"), 0..60);
    fleet.run_for(REPAIR_MS);
    let count_entries =
        |host| super::retention::count_stored_entries(&fleet, host, Stream::Evidence);
    assert_eq!(count_entries(0), 60);
    assert!(
        (1..5).any(|host| count_entries(host) == 60),
        "no other holder stores the root's events"
    );
}

/// V97, open.
#[test]
#[should_panic(expected = "attacks at connected leaves have no alert")]
fn attacks_at_leaves_alert_although_the_first_two_leaves_reach_one_group_of_holders() {
    let mut fleet = split_holders_and_first_leaves(3);
    let mut keys = Vec::new();
    for (first, second) in (7..16).flat_map(|first| (7..first).map(move |second| (first, second))) {
        let key = build_key(SMALL_RULE, &format!("{first}-{second}"));
        fleet.submit_observations(first, &build_named_events(&key, Some("first"), 0..2));
        fleet.submit_observations(second, &build_named_events(&key, Some("second"), 2..3));
        keys.push(key);
    }
    fleet.run_for(TIMELY_MS);
    keys.retain(|key| !fleet.has_verified_alert(fleet.console, key));
    assert!(
        keys.is_empty(),
        "{} attacks at connected leaves have no alert",
        keys.len()
    );
}

#[test]
fn attacks_at_leaves_alert_while_two_groups_of_holders_do_not_reach_each_other() {
    for first_count in [2, 3] {
        let mut fleet = split_holders(first_count);
        let mut keys = Vec::new();
        for (first, second) in
            (5..16).flat_map(|first| (5..first).map(move |second| (first, second)))
        {
            let key = build_key(SMALL_RULE, &format!("{first}-{second}"));
            fleet.submit_observations(first, &build_named_events(&key, Some("first"), 0..2));
            fleet.submit_observations(second, &build_named_events(&key, Some("second"), 2..3));
            keys.push(key);
        }
        fleet.run_for(TIMELY_MS);
        assert!(
            keys.iter()
                .all(|key| fleet.has_verified_alert(fleet.console, key))
        );
    }
}
