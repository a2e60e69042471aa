//! The state of one process, and the order in which its roles run.

mod backlog_backoff;
mod bulk;
mod clock;
mod connections;
mod dispatch;
mod metrics;
mod queries;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hmesh_correlate::{RuleSet, Thinner};
use hmesh_identity::{Credentials, Identity, Role, SiteId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::backlog_backoff::{BACKOFF_DURATION_MS, MAX_BACKOFF_MS};
use self::bulk::BulkWork;
use self::clock::Clock;
use self::metrics::Counters;
use crate::api::{NetworkCommand, Now, Output, RequestId, Scope};
use crate::config::MeshConfig;
use crate::control::Control;
use crate::durability::Durability;
use crate::fleet::{Directory, Gateway, Holding, is_vessel_node};
use crate::lines::PendingLines;
use crate::link::{LOOPBACK, Links};
use crate::log::{Coverage, LogStore};
use crate::membership::Membership;
use crate::origin::Origin;
use crate::repeat_filter::RepeatFilter;
use crate::replication::{SubscriptionKey, Subscriptions};
use crate::ring::{Owner, ServedFeed};
use crate::storage::Storage;
use crate::tree::Tree;
use crate::trust::Trust;
use crate::verdict::{
    Audits, Completions, Decider, DeferredProof, Deliveries, Level, VerdictTable,
};
use crate::wire::Priority;

/// Roles are reconciled at any wake-up this long after the last pass, and at the latest after
/// [`RECONCILE_DEADLINE_MS`]. A node that receives traffic therefore needs no timer for it.
const RECONCILE_INTERVAL_MS: i64 = 120;
const RECONCILE_DEADLINE_MS: i64 = 250;
/// The shortest interval between passes, which bounds their cost during a burst of changes.
const RECONCILE_SPACING_MS: i64 = 25;
/// The longest time for which a forged entry can stay provisional in a site's core without a
/// decision using it. Other nodes check at each checkpoint.
const VERIFY_INTERVAL_MS: i64 = 20_000;
/// The work that a restart repeats.
const CHECKPOINT_INTERVAL_MS: i64 = 60_000;
/// Releasing costs one sufficient set per flooded key.
pub const RELEASE_INTERVAL_MS: i64 = 600_000;
const MEMBERS_STATE: &str = "members";

/// The next due times of the periodic tasks.
#[derive(Default)]
struct Timers {
    reconciled_ms: i64,
    is_reconciliation_requested: bool,
    cache_due_ms: i64,
    verify_due_ms: i64,
    checkpoint_due_ms: i64,
    release_due_ms: i64,
}

/// Returns whether `due_ms` has come, and if so moves it on by `interval_ms`.
pub(crate) fn take_timer(due_ms: &mut i64, clock_ms: i64, interval_ms: i64) -> bool {
    let is_due = *due_ms <= clock_ms;
    if is_due {
        *due_ms = clock_ms + interval_ms;
    }
    is_due
}

/// The protocol state of one node or console.
///
/// The driver repeats three steps:
///
/// 1. Pass inputs to the `handle_*` and `submit_*` methods.
/// 2. Call [`Mesh::poll_output`] until it returns `None`, and act on each output.
/// 3. Wait for the next input, or until [`Mesh::poll_timeout`] and call [`Mesh::handle_timeout`].
pub struct Mesh {
    pub(crate) config: MeshConfig,
    pub(crate) credentials: Credentials,
    pub(crate) identity: Arc<Identity>,
    pub(crate) rules: Arc<RuleSet>,
    pub(crate) random: ChaCha8Rng,
    pub(crate) clock: Clock,
    pub(crate) clock_ms: i64,
    pub(crate) unix_ms: i64,
    /// The highest event time received from another origin since the start.
    pub(crate) newest_peer_event_ms: Option<i64>,
    pub(crate) last_id: u64,
    pub(crate) outputs: VecDeque<Output>,
    pub(crate) counters: Counters,

    pub(crate) logs: LogStore,
    pub(crate) durability: Durability,
    pub(crate) origin: Origin,
    pub(crate) repeat_filter: RepeatFilter,
    pub(crate) thinner: Thinner,
    pub(crate) control: Control,
    pub(crate) links: Links,
    pub(crate) subscriptions: Subscriptions,
    pub(crate) membership: Membership,
    pub(crate) tree: Tree,

    pub(crate) directory: Directory,
    pub(crate) live_shore_sites: Vec<SiteId>,
    pub(crate) gateway: Gateway,
    pub(crate) holdings: BTreeMap<SiteId, Holding>,
    pub(crate) feeds: BTreeMap<SubscriptionKey, ServedFeed>,
    pub(crate) last_scanned_feed: Option<SubscriptionKey>,
    pub(crate) owner: Option<Owner>,

    pub(crate) decider: Decider,
    pub(crate) audits: Audits,
    pub(crate) verdicts: VerdictTable,
    pub(crate) deferred_proofs: Vec<DeferredProof>,
    pub(crate) completions: Completions,
    pub(crate) deliveries: Deliveries,
    pub(crate) pending_lines: BTreeMap<RequestId, PendingLines>,

    timers: Timers,
    has_new_input: bool,
    has_unfinished_work: bool,
    pub(crate) bulk: BulkWork,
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
        // Nodes that start together must not do their periodic work together.
        let timers = Timers {
            verify_due_ms: random.random_range(0..VERIFY_INTERVAL_MS),
            checkpoint_due_ms: random.random_range(0..CHECKPOINT_INTERVAL_MS),
            release_due_ms: random.random_range(RELEASE_INTERVAL_MS / 2..RELEASE_INTERVAL_MS),
            reconciled_ms: -RECONCILE_INTERVAL_MS,
            ..Timers::default()
        };
        let mut mesh = Mesh {
            identity: Arc::new(credentials.identity().clone()),
            logs: LogStore::new(storage, Trust::new(credentials.trust_root().clone())),
            membership: Membership::new(
                &config,
                credentials.clone(),
                ChaCha8Rng::from_rng(&mut random),
            ),
            repeat_filter: RepeatFilter::new(random.random()),
            thinner: Thinner::new(rules.clone()),
            config,
            credentials,
            rules,
            random,
            clock: Clock::new(now),
            clock_ms: 0,
            unix_ms: now.unix_ms,
            newest_peer_event_ms: None,
            last_id: 0,
            outputs: VecDeque::new(),
            counters: Counters::default(),
            durability: Durability::default(),
            origin: Origin::default(),
            control: Control::default(),
            links: Links::default(),
            subscriptions: Subscriptions::default(),
            tree: Tree::default(),
            directory: Directory::default(),
            live_shore_sites: Vec::new(),
            gateway: Gateway::default(),
            holdings: BTreeMap::new(),
            feeds: BTreeMap::new(),
            last_scanned_feed: None,
            owner: None,
            decider: Decider::default(),
            audits: Audits::default(),
            verdicts: VerdictTable::default(),
            deferred_proofs: Vec::new(),
            completions: Completions::default(),
            deliveries: Deliveries::default(),
            pending_lines: BTreeMap::new(),
            timers,
            has_new_input: true,
            has_unfinished_work: true,
            bulk: BulkWork::default(),
        };
        mesh.recover_state(&reported);
        mesh
    }

    fn recover_state(&mut self, reported: &Coverage) {
        self.load_directory();
        self.load_control();
        let held = &self.logs.held;
        let mut unreported: Coverage = held
            .iter()
            .filter(|(log, _)| log.stream.is_verdict() && self.reports_site(log.site))
            .collect();
        unreported.subtract(reported);
        // What storage returns may exist only in the page cache, so it too waits for a sync.
        self.durability.next_batch.verdicts[Priority::Backlog as usize] = unreported;
        self.schedule_sync(0);
        if self.identity.role == Role::Node {
            self.membership.ping_all();
            let members = self.load_state(MEMBERS_STATE);
            self.membership.merge_members(members, &mut self.logs.trust);
            self.membership.refresh_view();
            for site in self.directory.list_sites() {
                if self.is_own_site(site) || self.logs.held.iter_site(site).next().is_some() {
                    self.open_holding(site);
                }
            }
            self.reset_owner();
            self.recover_repeat_filter();
            self.recover_withheld_logs();
        }
    }

    pub(crate) fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub(crate) fn request_reconciliation(&mut self) {
        self.timers.is_reconciliation_requested = true;
    }

    /// Every input starts with this.
    pub(crate) fn advance_clock(&mut self, now: Now) {
        if let Some(stall_ms) = self
            .clock
            .advance(now, self.timers.reconciled_ms + RECONCILE_DEADLINE_MS)
        {
            self.counters.stalls += 1;
            self.age_presences(stall_ms);
            self.membership.awareness.record_delay(stall_ms);
        }
        self.clock_ms = self.clock.get_time_ms();
        self.unix_ms = now.unix_ms;
        self.bulk.observe_time(self.clock_ms);
        self.links.clock_ms = self.clock_ms;
        self.links.slack_ms = self.membership.awareness.get_slack_ms();
        self.membership.set_clock(self.clock_ms);
        self.has_new_input = true;
    }

    /// Reports that the time of [`Mesh::poll_timeout`] has come.
    pub fn handle_timeout(&mut self, now: Now) {
        self.advance_clock(now);
    }

    /// Returns the monotonic time at which [`Mesh::handle_timeout`] is due.
    pub fn poll_timeout(&self) -> i64 {
        let reconcile_delay_ms = if self.timers.is_reconciliation_requested {
            RECONCILE_SPACING_MS
        } else {
            RECONCILE_DEADLINE_MS
        };
        let deadlines = [
            (self.has_unfinished_work || self.has_new_input).then_some(self.clock_ms),
            self.bulk.poll_timeout(),
            self.links.get_next_flush_ms(),
            self.membership.poll_timeout(),
            self.durability.poll_timeout(),
            self.decider
                .poll_timeout()
                .filter(|_| self.membership.is_ready()),
        ];
        let due_ms = deadlines
            .into_iter()
            .flatten()
            .fold(self.timers.reconciled_ms + reconcile_delay_ms, i64::min);
        self.clock
            .convert_to_monotonic(due_ms.max(self.clock_ms + 1))
    }

    /// Returns the next thing that the driver must do.
    pub fn poll_output(&mut self, now: Now) -> Option<Output> {
        loop {
            if std::mem::take(&mut self.has_new_input) {
                self.unix_ms = now.unix_ms;
                self.run_roles();
            }
            if let Some((address, payload)) = self.membership.datagrams.pop() {
                return Some(Output::Network(NetworkCommand::Probe {
                    address,
                    scope: Scope::Site,
                    payload,
                }));
            }
            match self.links.commands.pop_front() {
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
                None => return self.outputs.pop_front(),
            }
        }
    }

    /// Runs once after each batch of inputs.
    fn run_roles(&mut self) {
        self.membership.handle_timeout();
        for suspect in std::mem::take(&mut self.membership.accusations) {
            self.broadcast_suspicion(suspect, self.identity.node, None);
        }
        self.has_unfinished_work = self.run_index_work() | self.run_owner_work();
        self.run_bulk_slices();
        self.collect_candidates();
        self.timers.is_reconciliation_requested |= self.membership.is_view_stale();
        let spacing_ms = if self.timers.is_reconciliation_requested {
            RECONCILE_SPACING_MS
        } else {
            RECONCILE_INTERVAL_MS
        };
        if self.clock_ms - self.timers.reconciled_ms >= spacing_ms {
            self.timers.reconciled_ms = self.clock_ms;
            self.reconcile_roles();
            self.run_periodic_tasks();
        }
        if self.membership.is_ready() {
            self.run_due_decisions();
        }
        // An evaluation that needs more than one slice continues as the engine's deferred work.
        self.has_unfinished_work |= [Level::Site, Level::Ring].into_iter().any(|level| {
            self.get_engine(level)
                .is_some_and(|engine| engine.has_work())
        });
        self.collect_candidates();
        self.answer_proof_requests();
        self.flush_links();
        self.start_due_sync();
    }

    /// Compares the links and subscriptions that exist with those that the view calls for.
    fn reconcile_roles(&mut self) {
        self.close_expired_links();
        self.timers.is_reconciliation_requested = false;
        self.membership.refresh_view();
        if self.identity.role == Role::Node {
            self.reconcile_tree();
            self.membership.refresh_view();
        }
        self.reconcile_control();
        self.announce_changes();
        if is_vessel_node(&self.identity) {
            self.reconcile_gateway();
            self.send_uplink_presence();
        } else {
            self.reconcile_shore_links();
        }
        if self.identity.role == Role::Node {
            self.reconcile_holdings();
            self.reconcile_owner();
            self.reconcile_settlements();
            self.reconcile_audits();
            self.report_unsettled_times();
            self.send_presence();
            self.send_due_heads();
            self.retry_masked_candidates();
            self.redirect_proof_requests();
        } else {
            self.reconcile_console();
            self.reconcile_completions();
        }
        self.expire_subscriptions();
        self.request_truncated_chunks();
        self.expire_lines_requests();
        self.flush_links();
        self.send_heartbeats();
    }

    fn run_periodic_tasks(&mut self) {
        if take_timer(
            &mut self.timers.checkpoint_due_ms,
            self.clock_ms,
            CHECKPOINT_INTERVAL_MS,
        ) {
            self.commit_indexes();
            self.expire_data();
            self.store_directory();
        }
        if take_timer(
            &mut self.timers.verify_due_ms,
            self.clock_ms,
            VERIFY_INTERVAL_MS,
        ) && self.membership.is_in_core()
        {
            self.logs.verify_pending();
        }
        if take_timer(&mut self.timers.cache_due_ms, self.clock_ms, 1000) {
            self.logs.evict_chunks(self.clock_ms);
            // A node that has joined the core must store what it has deferred.
            if self.logs.peripheral_node.is_some() && self.membership.is_in_core() {
                self.schedule_sync(0);
            }
            if std::mem::take(&mut self.membership.is_member_list_changed) {
                let members: Vec<_> = self
                    .membership
                    .list_members()
                    .map(|(_, member)| member)
                    .collect();
                self.store_state(MEMBERS_STATE, &members);
            }
        }
        if take_timer(
            &mut self.timers.release_due_ms,
            self.clock_ms,
            RELEASE_INTERVAL_MS,
        ) {
            self.release_withheld_log();
        }
        self.release_due_contributions();
        self.collect_candidates();
    }

    fn flush_links(&mut self) {
        for connection in self.links.take_due_flushes() {
            let has_sent = [Priority::Live, Priority::Backlog].map(|priority| {
                self.flush_subscriptions(connection, priority)
                    | self.flush_feeds(connection, priority)
            });
            if has_sent.contains(&true) {
                self.links.advance_pace(connection);
            }
        }
    }
}
