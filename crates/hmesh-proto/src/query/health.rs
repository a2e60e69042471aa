//! Each site's blind spots, on their way to the consoles.
//!
//! A node sends the merged report of its subtree to its parent. The root adds the dead members, and
//! its result follows the site's status: down the tree, to the mirrors and to the consoles.
//! A report is sent only when it changes, so a healthy site costs no traffic.

use std::collections::BTreeMap;

use hmesh_api::{ConnectionId, Health, MAX_BLOCK_RECORDS, Problem};
use hmesh_identity::{Role, SiteId};

use crate::context::Context;
use crate::encoding::compute_hash;
use crate::link::{SubscriptionKey, is_dialled};
use crate::site::replication::Replicator;
use crate::site::tree::select_parent;
use crate::timing::DAY_MS;
use crate::wire::{Message, Purpose};

/// A change of only the problems' values, which grow all the time, waits this long.
const VALUE_REFRESH_MS: i64 = 600_000;
/// Longer than a voyage, so that a vessel's certificates can be renewed in port.
const EXPIRY_WARNING_MS: i64 = 30 * DAY_MS;

fn compute_version(health: &Health, clock_ms: i64) -> u64 {
    let subjects = health
        .problems
        .iter()
        .map(|problem| (&problem.node, &problem.subject, clock_ms / VALUE_REFRESH_MS));
    compute_hash(&(
        Vec::from_iter(subjects),
        &health.problem_counts,
        &health.releases,
        &health.block_ids,
    ))
}

#[derive(Default)]
pub struct HealthReports {
    /// The problems of this node's inputs.
    own_problems: Vec<Problem>,
    /// The latest report of each whole site. It outlasts the link that brought it.
    sites: BTreeMap<SiteId, Health>,
    received: BTreeMap<SubscriptionKey, Health>,
    sent_versions: BTreeMap<SubscriptionKey, u64>,
}

impl HealthReports {
    pub fn set_input_problems(&mut self, problems: Vec<Problem>) {
        self.own_problems = problems;
    }

    pub fn get_report(&self, site: &SiteId) -> Option<&Health> {
        self.sites.get(site)
    }

    pub fn get_reports(&self) -> &BTreeMap<SiteId, Health> {
        &self.sites
    }

    pub fn handle_report(
        &mut self,
        replicator: &Replicator,
        key: SubscriptionKey,
        health: &Health,
        mut block_ids: Vec<u32>,
    ) {
        if replicator.get_inbound(&key).is_some() {
            // Unblocks, and the blocks of cut-off servers, can exceed the limit.
            block_ids.truncate(2 * MAX_BLOCK_RECORDS);
            let mut bounded = Health {
                block_ids,
                ..Health::default()
            };
            bounded.merge(health);
            self.received.insert(key, bounded);
        }
    }

    /// Updates [`Self::sites`], and sends the reports that have changed. `problems` are those of this
    /// node's network and disk.
    pub fn send_reports(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        problems: Vec<Problem>,
        block_ids: Vec<u32>,
    ) {
        self.received
            .retain(|key, _| replicator.get_inbound(key).is_some());
        self.sent_versions
            .retain(|key, _| replicator.get_outbound(key).is_some());
        for (&(site, connection), health) in &self.received {
            let site_status = context
                .directory
                .sites
                .get(&site)
                .and_then(|site| site.site_status.as_ref());
            if !context.is_own_site(site)
                && site_status.is_some_and(|(.., source)| *source == connection)
            {
                self.sites.insert(site, health.clone());
            }
        }
        let subtree = self.merge_subtree(context, replicator, problems, block_ids);
        for (&(site, connection), outbound) in replicator.iter_outbound(..) {
            let health = match outbound.purpose {
                Purpose::Tree if is_dialled(connection) => subtree
                    .as_ref()
                    .filter(|(parent, _)| *parent == connection)
                    .map(|(_, health)| health),
                Purpose::Tree | Purpose::Mirror | Purpose::Verdicts => self.sites.get(&site),
                _ => self
                    .sites
                    .get(&site)
                    .filter(|_| outbound.is_satellite_upload()),
            };
            let Some(health) = health else { continue };
            let version = compute_version(health, context.clock_ms);
            if self.sent_versions.insert((site, connection), version) != Some(version) {
                let report = Box::new(health.clone());
                let message = match &health.block_ids[..] {
                    [] => Message::Health(site, report),
                    ids => Message::HealthAndBlocks(site, report, ids.to_vec()),
                };
                context.links.send(connection, message);
            }
        }
    }

    /// Updates the report of this node's site. Returns the link to its parent, and its subtree's report.
    fn merge_subtree(
        &mut self,
        context: &Context,
        replicator: &Replicator,
        problems: Vec<Problem>,
        block_ids: Vec<u32>,
    ) -> Option<(ConnectionId, Health)> {
        if context.identity.role != Role::Node {
            return None;
        }
        let site = context.identity.site;
        let lifetime_ms = context.identity.expires_ms.saturating_sub(context.unix_ms);
        let expiry = (0..EXPIRY_WARNING_MS)
            .contains(&lifetime_ms)
            .then(|| Problem {
                kind: "certificate_expiry".to_owned(),
                node: context.identity.name.clone(),
                value: lifetime_ms / 1000,
                ..Problem::default()
            });
        let mut own = Health::from_problems(
            self.own_problems
                .iter()
                .cloned()
                .chain(problems)
                .chain(expiry)
                .collect(),
        );
        own.releases.insert(env!("CARGO_PKG_VERSION").to_owned(), 1);
        let (upward, downward): (Vec<_>, Vec<_>) = replicator
            .find_inbound(site, Purpose::Tree)
            .into_iter()
            .partition(|connection| is_dialled(*connection));
        let mut subtree = Health::default();
        for health in downward
            .iter()
            .filter_map(|child| self.received.get(&(site, *child)))
            .chain([&own])
        {
            subtree.merge(health);
        }
        let Some(parent) = select_parent(context) else {
            let dead = context
                .membership
                .list_dead_names()
                .map(|(name, is_expired)| Problem {
                    kind: if is_expired {
                        "certificate_expired"
                    } else {
                        "node_down"
                    }
                    .to_owned(),
                    node: name.to_owned(),
                    ..Problem::default()
                });
            subtree.merge(&Health::from_problems(dead.collect()));
            self.sites.insert(
                site,
                Health {
                    block_ids,
                    ..subtree
                },
            );
            return None;
        };
        let connection = upward.into_iter().find(|connection| {
            context
                .links
                .get_peer(*connection)
                .is_some_and(|peer| peer.node == parent)
        })?;
        if let Some(health) = self.received.get(&(site, connection)) {
            self.sites.insert(site, health.clone());
        }
        Some((connection, subtree))
    }
}
