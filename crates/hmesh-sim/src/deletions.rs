//! The invariant that a node deletes nothing before its expiry unless three other nodes hold it.

use hmesh_proto::Coverage;

use crate::HostIndex;
use crate::world::World;

const COPY_COUNT: usize = 3;
/// A confirmation counts for this long, so its sender may have failed since.
const CONFIRMATION_LIFETIME_MS: i64 = 15_000;

impl World<'_> {
    /// Checks the `deleted` positions of the node `index` against the logs of its peers.
    pub fn audit_deletion(&mut self, index: HostIndex, deleted: &Coverage) {
        let since_ms = self.now_ms - CONFIRMATION_LIFETIME_MS;
        let mut positions = deleted.clone();
        while let Some((chunk, offsets)) = positions.pop_chunk() {
            let has_copy = |peer: &HostIndex| {
                let host = &self.hosts[*peer];
                let is_held = match &host.process {
                    Some(process) => (process.mesh.get_held_positions())
                        .contains_range(chunk.log, &chunk.get_range(offsets.clone())),
                    None => host.last_step_ms >= since_ms,
                };
                is_held
                    || host.is_corrupt
                    || self.history.is_disk_lost(*peer, since_ms, self.now_ms)
            };
            let peers = self.scenario.topology.get_peers(index);
            if peers.filter(|peer| *peer != index).filter(has_copy).count() < COPY_COUNT {
                let invariant = "an entry is deleted early only if three other nodes hold it";
                (self.history.broken_invariants.entry(invariant)).or_insert((self.now_ms, index));
            }
        }
    }
}
