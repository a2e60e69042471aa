//! Which acknowledged events P4 promises to keep through a run's disk losses.

use crate::Topology;
use crate::history::{History, Submission};
use crate::timeline::RECONNECTION_MS;

/// After this much contact with its site, an event survives the loss of two disks.
const REPLICATION_MS: i64 = 5000;
const REPLICA_COUNT: usize = 2;

/// Tracks a lower bound on the number of copies. Which peers hold the replicas is not promised, so
/// each loss of a peer's disk is assumed to take one.
pub fn must_survive(topology: &Topology, history: &History, submission: &Submission) -> bool {
    let Some(mut start_ms) = submission.acknowledged_ms else {
        return false;
    };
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
