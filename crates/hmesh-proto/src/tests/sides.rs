//! Sides that have no complete holder. Each site has three archives, which are its first hosts.

use super::*;
use crate::Coverage;
use crate::wire::{HistoryReply, SiteMessage};

const LEAVES: [HostIndex; 3] = [3, 4, 5];
/// By then, three archives have confirmed an entry, so that no stand-in gets it by replication.
const ARCHIVING_MS: i64 = 20_000;

fn start_port() -> Fleet {
    Fleet::start_with_leaves(&[("port", 6)])
}

fn stop_archives(fleet: &mut Fleet) {
    fleet.run_for(ARCHIVING_MS);
    (0..3).for_each(|host| fleet.stop_host(host));
}

#[track_caller]
fn expect_side_alert(fleet: &mut Fleet, key: &Key) {
    fleet.run_until(5000, |fleet| {
        LEAVES
            .iter()
            .any(|host| fleet.has_verified_alert(*host, key))
    });
}

fn count_held_events(fleet: &mut Fleet, host: HostIndex) -> u64 {
    let held = fleet.get_mesh(host).context.logs.held.iter();
    Coverage::from_iter(held.filter(|(log, _)| log.stream.is_evidence())).count_entries()
}

#[test]
fn a_stand_in_fetches_only_the_chunks_of_a_witness() {
    let (mut fleet, key) = (start_port(), build_key(SMALL_RULE, "mallory"));
    fleet.submit_events(4, &key, 0..2);
    for index in 0..2000 {
        fleet.submit_events(4, &build_key(SMALL_RULE, &format!("user-{index}")), 0..1);
    }
    stop_archives(&mut fleet);
    fleet.submit_events(5, &key, 2..3);
    expect_side_alert(&mut fleet, &key);
    let count = count_held_events(&mut fleet, 3);
    assert!(count <= 2 * crate::CHUNK_ENTRIES, "{count} entries");
}

#[test]
fn a_witness_of_many_pages_and_chunks_is_decided() {
    let (mut fleet, key) = (start_port(), build_key(LARGE_RULE, "mallory"));
    fleet.submit_events(3, &key, 0..240);
    fleet.submit_events(4, &key, 240..479);
    stop_archives(&mut fleet);
    fleet.submit_events(5, &key, 479..480);
    // The verdict has a sample, which only the console completes.
    fleet.run_until(5000, |fleet| !fleet.list_alerts(3, &key).is_empty());
    fleet.expect_alert(&key, 12_000);
}

#[test]
fn an_old_copy_that_no_page_has_brought_refutes_a_witness_by_node() {
    for has_copies in [true, false] {
        let (mut fleet, key) = (
            Fleet::start_with_leaves(&[("port", 7)]),
            build_key(SMALL_RULE, "mallory"),
        );
        fleet.submit_events(6, &key, if has_copies { 0..3 } else { 0..0 });
        fleet.add_filter(6, |_, payload| {
            if let Payload::Message(Message::Site(SiteMessage::History(reply))) = payload {
                let HistoryReply { facts, pieces, .. } = reply;
                (*facts, *pieces) = Default::default();
            }
            true
        });
        stop_archives(&mut fleet);
        fleet.submit_events(3, &key, 0..2);
        fleet.submit_events(4, &key, 2..3);
        match has_copies {
            true => fleet.expect_no_alert(&key, 10_000),
            false => expect_side_alert(&mut fleet, &key),
        }
    }
}

#[test]
fn facts_without_signed_entries_enter_no_verdict() {
    let (mut fleet, key) = (
        Fleet::start_with_leaves(&[("port", 7)]),
        build_key(SMALL_RULE, "mallory"),
    );
    fleet.submit_events(6, &key, 0..1);
    fleet.run_for(100);
    let node = fleet.get_identity(6).node;
    let log = (fleet.get_mesh(6).context.logs.held.iter_logs())
        .find(|log| log.origin == node && log.stream.is_evidence())
        .unwrap();
    let contribution = build_contributions(&key, [1]).remove(0);
    let source = Position { log, sequence: 500 }.into();
    let invented = hmesh_correlate::Fact {
        contribution,
        source,
    };
    fleet.add_filter(6, move |_, payload| {
        if let Payload::Message(Message::Site(SiteMessage::History(reply))) = payload
            && !reply.facts.is_empty()
        {
            let fact = crate::wire::Decoder::default()
                .take_fact(&mut &reply.facts[..])
                .unwrap();
            let mut encoder = crate::wire::Encoder::default();
            reply.facts.clear();
            for fact in [&fact, &invented] {
                encoder.put_fact(fact, &mut reply.facts);
            }
        }
        true
    });
    stop_archives(&mut fleet);
    fleet.submit_events(4, &key, 2..3);
    fleet.expect_no_alert(&key, 6000);
    fleet.submit_events(5, &key, 3..4);
    expect_side_alert(&mut fleet, &key);
}

#[test]
fn an_owner_takes_the_feed_of_a_site_without_a_complete_holder_from_its_mirror() {
    let mut fleet = Fleet::start_with_leaves(&[("port", 6), ("plant", 1)]);
    let (key, port) = (build_key(SMALL_RULE, "mallory"), fleet.get_identity(0).site);
    fleet.submit_events(4, &key, 0..2);
    // The mirror would otherwise restore this little history at once.
    fleet.add_filter(6, |_, payload| {
        !matches!(payload, Payload::Pieces(Priority::Backlog, _))
    });
    stop_archives(&mut fleet);
    fleet.run_for(6000);
    assert_eq!(
        fleet.get_mesh(6).ring.get_feed_link(port),
        Some(crate::link::LOOPBACK)
    );
    fleet.submit_events(6, &key, 2..3);
    fleet.expect_alert(&key, 1000);
}

#[test]
fn a_third_stand_in_loads_the_keys_of_two_that_fail() {
    let mut fleet = Fleet::start_with_leaves(&[("port", 8)]);
    let keys = Vec::from_iter((0..12).map(|index| build_key(SMALL_RULE, &format!("user-{index}"))));
    keys.iter()
        .for_each(|key| fleet.submit_events(6, key, 0..2));
    stop_archives(&mut fleet);
    for host in [3, 4] {
        fleet.add_filter(host, |_, payload| {
            !matches!(
                payload,
                Payload::Message(Message::Site(SiteMessage::RequestHistory(_)))
            )
        });
    }
    fleet.run_for(3000);
    keys.iter()
        .for_each(|key| fleet.submit_events(7, key, 2..3));
    fleet.run_for(100);
    [3, 4].into_iter().for_each(|host| fleet.stop_host(host));
    fleet.run_until(4900, |fleet| {
        keys.iter().all(|key| fleet.has_verified_alert(5, key))
    });
}
