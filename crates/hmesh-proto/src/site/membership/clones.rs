//! Finding two processes that share one key, as after a virtual machine was copied.
//!
//! They count as one source, and so hide every attack that spans them. A restarted node also answers
//! with a new instance, but its former one never answers again.

use std::net::SocketAddr;

use hmesh_identity::NodeId;

use super::Membership;
use crate::timing::PROBE_INTERVAL_MS;

/// Longer than a process takes to probe every member of the largest site.
const REPORT_DURATION_MS: i64 = 1200 * PROBE_INTERVAL_MS;

impl Membership {
    /// Records an answer of `node`. Returns the address of a former process that may still run.
    pub(super) fn record_instance(
        &mut self,
        node: NodeId,
        address: SocketAddr,
        instance: u32,
    ) -> Option<SocketAddr> {
        let member = self.members.get_mut(&node)?;
        let [last, former] = member.instances;
        if last == Some(instance) {
            return None;
        }
        self.revision += 1;
        member.revision = self.revision;
        (member.instances, member.newest_ping_ms) = ([Some(instance), last], 0);
        let last_address = last.and(member.address).filter(|last| *last != address)?;
        if former != Some(instance) {
            return Some(last_address);
        }
        let addresses = [address.min(last_address), address.max(last_address)];
        member.clone = Some((self.clock_ms, addresses));
        None
    }

    /// Iterates over the members that have lately answered from two processes.
    pub fn iter_clones(&self) -> impl Iterator<Item = (NodeId, &str, [SocketAddr; 2])> {
        self.members.iter().filter_map(|(node, member)| {
            let (time_ms, addresses) = member.clone?;
            (self.clock_ms - time_ms < REPORT_DURATION_MS).then_some((
                *node,
                member.name.as_str(),
                addresses,
            ))
        })
    }
}
