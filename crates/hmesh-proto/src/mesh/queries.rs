//! Questions that the HTTP API asks of the mesh.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_api::{Metric, Metrics, Owners, Roles, SiteReport, Status};
use hmesh_correlate::{Key, RuleSet};
use hmesh_identity::{NodeId, PublicKey, Role, SiteId};
use hmesh_verdict::Verdict;

use super::Mesh;
use crate::context::is_site_status_fresh;
use crate::detect::reporter::reports_site;
use crate::fleet::directory::is_vessel_node;
use crate::fleet::site_status::get_contact;
use crate::log::{Coverage, Position};
use crate::placement::REPLICA_COUNT;
use crate::routing::{find_owners, get_role_index, is_delegate};
use crate::wire::Purpose;

fn format_version(version: u64) -> String {
    format!("{version:016x}")
}

fn build_metrics(values: &[(&'static str, &'static str, u64)]) -> Vec<Metric> {
    values
        .iter()
        .map(|&(name, help, value)| Metric {
            name,
            help,
            value: value as f64,
        })
        .collect()
}

impl Mesh {
    /// Returns the identity of this process.
    pub fn get_identity(&self) -> Arc<hmesh_identity::Identity> {
        self.context.identity.clone()
    }

    /// Whether inputs may start: the rules are the newest of the peers that this node has reached.
    pub fn has_newest_pack(&self) -> bool {
        self.control.has_newest_pack()
    }

    /// Whether this process knows the operators' commands. One with an empty disk needs a peer for that.
    pub fn has_fleet_records(&self) -> bool {
        self.control.has_fleet_records()
    }

    /// Returns the lowest issue time of a new rule pack, if the pack in use is dated in the future.
    pub fn find_min_issue_ms(&self) -> Option<i64> {
        self.control.find_min_issue_ms(&self.context)
    }

    /// Returns [`crate::ControlStatus::min_block_issue_ms`].
    pub fn find_min_block_issue_ms(&self) -> Option<i64> {
        (self.control.find_min_block_issue_ms(&self.context))
            .max(self.responses.find_min_issue_ms())
    }

    /// Returns the blocks and unblocks, or `None` if one cannot be read from the disk.
    pub fn read_blocks(&mut self) -> Option<crate::BlockSnapshot> {
        let mut snapshot = self.control.read_blocks(&mut self.context)?;
        self.responses.extend_snapshot(&self.context, &mut snapshot);
        Some(snapshot)
    }

    /// Whether [`Self::read_blocks`] has the automatic blocks of the peers that this process reaches.
    /// One that started with an empty disk also needs all blocks of the shore.
    pub fn has_automatic_blocks(&self) -> bool {
        self.responses.has_blocks(&self.context) && !self.context.directory.awaits_shore_blocks
    }

    /// Returns a number that changes with [`Self::list_shared_annotations`], or `None` while those are being read.
    pub fn get_shared_annotation_version(&self) -> Option<u64> {
        self.responses.get_annotation_version()
    }

    /// Returns the valid annotations in the held response logs.
    pub fn list_shared_annotations(&self) -> Vec<Arc<crate::SharedAnnotation>> {
        self.responses.list_annotations()
    }

    /// Returns the names of the known vessels.
    pub fn list_vessel_names(&self) -> Vec<String> {
        let directory = &self.context.directory;
        self.list_site_names(
            directory
                .sites
                .keys()
                .copied()
                .filter(|site| directory.is_vessel(*site)),
        )
    }

    /// Returns the time, as of the last input, by which blocks end.
    pub fn get_fleet_time_ms(&self) -> i64 {
        self.context.get_fleet_time_ms()
    }

    /// Returns the retention period.
    pub fn get_retention_ms(&self) -> i64 {
        self.context.config.get_retention_ms()
    }

    /// Returns what an operator's command needs to know of this process. A node may need a few seconds
    /// after the first call to find that it is not cut off.
    pub fn poll_control_status(&mut self) -> crate::ControlStatus {
        let reaches_other_sites = self.route_check.poll_contact(&self.context);
        (self.control).get_status(
            &self.context,
            reaches_other_sites,
            self.find_min_block_issue_ms(),
        )
    }

    /// Returns [`crate::ControlStatus::confirmed_ms`], without starting a route check.
    pub fn get_confirmed_ms(&self) -> Option<i64> {
        self.control.find_confirmed_ms(&self.context)
    }

    /// Returns the `proof` of an alert with a signed pack that has its rule, for [`crate::import_pack`].
    pub fn export_proof(&mut self, proof: Vec<u8>) -> Vec<u8> {
        self.control.export_proof(&mut self.context, proof)
    }

    /// Returns the signed revocations, for [`crate::import_revocations`].
    pub fn export_revocations(&mut self) -> Vec<u8> {
        self.control.export_revocations(&mut self.context)
    }

    /// Returns the reason for which the disk budgets make this node refuse events, if any.
    pub fn check_space(&self) -> Result<(), crate::SubmitError> {
        self.retention.check_space(&self.context)
    }

    /// Whether the site's peers lack so much of this node's evidence that the driver must not call
    /// [`Self::submit_observations`] yet. That lasts at most a few seconds at a time.
    pub fn is_replication_behind(&self) -> bool {
        self.backpressure.is_window_full()
    }

    /// Returns how far the wall clock is ahead of most peers' clocks, or 0 if it is not known to be wrong.
    pub fn get_clock_error_ms(&self) -> i64 {
        crate::query::diagnosis::find_clock_error_ms(&self.context).unwrap_or(0)
    }

    /// Whether this node is an archive that still lacks history which its disk budget would hold.
    pub fn is_copying_history(&self) -> bool {
        self.retention.is_copying_history(&self.context)
    }

    /// Sets the size of the files that share the disk budget with the storage.
    pub fn set_external_bytes(&mut self, byte_count: u64) {
        self.context.logs.history.external_bytes = byte_count;
    }

    /// Returns the rules in use.
    pub fn get_rules(&self) -> Arc<RuleSet> {
        self.context.rules.clone()
    }

    /// Whether a peer has sent this console all the annotations that it had.
    pub fn has_annotations(&self) -> bool {
        crate::control::annotations::has_annotations(&self.replicator)
    }

    /// Returns some stored annotations that are not in `read`, and adds their positions to it.
    /// Each comes with the keys of its signer and of that signer's site authority.
    pub fn read_annotations(&mut self, read: &mut Coverage) -> Vec<(Vec<u8>, Vec<PublicKey>)> {
        crate::control::annotations::read_annotations(&mut self.context, read)
    }

    /// Like [`Self::read_annotations`], for the entries whose signer's history is void.
    pub fn read_voided_annotations(&mut self, read: &mut Coverage) -> Vec<Vec<u8>> {
        crate::control::annotations::read_voided_annotations(
            &mut self.context,
            |context, origin| self.control.is_history_void(context, origin),
            read,
        )
    }

    /// Returns the keys whose whole history is void, once the revocations have been compared with a peer's.
    pub fn list_voided_keys(&self) -> Option<BTreeSet<PublicKey>> {
        self.control.list_voided_keys()
    }

    /// Whether this fleet issued `certificate`, and a revocation in force voids its key's history.
    pub fn is_history_void(&mut self, certificate: &hmesh_identity::Certificate) -> bool {
        let identity = self.context.logs.trust.verify_certificate(certificate);
        identity.is_some_and(|identity| self.control.is_history_void(&self.context, &identity))
    }

    /// Returns the verdict at `position`, if it is stored.
    pub fn read_verdict(&mut self, position: Position) -> Option<Vec<u8>> {
        self.context.logs.read_entry(position)
    }

    /// Returns the state of this process.
    pub fn get_status(&self) -> Status {
        Status {
            node: self.context.identity.name.clone(),
            site: self.context.identity.site_name.clone(),
            ready: (self.context.membership.is_ready() || self.context.directory.is_console_ready)
                && !self.context.is_excluded(),
            problems: self.diagnosis.iter_problems().cloned().collect(),
            members_alive: self.context.membership.view.alive_count,
            members_enrolled: self.context.membership.view.enrolled_count,
            rule_version: format_version(self.context.rules.version()),
        }
    }

    /// Returns the holder to which this node would forward `lookup` about its own site.
    pub fn find_holder(&self, lookup: &crate::Lookup) -> Option<NodeId> {
        crate::query::lookup::find_holder(
            &self.context,
            &self.replicator,
            self.context.identity.site,
            lookup,
        )
    }

    /// Returns the process whose alert store answers this one's clients, or `None` while that is unknown.
    pub fn find_alert_store(&mut self) -> Option<NodeId> {
        self.alert_store = crate::query::lookup::find_alert_store(&self.context, self.alert_store);
        self.alert_store
    }

    /// Whether this node forwards alerts to outputs.
    pub fn has_outputs(&self) -> bool {
        self.context.config.has_outputs
    }

    pub(super) fn find_origin_name(&mut self, node: NodeId) -> Option<String> {
        self.context
            .membership
            .get_name(node)
            .map(str::to_owned)
            .or_else(|| {
                let (log, _) = self
                    .context
                    .logs
                    .held
                    .iter_site(self.context.identity.site)
                    .find(|(log, _)| log.origin == node)?;
                Some(self.context.logs.get_origin(log)?.name.clone())
            })
    }

    fn list_site_names(&self, sites: impl IntoIterator<Item = SiteId>) -> Vec<String> {
        sites
            .into_iter()
            .filter_map(|site| Some(self.context.directory.sites.get(&site)?.config.name.clone()))
            .collect()
    }

    fn list_member_names(&self, nodes: impl IntoIterator<Item = NodeId>) -> Vec<String> {
        nodes
            .into_iter()
            .filter_map(|node| self.context.membership.get_name(node))
            .map(str::to_owned)
            .collect()
    }

    pub(super) fn count_owned_partitions(&self) -> usize {
        self.ring
            .get_owner()
            .map_or(0, |owner| owner.iter_partitions().count())
    }

    /// Whether this node is ready, and neither a holder nor an owner.
    pub fn is_peripheral(&self) -> bool {
        self.context.membership.is_ready() && !self.context.membership.has_role()
    }

    /// Whether this node lists its site's alerts from its own store, and not from a holder's.
    pub fn lists_verdicts(&self) -> bool {
        self.context.lists_verdicts()
    }

    /// Returns this node's roles.
    pub fn get_roles(&self) -> Roles {
        let is_first = self.context.membership.is_ready() && get_role_index(&self.context) == 0;
        let mirrored = (self.replicas.iter_replicas())
            .filter(|(site, replica)| {
                !self.context.is_own_site(**site) && !replica.is_idle(self.context.clock_ms)
            })
            .map(|(site, _)| *site);
        let has_uplink = |site: &SiteId| {
            let uplinks = self.replicator.find_inbound(*site, Purpose::Uplink);
            uplinks
                .iter()
                .any(|uplink| self.context.links.is_active(*uplink))
        };
        Roles {
            tree_root: is_first,
            leaf: self.context.is_leaf(),
            delegate: is_delegate(&self.context),
            gateway: is_first && is_vessel_node(&self.context.identity),
            uplink_sites: self.list_site_names(mirrored.clone().filter(has_uplink)),
            mirrored_sites: self.list_site_names(mirrored),
            owned_partition_count: self.count_owned_partitions(),
        }
    }

    /// Returns the deciders of `key`.
    pub fn get_owners(&self, key: &Key) -> Owners {
        let partition = key.get_partition();
        let deciders = self.context.membership.view.rank_deciders(key.get_hash());
        Owners {
            partition,
            site_deciders: self.list_member_names(deciders.into_iter().take(REPLICA_COUNT)),
            ring_sites: self
                .list_site_names(find_owners(&self.context, partition).map(|(site, _)| site)),
            ring_owners: self.list_member_names(
                find_owners(&self.context, partition).filter_map(|(_, node)| node),
            ),
        }
    }

    /// On a vessel that has no uplink, returns the number of entries that wait for one.
    fn count_outage_entries(&self) -> Option<u64> {
        (self.shore_contact.count_outage_entries(&self.context))
            .filter(|_| is_vessel_node(&self.context.identity))
    }

    /// Returns a report of every site on a console, and of its own site on a node.
    pub fn get_fleet(&self) -> Vec<SiteReport> {
        let mut reports = self.list_evidence_sites();
        reports.retain(|report| !report.is_retired);
        reports
    }

    /// Returns [`Self::get_fleet`] and the retired sites, whose mirrors keep their evidence.
    pub fn list_evidence_sites(&self) -> Vec<SiteReport> {
        let sites = self.context.directory.sites.iter();
        let sites = sites.filter(|(id, _)| reports_site(&self.context, **id));
        let mut reports: Vec<SiteReport> = sites
            .map(|(id, site)| {
                let (site_status, time_ms) = get_contact(&self.context, &self.replicator, *id);
                let rule_version = site_status
                    .as_ref()
                    .map(|site_status| format_version(site_status.rule_version));
                let site_status = site_status.unwrap_or_default();
                let health = self.health.get_report(id).cloned().unwrap_or_default();
                SiteReport {
                    site: site.config.name.clone(),
                    uplink: site.config.uplink,
                    is_retired: self.context.directory.is_retired(*id),
                    connected: time_ms
                        .is_some_and(|time_ms| is_site_status_fresh(&self.context, time_ms)),
                    last_heard_ms: time_ms
                        .map(|time_ms| self.context.unix_ms - (self.context.clock_ms - time_ms)),
                    members_alive: site_status.members_alive,
                    members_enrolled: site_status.members_enrolled,
                    backlog_entries: self
                        .count_outage_entries()
                        .unwrap_or(site_status.backlog_entries),
                    uplink_usage: self.uplink_budget.get_usage(*id, self.context.unix_ms),
                    rule_version,
                    health: match self.context.identity.role {
                        Role::Console => {
                            let (context, name) = (&self.context, &site.config.name);
                            let undelivered =
                                (self.control).list_undelivered_renewals(context, name, &health);
                            (health.with_problems(self.diagnosis.list_site_problems(*id)))
                                .with_problems(undelivered)
                        }
                        _ => health,
                    },
                }
            })
            .collect();
        reports.sort_by(|left, right| left.site.cmp(&right.site));
        reports
    }

    /// Returns the ends of the logs of `node` as far as this process holds them or a held verdict
    /// cites them. A revocation that retains these leaves every such verdict standing. Positions that
    /// are already revoked are left out.
    pub fn get_log_positions(&mut self, site: &str, node: &str) -> Vec<Position> {
        let origin = NodeId::from_names(site, node);
        let held = self.context.logs.held.clone();
        let mut known: Coverage = held
            .iter()
            .filter(|(log, _)| log.origin == origin)
            .collect();
        self.context
            .logs
            .visit_verdict_entries(&held, |trust, entry| {
                let cites_origin = |verdict: &Verdict| {
                    verdict
                        .body
                        .proof
                        .chunks
                        .iter()
                        .any(|proof| proof.chunk.log.origin == origin)
                };
                if let Some(verdict) = Verdict::decode(entry).ok().filter(cites_origin)
                    && let Ok(verdict) = verdict.verify(trust)
                {
                    let cited = verdict
                        .facts
                        .iter()
                        .filter(|proven| proven.origin.node == origin && !proven.is_revoked);
                    cited.for_each(|proven| known.insert_position(proven.fact.source.into()));
                }
            });
        known.subtract(&self.context.logs.revoked);
        known.iter_log_ends().collect()
    }

    /// Returns the current metrics.
    #[rustfmt::skip]
    pub fn get_metrics(&self) -> Metrics {
        let (counts, view) = (&self.context.counters, &self.context.membership.view);
        let storage = self.context.logs.storage.get_status();
        let get_age_seconds = |time_ms: Option<i64>| time_ms.map_or(0, |time_ms| self.context.unix_ms.saturating_sub(time_ms).max(0) as u64 / 1000);
        let watch_count = self.ring.get_owner().map_or(0, |owner| owner.summaries.get_watches().count_watches());
        let outage_entries = self.count_outage_entries().filter(|_| get_role_index(&self.context) == 0);
        let counters = build_metrics(&[
            ("contributions_submitted", "Contributions made from this node's events", counts.submitted_contributions),
            ("contributions_withheld", "Contributions that flood thinning kept on this node", counts.withheld_contributions),
            ("contributions_merged", "Contributions added from held logs", counts.merged_contributions),
            ("records_duplicate", "Received records that added nothing", counts.duplicate_records),
            ("feed_live_facts", "Live contributions to watched keys received as a ring owner", counts.feed_facts[0]),
            ("feed_backlog_facts", "Old or flooded contributions to watched keys received as a ring owner", counts.feed_facts[1]),
            ("signature_checks", "Chunk heads checked", self.context.logs.signature_check_count),
            ("signature_failures", "Chunk heads that proved false", self.context.logs.invalid_signature_count),
            ("evaluations", "Exact evaluations of candidate episodes", counts.evaluations),
            ("verdicts_decided", "Verdicts written by this node", counts.verdicts),
            ("findings_decided", "Findings written by this node", counts.findings),
            ("preview_record_bytes", "Bytes of summaries that this gateway has sent ahead of its waiting evidence", counts.preview_record_bytes),
            ("preview_facts", "Facts that it has sent ahead because a ring owner watches their key", counts.preview_facts),
            ("preview_chunks", "Chunks that it has sent ahead because a ring owner needs their proof", counts.requested_chunks),
            ("proof_requests", "Requests for proofs received as a holder", counts.proof_requests),
            ("head_requests", "Proofs that had to wait for a signature from a vessel", counts.head_requests),
            ("feed_records", "Summaries and their changes received as a ring owner", counts.feed_records),
            ("watches_started", "Episodes whose facts this node has requested as a ring owner", counts.watches),
            ("watches_suspended", "Watches without a witness that this ring owner has ended to save memory", counts.suspended_watches),
            ("grafts", "Repairs of the broadcast through a lazy peer", counts.grafts),
            ("link_failures", "Connections and dials that failed", counts.link_failures),
            ("suspicions", "Members that this node found silent", self.context.membership.suspicion_count),
            ("demotions", "Times that this node has declared itself slow, or its site congested", self.context.membership.demotion_count),
            ("stalls", "Times that this process was not scheduled in time", counts.stalls),
            ("storage_deleted_entries", "Log entries deleted because they expired or were left to the archives", counts.deleted_entries),
            ("storage_corrupt_records", "Damaged records found on this disk", storage.corrupt_record_count),
        ]);
        let mut gauges = build_metrics(&[
            ("ready", "1 once the node has caught up", self.get_status().ready.into()),
            ("members_alive", "Members of the site that are not dead", view.alive_count as u64),
            ("members_enrolled", "Enrolled members of the site", view.enrolled_count as u64),
            ("storage_entries", "Log entries that this node holds", self.context.logs.held.count_entries()),
            ("links", "Open connections and dials", self.context.links.len() as u64),
            ("replication_unconfirmed_entries", "Recent entries of this node that fewer than two peers have confirmed; 0 unless it is busy", self.backpressure.count_unconfirmed_entries()),
            ("candidates", "Episodes that wait for a decision or are masked", self.decider.count_candidates() as u64),
            ("owned_partitions", "Ring partitions that this node owns", self.count_owned_partitions() as u64),
            ("ring_loading", "1 while this ring owner lacks a site's summaries, or has yet to evaluate some or to fetch their facts", self.ring.check_summaries(|summaries| summaries.is_loading(&self.context)).into()),
            ("uplink_backlog_entries", "Entries that wait for the satellite link", self.replicator.count_uplink_backlog().max(outage_entries.unwrap_or(0))),
            ("uplink_budget_used_bytes", "On a metered vessel, its satellite traffic of this UTC day", (self.uplink_budget.get_usage(self.context.identity.site, self.context.unix_ms)).map_or(0, |usage| usage.used_bytes)),
            ("uplink_budget_exhausted", "1 while evidence waits for the next day's budget", self.uplink_budget.is_exhausted(&self.context).into()),
            ("uplink_contact_age_seconds", "On a vessel, the time since the shore was last heard", get_age_seconds(self.shore_contact.get_contact_ms())),
            ("watches", "Undecided episodes that this ring owner cannot rule out from the summaries", watch_count as u64),
            ("evidence_age_seconds", "How far back the stored evidence reaches", get_age_seconds(storage.oldest_evidence_ms)),
            ("storage_used_bytes", "Size of the data directory", storage.used_bytes + self.context.logs.history.external_bytes),
            ("storage_budget_bytes", "The disk budget", self.context.config.get_disk_budget_bytes()),
            ("storage_full", "1 while this node or its site's archives have no room for events", self.check_space().is_err().into()),
            ("storage_filling_seconds", "Time until this archive is full; 0 unless that is predicted", self.retention.predict_full_ms(&self.context).unwrap_or(0) as u64 / 1000),
            ("archive", "1 if this node keeps its site's logs for the whole retention period", self.context.membership.is_archive().into()),
            ("leaf", "1 if this node keeps only its own logs, and leaves its site's to the holders", self.context.is_leaf().into()),
            ("history_complete", "1 if this node has all of its site's evidence that has not expired", self.context.logs.has_history_from(i64::MIN).into()),
            ("storage_failing", "1 while the disk refuses writes", self.context.durability.failure.is_some().into()),
        ]);
        gauges.push(Metric { name: "timeout_slack_seconds", help: "Time added to failure timeouts because of overload", value: self.context.links.slack_ms as f64 / 1000.0 });
        let mut drops = counts.drops.clone();
        drops.extend(Some(("message_oversized", self.context.links.oversized_count)).filter(|(_, count)| *count > 0));
        Metrics { counters, gauges, drops }
    }
}
