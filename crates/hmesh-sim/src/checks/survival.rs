//! Which acknowledged events P4 promises to keep through a run's disk losses.

use crate::Topology;
use crate::history::{History, Submission};
use crate::timeline::RECONNECTION_MS;

/// After this much contact with its site, an event survives the loss of two disks.
const REPLICATION_MS: i64 = 5000;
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

/// Tracks a lower bound on the number of copies. Which peers hold the replicas is not promised, so
/// each loss of a peer's disk is assumed to take one.
pub fn must_survive(topology: &Topology, history: &History, submission: &Submission) -> bool {
    let Some(mut start_ms) = submission.acknowledged_ms else {
        return false;
    };
    if history.may_be_void(submission.host, start_ms, start_ms) {
        return false;
    }
    let (origin, peers) = (submission.host, topology.get_peers(submission.host));
    let (mut is_on_origin, mut replica_count) = (true, 0);
    for &(loss_ms, host) in &history.disk_losses {
        if loss_ms < start_ms || !peers.contains(&host) {
            continue;
        }
        let periods = history
            .timeline
            .get_periods_from(start_ms - RECONNECTION_MS)
            .iter();
        let contact_starts = periods.map(|period| start_ms.max(period.start_ms + RECONNECTION_MS));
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
