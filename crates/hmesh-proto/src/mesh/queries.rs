//! Questions that the HTTP API asks of the mesh.

use std::sync::Arc;

use hmesh_correlate::{Key, RuleSet};
use hmesh_identity::{NodeId, Role, SiteId};

use super::Mesh;
use crate::fleet::is_vessel_node;
use crate::log::{Coverage, Position};
use crate::placement::REPLICA_COUNT;
use crate::status::{Owners, Roles, SiteReport, SiteScore, Status};
use crate::verdict::{Level, Verdict};
use crate::wire::Purpose;

fn format_version(version: u64) -> String {
    format!("{version:016x}")
}

impl Mesh {
    /// Returns the rules in use.
    pub fn get_rules(&self) -> Arc<RuleSet> {
        self.rules.clone()
    }

    /// Returns the state of this process.
    pub fn get_status(&self) -> Status {
        Status {
            node: self.identity.name.clone(),
            site: self.identity.site_name.clone(),
            ready: self.membership.is_ready() || self.identity.role == Role::Console,
            members_alive: self.membership.view.alive.len(),
            members_enrolled: self.membership.view.enrolled_count,
            rule_version: format_version(self.rules.version()),
        }
    }

    /// Returns the score of `key` at `at_ms` from this site's evidence, or `None` while the node
    /// catches up.
    pub fn get_score(&mut self, key: &Key, at_ms: i64) -> Option<SiteScore> {
        let is_rejoining = !self.tree.has_synchronized && self.membership.view.ready_count > 1;
        if is_rejoining || !self.membership.is_ready() || !self.is_indexed(self.identity.site) {
            return None;
        }
        let score = self.evaluate_visible(Level::Site, |engine, is_visible| {
            Some(engine.get_score(key, at_ms, is_visible)).filter(|_| !engine.is_damaged())
        })??;
        let mut sources: Vec<String> = score
            .sources
            .iter()
            .filter_map(|node| self.find_origin_name(NodeId(*node)))
            .collect();
        sources.sort();
        Some(SiteScore {
            score: score.score,
            sources,
        })
    }

    fn find_origin_name(&mut self, node: NodeId) -> Option<String> {
        self.membership
            .get_name(node)
            .map(str::to_owned)
            .or_else(|| {
                let (log, _) = self
                    .logs
                    .held
                    .iter_site(self.identity.site)
                    .find(|(log, _)| log.origin == node)?;
                Some(self.logs.get_origin(log)?.name.clone())
            })
    }

    fn list_site_names(&self, sites: impl IntoIterator<Item = SiteId>) -> Vec<String> {
        sites
            .into_iter()
            .filter_map(|site| Some(self.directory.sites.get(&site)?.config.name.clone()))
            .collect()
    }

    fn list_member_names(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<String> {
        nodes
            .into_iter()
            .filter_map(|node| self.membership.get_name(node))
            .map(str::to_owned)
            .collect()
    }

    pub(super) fn count_owned_partitions(&self) -> usize {
        self.owner
            .as_ref()
            .map_or(0, |owner| owner.iter_partitions().count())
    }

    /// Whether this node is ready, and outside its site's core.
    pub fn is_peripheral(&self) -> bool {
        self.membership.is_ready() && !self.membership.is_in_core()
    }

    /// Returns this node's roles.
    pub fn get_roles(&self) -> Roles {
        let is_first = self.membership.is_ready() && self.get_role_index() == 0;
        let mirrored = (self.holdings.iter())
            .filter(|(site, holding)| !self.is_own_site(**site) && !holding.is_idle(self.clock_ms))
            .map(|(site, _)| *site);
        let has_uplink = |site: &SiteId| {
            let uplinks = self.subscriptions.find_inbound(*site, Purpose::Uplink);
            uplinks.iter().any(|uplink| self.links.is_active(*uplink))
        };
        Roles {
            tree_root: is_first,
            delegate: self.is_delegate(),
            gateway: is_first && is_vessel_node(&self.identity),
            uplink_sites: self.list_site_names(mirrored.clone().filter(has_uplink)),
            mirrored_sites: self.list_site_names(mirrored),
            owned_partition_count: self.count_owned_partitions(),
        }
    }

    /// Returns the deciders of `key`.
    pub fn get_owners(&self, key: &Key) -> Owners {
        let partition = key.get_partition();
        let deciders = self.membership.view.rank_deciders(key.get_hash());
        Owners {
            partition,
            site_deciders: self.list_member_names(deciders.into_iter().take(REPLICA_COUNT)),
            ring_sites: self.list_site_names(self.find_owners(partition).map(|(site, _)| site)),
            ring_owners: self
                .list_member_names(self.find_owners(partition).filter_map(|(_, node)| node)),
        }
    }

    /// Returns a report of every site on a console, and of its own site on a node.
    pub fn get_fleet(&self) -> Vec<SiteReport> {
        let sites = self
            .directory
            .sites
            .iter()
            .filter(|(id, _)| self.reports_site(**id) && !self.directory.is_retired(**id));
        let mut reports: Vec<SiteReport> = sites
            .map(|(id, site)| {
                let (presence, time_ms) = self.get_contact(*id);
                let rule_version = presence
                    .as_ref()
                    .map(|presence| format_version(presence.rule_version));
                let presence = presence.unwrap_or_default();
                SiteReport {
                    site: site.config.name.clone(),
                    uplink: site.config.uplink,
                    connected: time_ms.is_some_and(|time_ms| self.is_presence_fresh(time_ms)),
                    last_heard_ms: time_ms.map(|time_ms| self.unix_ms - (self.clock_ms - time_ms)),
                    members_alive: presence.members_alive,
                    members_enrolled: presence.members_enrolled,
                    backlog_entries: presence.backlog_entries,
                    rule_version,
                }
            })
            .collect();
        reports.sort_by(|left, right| left.site.cmp(&right.site));
        reports
    }

    /// Returns the ends of the logs of `node` as far as this process holds them or a held verdict
    /// cites them. A revocation that retains these leaves every such verdict standing.
    pub fn get_log_positions(&mut self, site: &str, node: &str) -> Vec<Position> {
        let origin = NodeId::from_names(site, node);
        let held = self.logs.held.clone();
        let mut known: Coverage = held
            .iter()
            .filter(|(log, _)| log.origin == origin)
            .collect();
        self.visit_verdict_entries(&held, |mesh, entry| {
            let cites_origin = |verdict: Verdict| {
                verdict
                    .body
                    .proof
                    .chunks
                    .iter()
                    .any(|proof| proof.chunk.log.origin == origin)
            };
            if Verdict::decode(entry).is_some_and(cites_origin)
                && let Ok(verdict) = Verdict::check(entry, &mut mesh.logs.trust)
            {
                let cited = verdict
                    .facts
                    .iter()
                    .filter(|proven| proven.origin.node == origin);
                cited.for_each(|proven| known.insert_position(proven.fact.source.into()));
            }
        });
        known
            .iter_logs()
            .filter_map(|log| {
                Some(Position {
                    log,
                    sequence: known.get_last_range(log)?.end,
                })
            })
            .collect()
    }
}
