//! What must hold whenever [`Mesh::poll_output`] has returned `None`. The simulator checks it.

use hmesh_identity::Role;

use super::Mesh;
use crate::fleet::directory::is_vessel_node;
use crate::log::{Coverage, Stream};

/// The description of the first invariant that does not hold.
type InvariantResult = Result<(), &'static str>;

fn require_invariant(is_true: bool, description: &'static str) -> InvariantResult {
    is_true.then_some(()).ok_or(description)
}

impl Mesh {
    /// Returns the description of an invariant that this process breaks, if any. The cost is linear in
    /// the links and members, and with `includes_logs` also in the held ranges.
    pub fn check_invariants(&self, includes_logs: bool) -> InvariantResult {
        require_invariant(
            self.context.logs.pending_facts.is_empty(),
            "every received fact is indexed",
        )?;
        require_invariant(
            !self.decider.has_dropped_candidate(),
            "only a verdict, expiry, the rule's scope or a search without a witness ends a candidate",
        )?;
        self.check_view()?;
        self.check_subscriptions()?;
        if includes_logs {
            self.check_logs()?;
        }
        Ok(())
    }

    /// Returns the unexpired evidence and verdicts of its own site that this node has just deleted. Three
    /// other nodes must hold them.
    pub fn take_early_deletions(&mut self) -> Coverage {
        let logs = &mut self.context.logs;
        let mut deleted = std::mem::take(&mut logs.history.deleted_early);
        if deleted.is_empty() {
            return deleted;
        }
        deleted.subtract(&logs.revoked);
        (deleted.iter_site(self.context.identity.site))
            .filter(|(log, _)| log.stream.is_evidence() || log.stream.is_verdict())
            .collect()
    }

    /// Returns the positions of all entries that this process holds.
    pub fn get_held_positions(&self) -> &Coverage {
        &self.context.logs.held
    }

    fn check_view(&self) -> InvariantResult {
        let view = &self.context.membership.view;
        require_invariant(
            view.alive_count <= view.enrolled_count && view.ready_count <= view.order.len(),
            "no more members are alive than enrolled, or ready than responsive",
        )?;
        require_invariant(
            (view.open.iter()).all(|node| view.get_ready().contains(node)),
            "a server is ready",
        )
    }

    fn check_subscriptions(&self) -> InvariantResult {
        // A queued signal may be that of a closed link.
        if !self.context.signals.is_empty() {
            return Ok(());
        }
        let mut connections = (self.replicator.iter_inbound(..).map(|(key, _)| key.1))
            .chain(self.replicator.iter_outbound(..).map(|(key, _)| key.1))
            .chain(self.feed_server.iter_feeds().map(|key| key.1));
        require_invariant(
            connections.all(|connection| self.context.links.get(connection).is_some()),
            "every subscription and feed has a link",
        )
    }

    fn check_logs(&self) -> InvariantResult {
        let (identity, logs) = (&self.context.identity, &self.context.logs);
        let mut evidence = logs.held.iter_logs().filter(|log| log.stream.is_evidence());
        if identity.role == Role::Console {
            require_invariant(evidence.next().is_none(), "a console holds no evidence")?;
        } else if is_vessel_node(identity) {
            require_invariant(
                evidence.all(|log| log.site == identity.site)
                    && !self.replicas.holds_other_sites()
                    && self.ring.get_owner().is_none(),
                "a vessel holds and evaluates no other site's evidence",
            )?;
        }
        require_invariant(
            (logs.held.iter_logs())
                .all(|log| log.stream != Stream::Withheld || log.site == identity.site),
            "withheld events stay in their site",
        )?;
        let is_disjoint = |left: &Coverage, right: &Coverage| left.select_common(right).is_empty();
        require_invariant(
            is_disjoint(&logs.newly_retained, &logs.revoked),
            "no position is both retained and revoked",
        )?;
        let history = &logs.history;
        require_invariant(
            history.retention_ms >= self.context.config.get_retention_ms(),
            "the retention period in force is at least the configured one",
        )?;
        require_invariant(
            history.floor_ms <= history.complete_ms,
            "a node claims no complete history from below its retention watermark",
        )
    }
}
