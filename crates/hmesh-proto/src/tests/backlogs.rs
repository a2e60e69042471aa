//! The transfer of a large backlog inside a site, of which several neighbours hold a copy.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use super::*;
use crate::wire::SyncMessage;

/// About 20 windows.
const ENTRY_COUNT: u64 = 100_000;
const ROOT: HostIndex = 0;
/// The node on the root's side of the cut.
const SIBLING: HostIndex = 1;
const HOLDERS: [HostIndex; 4] = [2, 3, 4, 5];

/// Returns a fleet at the heal of a cut during which [`HOLDERS`] have collected a backlog.
fn heal_split_site() -> Fleet {
    let mut fleet = Fleet::start(&[("port", 2 + HOLDERS.len())]);
    fleet.network.isolated = HOLDERS.into();
    fleet.run_for(REPAIR_MS);
    let contributions = (0..ENTRY_COUNT).flat_map(|index| {
        let entity = format!("{:x}", index.wrapping_mul(0x9E37_79B9_7F4A_7C15));
        build_contributions(&build_key(LARGE_RULE, &entity), [0])
    });
    fleet.submit_contributions(HOLDERS[0], contributions.collect());
    fleet.run_for(REPAIR_MS);
    fleet.network.isolated.clear();
    fleet
}

fn has_whole_backlog(fleet: &mut Fleet, host: HostIndex) -> bool {
    fleet.get_mesh(host).context.counters.merged_contributions == ENTRY_COUNT
}

/// Runs until the root has chosen a source, and returns that. Some holders may subscribe only later.
fn wait_for_source(fleet: &mut Fleet) -> HostIndex {
    let omitting = Rc::new(RefCell::new(BTreeSet::new()));
    let subscribed = Rc::new(RefCell::new(BTreeSet::new()));
    let recorded = (omitting.clone(), subscribed.clone());
    fleet.add_filter(ROOT, move |recipient, payload| {
        let hosts = match payload {
            Payload::Message(Message::Sync(_, SyncMessage::Omit(_))) => &recorded.0,
            Payload::Message(Message::Sync(_, SyncMessage::Subscribe { .. })) => &recorded.1,
            _ => return true,
        };
        hosts.borrow_mut().insert(recipient);
        true
    });
    for _ in 0..REPAIR_MS {
        fleet.run_for(1);
        let sending = Vec::from_iter(HOLDERS.iter().filter(|host| {
            subscribed.borrow().contains(host) && !omitting.borrow().contains(host)
        }));
        if let [source] = sending[..]
            && !omitting.borrow().is_empty()
        {
            return *source;
        }
    }
    panic!("the root has chosen no source");
}

#[test]
fn a_backlog_is_taken_from_one_holder_and_not_relayed_to_the_others() {
    let mut fleet = heal_split_site();
    let former_counts = HOLDERS.map(|host| fleet.get_mesh(host).context.counters.duplicate_records);
    fleet.run_until(REPAIR_MS, |fleet| has_whole_backlog(fleet, SIBLING));
    fleet.run_for(TIMELY_MS);
    let chunk_count = ENTRY_COUNT / crate::CHUNK_ENTRIES;
    let duplicate_count = fleet.get_mesh(ROOT).context.counters.duplicate_records;
    assert!(duplicate_count < chunk_count / 2, "{duplicate_count}");
    for (host, former_count) in HOLDERS.into_iter().zip(former_counts) {
        let duplicate_count =
            fleet.get_mesh(host).context.counters.duplicate_records - former_count;
        assert!(duplicate_count < 10, "host {host}: {duplicate_count}");
    }
}

#[test]
fn no_score_is_served_while_an_announced_backlog_arrives() {
    let mut fleet = heal_split_site();
    let key = build_key(LARGE_RULE, "0");
    fleet.run_until(REPAIR_MS, |fleet| {
        fleet
            .get_mesh(SIBLING)
            .context
            .counters
            .merged_contributions
            > 0
    });
    assert!(!has_whole_backlog(&mut fleet, SIBLING));
    assert!(fleet.get_mesh(SIBLING).get_score(&key, START_MS).is_none());
    fleet.run_until(REPAIR_MS, |fleet| {
        fleet.get_mesh(SIBLING).get_score(&key, START_MS).is_some()
    });
    assert!(has_whole_backlog(&mut fleet, SIBLING));
}

#[test]
fn a_source_cannot_withhold_the_backlog() {
    let mut fleet = heal_split_site();
    let source = wait_for_source(&mut fleet);
    fleet.add_filter(source, |_, payload| {
        !matches!(payload, Payload::Pieces(Priority::Backlog, _))
    });
    fleet.run_for(TIMELY_MS);
    assert!(!has_whole_backlog(&mut fleet, ROOT));
    fleet.run_until(2 * TIMELY_MS, |fleet| has_whole_backlog(fleet, ROOT));
}

#[test]
fn a_failed_source_is_replaced_before_the_subscriptions_count_as_caught_up() {
    let mut fleet = heal_split_site();
    let source = wait_for_source(&mut fleet);
    fleet.stop_host(source);
    fleet.run_until(TIMELY_MS, |fleet| {
        let is_whole = has_whole_backlog(fleet, ROOT);
        let mesh = fleet.get_mesh(ROOT);
        assert!(
            is_whole
                || mesh.replicator.is_receiving_backlog(
                    &mesh.context,
                    &mesh.replicas,
                    mesh.context.identity.site,
                    0
                )
        );
        is_whole
    });
}

#[test]
fn a_backlog_waits_for_a_slow_disk_instead_of_losing_its_link() {
    let mut fleet = heal_split_site();
    fleet.hosts[ROOT].storage.lock_content().buffered_bytes = 40 << 20;
    fleet.run_for(TIMELY_MS);
    assert!(fleet.get_mesh(ROOT).context.counters.merged_contributions < ENTRY_COUNT / 10);
    fleet.hosts[ROOT].storage.lock_content().buffered_bytes = 0;
    fleet.run_until(TIMELY_MS, |fleet| has_whole_backlog(fleet, ROOT));
}

#[test]
fn a_wiped_node_copies_old_evidence_before_it_indexes_that_and_decides_its_episodes() {
    let mut fleet = Fleet::start(&[("port", 2)]);
    let key = build_key(SMALL_RULE, "target");
    fleet.suppress_own_verdicts(0);
    fleet.suppress_own_verdicts(1);
    fleet.submit_events(0, &key, 0..2);
    fleet.submit_events(1, &key, 2..4);
    let others = (0..ENTRY_COUNT / 4)
        .flat_map(|index| build_contributions(&build_key(LARGE_RULE, &index.to_string()), [0]));
    fleet.submit_contributions(0, others.collect());
    fleet.run_for(REPAIR_MS);
    restart_fleet_after(&mut fleet, 2 * 3_600_000);
    fleet.run_for(REPAIR_MS);
    fleet.hosts[1].storage = MemoryStorage::default();
    fleet.hosts[1].outcomes.clear();
    fleet.restart_host(1);
    let site = fleet.get_identity(1).site;
    let select_evidence = |fleet: &mut Fleet, host| {
        (fleet.get_mesh(host).context.logs).select_held(site, |log| log.stream.is_evidence())
    };
    fleet.run_until(REPAIR_MS, |fleet| {
        select_evidence(fleet, 1) == select_evidence(fleet, 0)
    });
    let mesh = fleet.get_mesh(1);
    assert!(!mesh.replicas.is_indexed(site) && !mesh.context.membership.is_ready());
    fleet.run_until(REPAIR_MS, |fleet| fleet.has_verified_alert(1, &key));
}

/// Returns `is_partial` of an evidence lookup and of a page of observations that `host` requests.
fn fetch_partial_flags(fleet: &mut Fleet, host: HostIndex, site: &str) -> [bool; 2] {
    let evidence = crate::Lookup::Evidence(crate::EvidenceLookup {
        keys: vec![build_key(LARGE_RULE, "absent")],
        times: 0..i64::MAX,
        max_facts: 10,
        returns_facts: true,
        before: None,
        max_events: 10,
    });
    let observations = crate::Lookup::Observations {
        since_ms: fleet.now.unix_ms + DAY_MS,
        cursor: None,
    };
    for lookup in [evidence, observations] {
        fleet.apply_input(host, |mesh, now| {
            mesh.request_lookup(now, site, None, lookup)
        });
    }
    fleet.run_until(TIMELY_MS, |fleet| {
        fleet.hosts[host].lookup_answers.len() == 2
    });
    [(); 2].map(
        |()| match fleet.hosts[host].lookup_answers.pop_first().unwrap().1 {
            Some(crate::LookupAnswer::Evidence(evidence)) => evidence.is_partial,
            Some(crate::LookupAnswer::Observations(page)) => page.is_partial,
            answer => panic!("{answer:?}"),
        },
    )
}

#[test]
fn lookups_are_partial_while_a_backlog_of_the_own_site_arrives() {
    let mut fleet = heal_split_site();
    fleet.run_until(REPAIR_MS, |fleet| count_merged(fleet, SIBLING) > 0);
    assert!(!has_whole_backlog(&mut fleet, SIBLING));
    assert_eq!(fetch_partial_flags(&mut fleet, SIBLING, "port"), [true; 2]);
    fleet.run_for(REPAIR_MS);
    assert_eq!(fetch_partial_flags(&mut fleet, SIBLING, "port"), [false; 2]);
}

#[test]
fn lookups_are_partial_while_a_vessel_uploads_a_backlog() {
    const VESSEL: HostIndex = 2;
    let mut fleet = Fleet::start(&[("port", 2), ("vessel", 1)]);
    let console = fleet.console;
    fleet.network.isolated = [VESSEL].into();
    fleet.run_for(REPAIR_MS);
    let contributions = (0..20_000)
        .flat_map(|index| build_contributions(&build_key(LARGE_RULE, &index.to_string()), [0]));
    fleet.submit_contributions(VESSEL, contributions.collect());
    fleet.run_for(TIMELY_MS);
    fleet.network.isolated.clear();
    fleet.run_until(REPAIR_MS, |fleet| {
        (0..VESSEL).all(|mirror| count_merged(fleet, mirror) > 0)
    });
    assert_eq!(
        fetch_partial_flags(&mut fleet, console, "vessel"),
        [true; 2]
    );
    fleet.run_for(REPAIR_MS);
    // Live evidence is no backlog.
    fleet.submit_events(VESSEL, &build_key(LARGE_RULE, "live"), 0..2);
    fleet.run_until(REPAIR_MS, |fleet| count_merged(fleet, ROOT) == 20_002);
    assert_eq!(
        fetch_partial_flags(&mut fleet, console, "vessel"),
        [false; 2]
    );
}

fn count_merged(fleet: &mut Fleet, host: HostIndex) -> u64 {
    fleet.get_mesh(host).context.counters.merged_contributions
}
