//! The state of one process, and the order in which its roles run.

mod bulk;
mod deferred_lookups;
mod dispatch;
mod history;
mod inputs;
mod invariants;
mod queries;
mod repeats;
mod scores;
mod signals;

use std::sync::Arc;

use hmesh_api::{Health, NetworkCommand, Now, Output, ProcessorTime, Scope};
use hmesh_correlate::RuleSet;
use hmesh_identity::{Credentials, Identity, Role};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::bulk::BulkWork;
use crate::config::MeshConfig;
use crate::context::{Context, ReportQueue};
use crate::control::Control;
use crate::control::annotations::reconcile_annotations;
use crate::control::responses::{Responses, VerdictCopier, reconcile_response_subscriptions};
use crate::detect::abandoned_searches::AbandonedSearches;
use crate::detect::alert_evidence::EvidenceRepair;
use crate::detect::attestation::Attester;
use crate::detect::decider::{Decider, Tier, get_engine};
use crate::detect::proof_server::ProofServer;
use crate::detect::replicas::Replicas;
use crate::detect::reporter::{Reporter, get_revocation_marker, reports_site};
use crate::fleet::congestion::Congestion;
use crate::fleet::decider_progress::broadcast_progress;
use crate::fleet::directory::is_vessel_node;
use crate::fleet::member_lists::MemberLists;
use crate::fleet::preview::{PreviewRelay, PreviewSender, prepare_summaries};
use crate::fleet::ring::{Notifier, RingOwner};
use crate::fleet::route_check::RouteCheck;
use crate::fleet::site_status::{send_site_status, send_uplink_site_status};
use crate::fleet::summaries::SummaryServer;
use crate::fleet::uplink::{Gateway, ShoreContact, UplinkBudget, announce_reached_sites};
use crate::fleet::{
    announce_changes, load_directory, reconcile_console, reconcile_replicas, reconcile_shore_links,
    store_directory,
};
use crate::link::LOOPBACK;
use crate::log::Coverage;
use crate::query::announcements::Announcements;
use crate::query::diagnosis::Diagnosis;
use crate::query::health::HealthReports;
use crate::query::host_search::HostSearch;
use crate::query::lookup::{CopyFinder, CopyParts, Lookups};
use crate::site::backpressure::Backpressure;
use crate::site::completeness::CompletenessTracker;
use crate::site::flood_backup::{BackupHolder, BackupWriter, FilterRecovery, FilterStore};
use crate::site::lag::LagMonitor;
use crate::site::membership::MIN_LATENESS_MS;
use crate::site::membership::probe::Demotion;
use crate::site::origin::Origin;
use crate::site::replication::Replicator;
use crate::site::retention::Retention;
use crate::site::tree::{Tree, broadcast_suspicion, select_parent};
use crate::storage::Storage;
use crate::timer::{Timer, TimerTable};
use crate::wire::Priority;

/// Roles are reconciled at any wake-up this long after the last pass, and at the latest after
/// [`RECONCILE_DEADLINE_MS`]. A node that receives traffic therefore needs no timer for it.
const RECONCILE_INTERVAL_MS: i64 = 120;
const RECONCILE_DEADLINE_MS: i64 = 250;
/// The shortest interval between passes, which bounds their cost during a burst of changes.
const RECONCILE_SPACING_MS: i64 = 25;
const MEMBERS_STATE: &str = "members";
const BUDGETS_STATE: &str = "budgets";

/// The protocol state of one node or console.
///
/// The driver repeats three steps:
///
/// 1. Pass inputs to the `handle_*` and `submit_*` methods.
/// 2. Call [`Mesh::poll_output`] until it returns `None`, and act on each output.
/// 3. Wait for the next input, or until [`Mesh::poll_timeout`] and call [`Mesh::handle_timeout`].
pub struct Mesh {
    pub(crate) context: Context,
    // The parts, from the lowest to the highest.
    pub(crate) replicas: Replicas,
    pub(crate) origin: Origin,
    pub(crate) replicator: Replicator,
    pub(crate) control: Control,
    pub(crate) responses: Responses,
    verdict_copier: VerdictCopier,
    pub(crate) tree: Tree,
    pub(crate) backpressure: Backpressure,
    pub(crate) lag_monitor: LagMonitor,
    completeness: CompletenessTracker,
    pub(crate) backup_writer: BackupWriter,
    pub(crate) backup_holder: BackupHolder,
    pub(crate) filter_store: FilterStore,
    pub(crate) filter_recovery: FilterRecovery,
    pub(crate) route_check: RouteCheck,
    pub(crate) gateway: Gateway,
    congestion: Congestion,
    member_lists: MemberLists,
    pub(crate) shore_contact: ShoreContact,
    pub(crate) uplink_budget: UplinkBudget,
    pub(crate) feed_server: SummaryServer,
    pub(crate) ring: RingOwner,
    pub(crate) notifier: Notifier,
    attester: Attester,
    pub(crate) preview_sender: PreviewSender,
    pub(crate) preview_relay: PreviewRelay,
    pub(crate) proof_server: ProofServer,
    pub(crate) evidence_repair: EvidenceRepair,
    abandoned_searches: AbandonedSearches,
    pub(crate) decider: Decider,
    pub(crate) reporter: Reporter,
    pub(crate) retention: Retention,
    pub(crate) lookups: Lookups,
    pub(crate) copy_finder: CopyFinder,
    pub(crate) diagnosis: Diagnosis,
    pub(crate) health: HealthReports,
    announcements: Announcements,
    pub(crate) host_search: HostSearch,

    timers: TimerTable,
    reconciled_ms: i64,
    has_new_input: bool,
    has_unfinished_work: bool,
    bulk: BulkWork,
    score_requests: std::collections::VecDeque<scores::ScoreRequest>,
    deferred_lookups: deferred_lookups::DeferredLookups,
    /// The last result of [`Mesh::find_alert_store`].
    alert_store: Option<hmesh_identity::NodeId>,
}

impl Mesh {
    /// Recovers from `storage` and starts looking for peers. `rules` apply until an operator has
    /// published a pack. `reported` holds the verdicts that need no [`Output::Verdict`] again.
    /// `seed` must differ at every start: log epochs derive from it.
    pub fn new(
        config: MeshConfig,
        credentials: Credentials,
        rules: Arc<RuleSet>,
        storage: Box<dyn Storage>,
        reported: Coverage,
        seed: [u8; 32],
        now: Now,
    ) -> Mesh {
        let mut random = ChaCha8Rng::from_seed(seed);
        let timers = TimerTable::new(&mut random);
        let mut context = Context::new(config, credentials, rules, storage, random, now);
        context.logs.own_identity = Some(Identity::clone(&context.identity));
        let completeness = CompletenessTracker::load(&mut context);
        let mut mesh = Mesh {
            completeness,
            control: Control::new(context.rules.clone()),
            retention: Retention::new(&mut context),
            origin: Origin::new(&mut context),
            replicator: Replicator::load(&mut context),
            backup_holder: BackupHolder::load(&mut context),
            filter_store: FilterStore::load(&mut context),
            filter_recovery: FilterRecovery::default(),
            uplink_budget: UplinkBudget::load(&mut context),
            decider: Decider::load(&mut context),
            context,
            replicas: Replicas::default(),
            responses: Responses::default(),
            verdict_copier: VerdictCopier::default(),
            tree: Tree::default(),
            backpressure: Backpressure::default(),
            lag_monitor: LagMonitor::default(),
            backup_writer: BackupWriter::default(),
            route_check: RouteCheck::default(),
            gateway: Gateway::default(),
            shore_contact: ShoreContact::default(),
            feed_server: SummaryServer::default(),
            ring: RingOwner::default(),
            attester: Attester::default(),
            notifier: Notifier::default(),
            preview_sender: PreviewSender::default(),
            preview_relay: PreviewRelay::default(),
            proof_server: ProofServer::default(),
            member_lists: MemberLists::default(),
            congestion: Congestion::default(),
            evidence_repair: EvidenceRepair::default(),
            abandoned_searches: AbandonedSearches::default(),
            reporter: Reporter::default(),
            lookups: Lookups::default(),
            copy_finder: CopyFinder::default(),
            diagnosis: Diagnosis::default(),
            health: HealthReports::default(),
            announcements: Announcements::default(),
            host_search: HostSearch::default(),
            timers,
            reconciled_ms: -RECONCILE_INTERVAL_MS,
            has_new_input: true,
            has_unfinished_work: true,
            bulk: BulkWork::default(),
            score_requests: Default::default(),
            deferred_lookups: Default::default(),
            alert_store: None,
        };
        mesh.recover_state(&reported);
        // This needs the revocations. Without it, the first subscribers would get expired verdicts.
        mesh.retention.read_receipts(&mut mesh.context.logs);
        mesh
    }

    /// Schedules an [`Output::Verdict`] for each stored verdict that is not in `reported`.
    pub fn report_stored(&mut self, reported: &Coverage) {
        self.replicas.verdicts.reset_committed(reported.clone());
        self.queue_stored_reports(reported, ReportQueue::Backlog);
        if self.context.logs.trust.revocations.is_empty() {
            return;
        }
        let queue = if !reported.contains(get_revocation_marker(&self.context)) {
            // The alerts may come from a backup that precedes a revocation.
            ReportQueue::Revocation
        } else if self.context.identity.role == Role::Node {
            // The episodes of voided evidence may have been undecided when the node stopped.
            ReportQueue::Reopening
        } else {
            return;
        };
        let mut unreported = self.context.logs.held.clone();
        unreported.subtract(reported);
        self.queue_stored_reports(&unreported, queue);
    }

    /// Reports that every [`Output::Verdict`] so far is durable. A console gives receipts only for those.
    pub fn handle_verdicts_committed(&mut self) {
        self.replicas.verdicts.commit_submissions();
    }

    fn queue_stored_reports(&mut self, reported: &Coverage, queue: ReportQueue) {
        let held = &self.context.logs.held;
        let mut unreported: Coverage = held
            .iter()
            .filter(|(log, _)| log.stream.is_verdict() && reports_site(&self.context, log.site))
            .collect();
        unreported.subtract(reported);
        if queue == ReportQueue::Revocation {
            unreported.insert_position(get_revocation_marker(&self.context));
        }
        // What storage returns may exist only in the page cache, so it too waits for a sync.
        self.context.durability.next_batch.verdicts[queue as usize] = unreported;
        self.context.schedule_sync(0);
    }

    fn recover_state(&mut self, reported: &Coverage) {
        load_directory(&mut self.context);
        self.responses.load_refill_state(&mut self.context);
        self.control.load_control(&mut self.context);
        self.route_signals();
        self.responses.reload_logs(&self.context);
        self.report_stored(reported);
        if is_vessel_node(&self.context.identity) {
            self.shore_contact.load_report(&mut self.context);
        }
        if self.context.identity.role == Role::Node {
            self.context.membership.ping_contacts();
            let members = self.context.load_state(MEMBERS_STATE);
            self.context
                .membership
                .merge_members(members, &mut self.context.logs.trust);
            let budgets = self.context.load_state(BUDGETS_STATE);
            self.context.membership.restore_budgets(budgets);
            self.context.membership.refresh_view();
            // A node without peers must not refuse its first request.
            self.control.check_newest_pack(&self.context);
            for site in self.context.directory.list_sites() {
                if self.context.is_own_site(site)
                    || self.context.logs.held.iter_site(site).next().is_some()
                {
                    self.replicas.open_replica(&mut self.context, site);
                }
            }
            self.ring.reset_owner(&mut self.context);
            self.origin.recover_repeat_filter(&mut self.context);
            self.origin.recover_withheld_logs(&mut self.context);
            self.route_signals();
        }
    }

    /// Every input starts with this.
    pub(crate) fn advance_clock(&mut self, now: Now) {
        self.route_signals();
        let last_input_ms = (self.context.clock).convert_to_monotonic(self.context.clock_ms);
        if now.monotonic_ms - last_input_ms >= MIN_LATENESS_MS {
            let lateness_ms = now.monotonic_ms - self.poll_timeout();
            self.context.membership.record_lateness(lateness_ms);
        }
        self.context
            .advance_clock(now, self.reconciled_ms + RECONCILE_DEADLINE_MS);
        self.bulk.observe_time(self.context.clock_ms);
        self.has_new_input = true;
    }

    /// Reports the thread's totals, before an input at `now`. Without a report every 100 ms, a delay
    /// that this node's own work has caused can pass for a slow host.
    pub fn record_processor_time(&mut self, now: Now, time: ProcessorTime) {
        (self.context.membership.processor).record_reading(now.monotonic_ms, time);
    }

    /// Reports the bytes that this process has sent to other sites and received from them since its start,
    /// including all headers. They count against a vessel's daily budget.
    pub fn record_wan_bytes(&mut self, byte_count: u64) {
        self.uplink_budget.set_wan_bytes(byte_count);
    }

    /// Reports that the time of [`Mesh::poll_timeout`] has come.
    pub fn handle_timeout(&mut self, now: Now) {
        self.advance_clock(now);
    }

    /// Returns the monotonic time at which [`Mesh::handle_timeout`] is due.
    pub fn poll_timeout(&self) -> i64 {
        let reconcile_delay_ms = if self.context.is_reconciliation_requested {
            RECONCILE_SPACING_MS
        } else {
            RECONCILE_DEADLINE_MS
        };
        let deadlines = [
            (self.has_unfinished_work || self.has_new_input).then_some(self.context.clock_ms),
            self.bulk.poll_timeout(),
            self.ring.poll_timeout(),
            (self.context.busy_deciders).poll_timeout(self.context.links.slack_ms),
            self.backpressure.poll_timeout(),
            self.context.links.get_next_flush_ms(),
            self.context.membership.poll_timeout(),
            self.context.durability.poll_timeout(),
            self.replicas.partial.poll_timeout(),
            self.decider
                .poll_timeout()
                .filter(|_| self.context.membership.is_ready()),
        ];
        let due_ms = deadlines
            .into_iter()
            .flatten()
            .fold(self.reconciled_ms + reconcile_delay_ms, i64::min);
        self.context
            .clock
            .convert_to_monotonic(due_ms.max(self.context.clock_ms + 1))
    }

    /// Returns the next thing that the driver must do.
    pub fn poll_output(&mut self, now: Now) -> Option<Output> {
        loop {
            if std::mem::take(&mut self.has_new_input) {
                self.context.unix_ms = now.unix_ms;
                self.run_roles();
            }
            if let Some((address, payload)) = self.context.membership.datagrams.pop() {
                return Some(Output::Network(NetworkCommand::Probe {
                    address,
                    scope: Scope::Site,
                    payload,
                }));
            }
            match self.context.links.commands.pop_front() {
                Some(NetworkCommand::Send {
                    connection: LOOPBACK,
                    payload,
                    ..
                }) => {
                    // Its consequences wait for the next timeout, so that the driver keeps its turn.
                    self.dispatch_message(LOOPBACK, &payload);
                    self.has_unfinished_work = true;
                }
                Some(NetworkCommand::Close {
                    connection: LOOPBACK,
                }) => {}
                Some(command) => return Some(Output::Network(command)),
                None => return self.context.outputs.pop_front(),
            }
        }
    }

    fn split_copy_finder(&mut self) -> (&mut CopyFinder, CopyParts<'_>) {
        let parts = CopyParts {
            context: &mut self.context,
            replicas: &mut self.replicas,
            origin: &mut self.origin,
            filter_recovery: &mut self.filter_recovery,
            gateway: &self.gateway,
            ring: &mut self.ring,
            lag_monitor: &mut self.lag_monitor,
            health_reports: self.health.get_reports(),
        };
        (&mut self.copy_finder, parts)
    }

    /// Runs once after each batch of inputs.
    fn run_roles(&mut self) {
        self.route_signals();
        self.context.membership.handle_timeout();
        let accuser = self.context.identity.node;
        for suspect in std::mem::take(&mut self.context.membership.accusations) {
            broadcast_suspicion(&mut self.context, &self.replicator, suspect, accuser, None);
        }
        self.replicas.queued_candidate_count = self.decider.count_queued_candidates();
        self.has_unfinished_work = self.replicas.run_index_work(&mut self.context)
            | self.ring.run_owner_work(&mut self.context);
        self.run_bulk_slices();
        self.decider
            .collect_candidates(&self.context, &mut self.replicas, &mut self.ring);
        self.context.is_reconciliation_requested |= self.context.membership.is_view_stale();
        let spacing_ms = if self.context.is_reconciliation_requested {
            RECONCILE_SPACING_MS
        } else {
            RECONCILE_INTERVAL_MS
        };
        if self.context.clock_ms - self.reconciled_ms >= spacing_ms {
            self.reconciled_ms = self.context.clock_ms;
            self.reconcile_roles();
            self.run_periodic_tasks();
        }
        (self.decider).release_held_episodes(&mut self.context, &mut self.ring);
        if self.context.membership.is_ready() {
            if let Some(progress) = self.decider.poll_progress(&mut self.context, &self.ring) {
                let parts = (&self.replicator, &self.feed_server);
                broadcast_progress(&mut self.context, parts, None, progress.into());
            }
            self.decider.run_due_decisions(
                &mut self.context,
                &mut self.replicas,
                &self.replicator,
                &mut self.ring,
            );
            self.route_signals();
        }
        // An evaluation that needs more than one slice continues as the engine's deferred work.
        self.has_unfinished_work |= [Tier::Site, Tier::Ring].into_iter().any(|level| {
            get_engine(&self.context, &mut self.replicas, &mut self.ring, level)
                .is_some_and(|engine| engine.has_work())
        });
        self.decider
            .collect_candidates(&self.context, &mut self.replicas, &mut self.ring);
        self.start_deferred_lookups();
        self.has_unfinished_work |=
            self.lookups
                .run_slice(&mut self.context, &mut self.replicas, &mut self.ring);
        let (finder, mut parts) = self.split_copy_finder();
        self.has_unfinished_work |= finder.run_slice(&mut parts);
        self.has_unfinished_work |=
            (self.verdict_copier).run_slice(&mut self.context, &mut self.responses);
        self.route_signals();
        self.has_unfinished_work |= self.replicas.run_partial_work(&mut self.context);
        self.has_unfinished_work |= self.responses.run_slice(&mut self.context);
        self.has_unfinished_work |= self.run_score_slice()
            | (self.preview_sender).run_slice(
                &mut self.context,
                &mut self.replicas,
                &mut self.feed_server,
            )
            | (self.preview_relay).run_slice(&mut self.context, &mut self.feed_server);
        self.has_unfinished_work |= self.proof_server.answer_proof_requests(
            &mut self.context,
            &mut self.replicas,
            &self.preview_relay,
        );
        self.flush_links();
        self.backpressure.update_window(&mut self.context);
        self.context.start_due_sync();
    }

    /// Compares the links and subscriptions that exist with those that the view calls for.
    fn reconcile_roles(&mut self) {
        self.close_expired_links();
        self.route_signals();
        self.context.is_reconciliation_requested = false;
        self.context.membership.refresh_view();
        self.route_check.test_failed_addresses(&mut self.context);
        if self.context.identity.role == Role::Node {
            self.route_check.reconcile_route(&mut self.context);
            let context = &mut self.context;
            let demotion = if self.route_check.is_unrouted() || context.is_excluded() {
                Some(Demotion::Route)
            } else {
                let has_failed = context.durability.has_failed_recently(context.clock_ms)
                    || context.logs.is_read_failing();
                (has_failed || self.retention.is_demoted(context)).then_some(Demotion::Disk)
            };
            context.membership.announce_demotion(demotion);
            self.retention.reconcile_floor(
                &mut self.context,
                &mut self.replicas,
                &mut self.replicator,
                &self.feed_server,
            );
            self.tree
                .reconcile_tree(&mut self.context, &self.replicas, &mut self.replicator);
            self.context.membership.refresh_view();
            self.replicas.reconcile_partial(&mut self.context);
            (self.lag_monitor).reconcile_lag(&mut self.context, &self.replicator);
            self.completeness.reconcile_completeness(
                &mut self.context,
                &self.replicas,
                &mut self.replicator,
                &mut self.lag_monitor,
            );
            self.evidence_repair.reconcile_evidence(
                &mut self.context,
                &mut self.replicas,
                &self.ring,
                |site| (self.health.get_reports().get(&site)).is_some_and(Health::runs_release_0_2),
            );
            self.route_signals();
        }
        self.control.reconcile_control(
            &mut self.context,
            &mut self.backup_holder,
            self.gateway.get_uplink().is_some(),
        );
        announce_changes(&mut self.context);
        (self.uplink_budget).reconcile_usage(&mut self.context, &self.replicator);
        if is_vessel_node(&self.context.identity) {
            let is_exhausted = self.uplink_budget.is_exhausted(&self.context);
            (self.replicator).set_evidence_paused(&mut self.context, is_exhausted);
            self.congestion.reconcile_congestion(&mut self.context);
            self.gateway.reconcile_gateway(
                &mut self.context,
                &mut self.replicator,
                &mut self.route_check,
            );
            self.route_signals();
            (self.replicator)
                .reconcile_deferred_backlog(&mut self.context, self.gateway.is_demoted());
            self.preview_sender.reconcile_preview(
                &mut self.context,
                &mut self.replicator,
                &mut self.feed_server,
                self.gateway.get_uplink(),
            );
            send_uplink_site_status(&mut self.context, &mut self.replicator, &self.gateway);
            self.shore_contact.update_report(&mut self.context);
            let waiting_count = self.shore_contact.count_waiting_entries(&self.context);
            prepare_summaries(&mut self.context, &mut self.feed_server, waiting_count);
        } else {
            reconcile_shore_links(&mut self.context, &self.replicas);
            self.congestion.reconcile_congestion(&mut self.context);
            announce_reached_sites(&mut self.context);
        }
        if self.context.identity.role == Role::Node {
            reconcile_replicas(
                &mut self.context,
                &mut self.replicas,
                &mut self.replicator,
                &self.feed_server,
            );
            self.ring.reconcile_owner(&mut self.context);
            if let Some(summaries) = self.ring.get_summaries() {
                summaries.suspend_watches(
                    &mut self.context,
                    |episode| self.decider.needs_watch(episode),
                    |episode| {
                        self.decider.has_audit(episode) || self.copy_finder.needs_watch(episode)
                    },
                );
            }
            (self.notifier).reconcile_notices(&mut self.context, &self.replicas, &self.ring);
            self.decider
                .reconcile_audits(&mut self.context, &mut self.replicas, &mut self.ring);
            self.feed_server
                .reconcile_sites(&mut self.context, &self.replicas);
            self.preview_relay.reconcile_recipients(
                &mut self.context,
                &self.replicator,
                &mut self.feed_server,
            );
            send_site_status(
                &mut self.context,
                &self.replicas,
                &mut self.replicator,
                &mut self.feed_server,
            );
            self.replicator.send_due_heads(&mut self.context);
            (self.replicator).serve_refills(&mut self.context, &self.replicas);
            self.decider
                .retry_masked_candidates(&self.context, &self.ring);
            self.decider.redirect_proof_requests(
                &mut self.context,
                &mut self.replicas,
                &mut self.ring,
            );
        } else {
            reconcile_console(&mut self.context, &mut self.replicator);
            self.member_lists.reconcile_lists(&mut self.context);
            (self.reporter).reconcile_source_checks(&mut self.context, &self.replicator);
            self.reporter.reconcile_completions(
                &mut self.context,
                &mut self.replicas,
                &self.replicator,
            );
        }
        self.replicator
            .expire_subscriptions(&mut self.context, &self.replicas);
        self.replicator.request_truncated_chunks(&mut self.context);
        reconcile_annotations(&mut self.context, &mut self.replicator);
        self.reconcile_responses();
        self.deferred_lookups.observe_core(&self.context);
        self.lookups.expire_requests(&mut self.context);
        let (finder, mut parts) = self.split_copy_finder();
        finder.reconcile_tasks(&mut parts);
        finder.reconcile_comparisons(&mut parts);
        self.flush_links();
        self.send_heartbeats();
    }

    fn reconcile_responses(&mut self) {
        let context = &mut self.context;
        let is_exhausted = self.uplink_budget.is_exhausted(context);
        reconcile_response_subscriptions(context, &mut self.replicator, is_exhausted);
        // Under an outdated pack, live entries would pass for obsolete.
        if self.control.has_newest_pack() {
            self.responses
                .reconcile_responses(context, &self.replicator);
            (self.responses).reconcile_refill(context, &mut self.replicator);
        }
        (self.verdict_copier).reconcile_copies(context, &mut self.control, &mut self.responses);
        self.route_signals();
    }

    fn run_periodic_tasks(&mut self) {
        for timer in Timer::ALL {
            if self.timers.take_due(timer, self.context.clock_ms) {
                self.handle_timer(timer);
                self.route_signals();
            }
        }
        self.origin.release_due_observations(&mut self.context);
        (self.backup_writer).reconcile_backup(
            &mut self.context,
            &mut self.origin,
            &mut self.replicas,
        );
        self.filter_recovery.reconcile_requests(&mut self.context);
        self.backup_holder.publish_silent_backups(&mut self.context);
        self.route_signals();
        self.decider
            .collect_candidates(&self.context, &mut self.replicas, &mut self.ring);
    }

    fn handle_timer(&mut self, timer: Timer) {
        match timer {
            Timer::Checkpoint => {
                if is_vessel_node(&self.context.identity) {
                    self.shore_contact.store_report(&mut self.context);
                }
                self.context.logs.verify_pending();
                self.replicas.retract_discarded_facts(&mut self.context);
                self.decider
                    .collect_candidates(&self.context, &mut self.replicas, &mut self.ring);
                self.decider.store_refutations(&mut self.context);
                let undecided = self.decider.iter_candidates(Tier::Site);
                let undecided = undecided.chain(self.decider.findings.iter_undecided());
                self.replicas
                    .commit_indexes(&self.context, undecided.cloned().collect());
                self.retention
                    .expire_data(&mut self.context, &mut self.replicas, &self.replicator);
                self.feed_server.maintain_sites(&mut self.context);
                store_directory(&mut self.context);
            }
            Timer::Verification if self.context.membership.is_in_core() => {
                self.context.logs.verify_pending()
            }
            Timer::Verification => {}
            Timer::Backlog => {
                (self.replicator).prune_announced_positions(&self.context, &self.replicas);
                self.replicator.finish_complete_refill(&mut self.context);
                self.replicator.review_backlog_source(&mut self.context);
                (self.retention).send_site_retentions(
                    &mut self.context,
                    &self.replicator,
                    &self.ring,
                );
            }
            Timer::Health => {
                let outage_ms = self.gateway.get_outage_ms();
                self.diagnosis
                    .update_findings(&self.context, &self.route_check, outage_ms);
                let mut problems = self.retention.list_problems(&self.context);
                problems.extend(self.origin.find_problem(&self.context));
                problems.extend(self.copy_finder.list_problems(&self.context));
                let site_engine = self.replicas.get_engine(&self.context.identity.site);
                for engine in site_engine.into_iter().chain(self.ring.get_engine()) {
                    (self.abandoned_searches).record_searches(&self.context, engine);
                }
                problems.extend(self.abandoned_searches.list_problems(&self.context));
                problems.extend(self.diagnosis.iter_problems().cloned());
                let is_root = select_parent(&self.context).is_none();
                problems.extend(self.control.list_pending_renewals(&self.context, is_root));
                let mut block_ids = self.control.list_block_ids(&self.context);
                block_ids.extend(self.control.list_renewal_ids(&self.context));
                block_ids.extend(self.responses.list_newest_ids(&self.context));
                block_ids.sort_unstable();
                (self.health).send_reports(&mut self.context, &self.replicator, problems, block_ids)
            }
            Timer::Cache => {
                self.context.logs.evict_chunks(self.context.clock_ms);
                // A node that has joined the core must store what it has deferred.
                if self.context.logs.peripheral_node.is_some()
                    && self.context.membership.is_in_core()
                {
                    self.context.schedule_sync(0);
                }
                if std::mem::take(&mut self.context.membership.is_member_list_changed) {
                    let members: Vec<_> = self
                        .context
                        .membership
                        .list_members()
                        .map(|(_, member)| member)
                        .collect();
                    self.context.store_state(MEMBERS_STATE, &members);
                    let budgets: Vec<_> = self.context.membership.list_budgets().collect();
                    self.context.store_state(BUDGETS_STATE, &budgets);
                }
            }
            Timer::Budget => {
                if self.retention.review_budget(&mut self.context)
                    || self.retention.has_new_damage(&self.context)
                {
                    let Self {
                        context,
                        replicas,
                        replicator,
                        retention,
                        feed_server,
                        ..
                    } = self;
                    retention.reconcile_floor(context, replicas, replicator, feed_server);
                    retention.expire_data(context, replicas, replicator);
                    // An index removes its files only after a commit.
                    self.handle_timer(Timer::Checkpoint);
                }
            }
            Timer::Release => self.origin.release_withheld_log(&mut self.context),
        }
    }

    fn flush_links(&mut self) {
        (self.replicator).send_urgent_uploads(&mut self.context, &mut self.replicas);
        let connections = self.context.links.take_due_flushes();
        let is_feed_scanning =
            !connections.is_empty() && self.feed_server.is_sending_snapshot(self.context.clock_ms);
        for connection in connections {
            self.context.links.send_due_repeats(connection);
            let has_sent_first = self.control.flush_upload(&mut self.context, connection);
            let has_sent_copies = self.context.links.send_urgent_copies(connection);
            let has_sent_preview = (self.preview_sender).flush_preview(
                &mut self.context,
                &mut self.replicator,
                connection,
            );
            let has_sent = [Priority::Live, Priority::Backlog].map(|priority| {
                self.replicator.flush_subscriptions(
                    &mut self.context,
                    connection,
                    priority,
                    is_feed_scanning,
                ) | self
                    .feed_server
                    .flush_feeds(&mut self.context.links, connection, priority)
            });
            if has_sent_first || has_sent_copies || has_sent_preview || has_sent.contains(&true) {
                self.context.links.advance_pace(connection);
            }
        }
    }
}
