//! Whether a server has the fleet's commands, and whether the fleet has the server's.

use std::collections::BTreeSet;

use hmesh_identity::{NodeId, Role, SiteId};
use serde::{Deserialize, Serialize};

use super::revocation::iter_valid_records;
use super::{Control, ControlCommand};
use crate::context::Context;
use crate::log::Position;

/// What an operator's command needs to know of its server.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ControlStatus {
    /// Whether the server may lack commands, because it reaches no other site, or a minority of its own.
    pub is_cut_off: bool,
    /// The connected peers that hold the same commands.
    pub synchronized_peer_count: usize,
    /// How far the server's clock is ahead of the median of its own and its peers' clocks.
    pub clock_error_ms: i64,
    /// A time that a clock of every site has reached, plus the running time since then. It is `None` on a
    /// cut-off server whose clock no other site has ever confirmed.
    pub confirmed_ms: Option<i64>,
    /// The lowest issue time that follows every block and unblock that the server has.
    #[serde(default)]
    pub min_block_issue_ms: Option<i64>,
    /// Whether the server started with an empty disk, and has reached no peer that has the fleet's commands.
    #[serde(default)]
    pub is_awaiting_refill: bool,
    /// `None` from a release without renewals.
    #[serde(default)]
    pub retirements: Option<Retirements>,
    /// The site and the expiry of each valid renewal.
    #[serde(default)]
    pub renewals: BTreeSet<(String, i64)>,
    /// The site and the expiry of each renewal that a revocation has voided.
    #[serde(default)]
    pub voided_renewals: BTreeSet<(String, i64)>,
}

/// What operators have retired.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Retirements {
    /// Single nodes.
    pub nodes: BTreeSet<NodeId>,
    /// Whole sites.
    pub sites: BTreeSet<SiteId>,
}

impl ControlStatus {
    /// Returns a lower bound of the true time that does not depend on the server's clock. It is `None`
    /// for a connected server without `confirmed_ms`.
    pub fn get_min_time_ms(&self) -> Option<i64> {
        self.confirmed_ms.or(self.is_cut_off.then_some(i64::MIN))
    }
}

impl Control {
    /// `reaches_other_sites` is true for a node that knows no other shore site.
    pub fn get_status(
        &self,
        context: &Context,
        reaches_other_sites: bool,
        min_block_issue_ms: Option<i64>,
    ) -> ControlStatus {
        let hash = Some(self.compute_control_hash(context));
        let synchronized_links = (context.links).find_links(|link, peer| {
            link.control_hash == hash && peer.node != context.identity.node
        });
        let peers = (synchronized_links.iter()).filter_map(|link| context.links.get_peer(*link));
        let peers = BTreeSet::from_iter(peers.map(|peer| peer.node));
        let is_cut_off = match context.identity.role {
            Role::Node => !reaches_other_sites || context.membership.view.get_minority().is_some(),
            _ => peers.is_empty(),
        };
        let list_renewals = |is_voided: bool| {
            let records = self
                .records
                .iter()
                .filter_map(|(&log, record)| match &record.command {
                    ControlCommand::Renew(renewal) => Some((log, renewal)),
                    _ => None,
                });
            records
                .filter(|&(log, _)| {
                    context
                        .logs
                        .is_invalid_or_revoked(Position { log, sequence: 0 })
                        == is_voided
                })
                .map(|(_, renewal)| (renewal.site_name.clone(), renewal.expires_ms))
                .collect()
        };
        ControlStatus {
            renewals: list_renewals(false),
            voided_renewals: list_renewals(true),
            is_cut_off,
            synchronized_peer_count: peers.len(),
            clock_error_ms: context.clock_error_ms,
            retirements: Some(self.list_retirements(context)),
            min_block_issue_ms,
            is_awaiting_refill: context.directory.awaits_shore_blocks,
            confirmed_ms: (self.find_confirmed_ms(context))
                .filter(|_| !is_cut_off || context.logs.history.confirmed_ms.is_some()),
        }
    }

    pub(super) fn list_retirements(&self, context: &Context) -> Retirements {
        let mut retirements = Retirements::default();
        for (_, record) in iter_valid_records(&self.records, &context.logs.trust) {
            match record.command {
                ControlCommand::Retire { node } => retirements.nodes.insert(node),
                ControlCommand::RetireSite { site } => retirements.sites.insert(site),
                _ => continue,
            };
        }
        retirements
    }

    /// Returns the lower of the time by which data expires and the bounds of all sites' clocks.
    pub fn find_confirmed_ms(&self, context: &Context) -> Option<i64> {
        let site_ms = self.site_clocks.find_min_time_ms(context);
        (site_ms.into_iter().chain(context.logs.history.confirmed_ms)).min()
    }
}
