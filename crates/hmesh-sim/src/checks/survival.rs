//! Which acknowledged events P4 promises to keep through a run's disk losses.

use crate::Topology;
use crate::history::{History, Submission};
use crate::timeline::RECONNECTION_MS;

/// After this much contact with its site, an event survives the loss of two disks.
const REPLICATION_MS: i64 = 5000;
/// After this much contact with the shore, a mirror has it.
const UPLOAD_MS: i64 = 9000;
const REPLICA_COUNT: usize = 2;

/// Whether the event at `index` may extend a chunk that is already corrupt, or repeat an event of one
/// that no start has read since, while no peer gets a copy. P4 states this limit.
pub fn may_need_corrupt_chunk(
    topology: &Topology,
    history: &History,
    submission: &Submission,
    index: usize,
) -> bool {
    let Submission { host, sent_ms, .. } = *submission;
    let iter_events = |times_ms: std::ops::Range<i64>| {
        (history.submissions.iter())
            .filter(move |other| {
                other.host == host
                    && other.acknowledged_ms.is_some()
                    && times_ms.contains(&other.sent_ms)
            })
            .flat_map(|other| &other.events)
    };
    let is_affected = |&(corrupted_ms, corrupted_host): &(i64, usize)| {
        let is_repeat = || {
            !history.is_disk_lost(host, corrupted_ms + 1, sent_ms)
                && iter_events(0..sent_ms).any(|event| *event == submission.events[index])
        };
        corrupted_host == host
            && corrupted_ms <= sent_ms
            && (iter_events(corrupted_ms..sent_ms).count() + index
                < hmesh_proto::CHUNK_ENTRIES as usize
                || is_repeat())
    };
    let is_in_contact = |peer| {
        peer != host
            && history.timeline.find_disconnection_ms(host, peer, sent_ms)
                >= sent_ms + REPLICATION_MS
    };
    history.corruptions.iter().any(is_affected) && !topology.get_peers(host).any(is_in_contact)
}

/// Whether `submission` is in its site at the end, or in the mirrors that restore that. An upload takes
/// `backlog_ms` more than on an idle link.
pub fn must_survive(
    topology: &Topology,
    history: &History,
    submission: &Submission,
    backlog_ms: i64,
) -> bool {
    let Some(acknowledged_ms) = submission.acknowledged_ms else {
        return false;
    };
    !history.may_be_void(submission.host, acknowledged_ms, acknowledged_ms)
        && (must_stay_in_site(topology, history, submission.host, acknowledged_ms)
            || must_stay_in_mirrors(topology, history, submission, UPLOAD_MS + backlog_ms))
}

/// Whether the origin's site and the shore were connected for `upload_ms` while the origin had the
/// events, and no other shore site has lost a disk since. Any of their nodes may be the mirror.
fn must_stay_in_mirrors(
    topology: &Topology,
    history: &History,
    submission: &Submission,
    upload_ms: i64,
) -> bool {
    let (origin, peers) = (submission.host, topology.get_peers(submission.host));
    let mirrors = (topology.get_shore_nodes()).filter(|node| !peers.contains(node));
    let is_uploaded = |start_ms: i64| {
        let end_ms = start_ms + upload_ms;
        (mirrors.clone().chain(peers.clone())).all(|node| {
            history
                .timeline
                .find_disconnection_ms(origin, node, start_ms)
                >= end_ms
        }) && !history.is_disk_lost(origin, submission.sent_ms, end_ms)
            && !(mirrors.clone()).any(|node| history.is_disk_lost(node, start_ms, i64::MAX))
    };
    // A site that only dials out mirrors no other, and a vessel beyond its budget uploads nothing unasked.
    !topology.is_metered(origin)
        && mirrors.clone().any(|node| topology.has_inbound_port(node))
        && (submission.acknowledged_ms)
            .is_some_and(|start_ms| iter_contact_starts_ms(history, start_ms).any(is_uploaded))
}

/// Iterates over the times from `start_ms` on at which hosts may begin to count as connected.
fn iter_contact_starts_ms(history: &History, start_ms: i64) -> impl Iterator<Item = i64> {
    let periods = (history.timeline).get_periods_from(start_ms - RECONNECTION_MS);
    (periods.iter()).map(move |period| start_ms.max(period.start_ms + RECONNECTION_MS))
}

/// Tracks a lower bound on the number of copies. Which peers hold the replicas is not promised, so
/// each loss of a peer's disk is assumed to take one.
fn must_stay_in_site(
    topology: &Topology,
    history: &History,
    origin: usize,
    mut start_ms: i64,
) -> bool {
    let peers = topology.get_peers(origin);
    let (mut is_on_origin, mut replica_count) = (true, 0);
    for &(loss_ms, host) in &history.disk_losses {
        if loss_ms < start_ms || !peers.contains(&host) {
            continue;
        }
        let contact_starts = iter_contact_starts_ms(history, start_ms);
        for contact_ms in
            contact_starts.take_while(|contact_ms| contact_ms + REPLICATION_MS <= loss_ms)
        {
            let is_in_contact = |&peer: &usize| {
                peer != origin
                    && history
                        .timeline
                        .find_disconnection_ms(origin, peer, contact_ms)
                        >= contact_ms + REPLICATION_MS
            };
            let mut others = peers.clone().filter(|peer| !is_in_contact(peer));
            is_on_origin = is_on_origin || others.nth(replica_count).is_none();
            if is_on_origin {
                let contacts = peers.clone().filter(is_in_contact);
                replica_count = replica_count.max(contacts.take(REPLICA_COUNT).count());
            }
        }
        start_ms = loss_ms;
        if host == origin {
            is_on_origin = false;
        } else {
            replica_count = replica_count.saturating_sub(1);
        }
    }
    is_on_origin || replica_count > 0
}
