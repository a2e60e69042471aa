//! Deletes the peers' evidence that a leaf has kept from a former role, or from a release without leaves.

use super::extent::ROLE_LINGER_MS;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::log::Coverage;

const ARCHIVED_STATE_NAME: &str = "archived";
const RELEASE_STATE_NAME: &str = "releasing-evidence";
/// A deletion costs a rebuild of the index. So the peers' entries stay until they expire unless the leaf
/// has fewer than this many of its own for each of them.
const MAX_OWN_ENTRY_RATIO: u64 = 4;

pub struct EvidenceRelease {
    /// Whether the index may have facts of entries that this has deleted.
    is_releasing: bool,
    /// When this node was last seen to be no ready leaf.
    holder_ms: i64,
    stored_archived: Coverage,
}

impl EvidenceRelease {
    pub fn load(context: &mut Context) -> Self {
        context.logs.history.archived = context.load_state(ARCHIVED_STATE_NAME);
        EvidenceRelease {
            is_releasing: context.load_state(RELEASE_STATE_NAME),
            holder_ms: 0,
            stored_archived: context.logs.history.archived.clone(),
        }
    }

    /// Returns the peers' evidence, if this node has been a leaf for long enough and that is worth deleting.
    pub(super) fn find_surplus(&self, context: &Context) -> Option<Coverage> {
        if context.clock_ms - self.holder_ms < ROLE_LINGER_MS {
            return None;
        }
        let (logs, site, own_node) = (&context.logs, context.identity.site, context.identity.node);
        let own = logs.select_held(site, |log| {
            log.stream.is_evidence() && log.origin == own_node
        });
        let peers = logs.select_held(site, |log| {
            log.stream.is_evidence() && log.origin != own_node
        });
        let min_count = match self.is_releasing {
            true => 0,
            false => own.count_entries() / MAX_OWN_ENTRY_RATIO,
        };
        (peers.count_entries() > min_count).then_some(peers)
    }

    /// Returns whether this node is a leaf that has peers' evidence, all of which is `deletable` or has expired.
    fn may_release(&self, context: &Context, deletable: &Coverage) -> bool {
        self.find_surplus(context).is_some_and(|mut peers| {
            peers.subtract(deletable);
            context.logs.subtract_known_expired(&mut peers);
            peers.is_empty()
        })
    }

    /// Ends the deletion at once if the node has got a role.
    pub fn reconcile_role(&mut self, context: &mut Context, replicas: &mut Replicas) {
        if !context.is_leaf() || !context.membership.is_ready() {
            self.holder_ms = context.clock_ms;
            self.finish_release(context, replicas);
        }
    }

    fn finish_release(&mut self, context: &mut Context, replicas: &mut Replicas) {
        if std::mem::take(&mut self.is_releasing) {
            replicas.rebuild_own_index(context);
            context.store_state(RELEASE_STATE_NAME, &false);
        }
    }

    /// Stores what is archived. Returns whether the expiry pass that follows deletes the peers' evidence.
    pub fn prepare_expiry(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        deletable: &Coverage,
    ) -> bool {
        let archived = (context.logs.history.archived).select_common(&context.logs.held);
        if archived != self.stored_archived {
            context.store_state(ARCHIVED_STATE_NAME, &archived);
            self.stored_archived = archived.clone();
        }
        context.logs.history.archived = archived;
        if !self.may_release(context, deletable) {
            self.finish_release(context, replicas);
        } else if !std::mem::replace(&mut self.is_releasing, true) {
            tracing::info!("this leaf deletes its peers' evidence, which three archives have");
            context.store_state(RELEASE_STATE_NAME, &true);
        }
        self.is_releasing
    }
}
