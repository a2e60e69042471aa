//! The sites whose logs a node holds and indexes: its own, and those that it mirrors.

mod access;
mod arrivals;
mod derivation;
mod partial;
mod verdict_table;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_api::ConnectionId;
use hmesh_correlate::{Engine, Episode, Fact, Rule};
use hmesh_identity::SiteId;
use hmesh_verdict::trust::NodeKeys;
use serde::{Deserialize, Serialize};

use self::arrivals::LateArrivals;
use self::derivation::{Derivation, IndexedRules, ReverseScan, SliceObserver};
use self::partial::PartialReplica;
pub use self::partial::{EntryAvailability, lacks_complete_holder};
use self::verdict_table::VerdictTable;
use crate::context::{Context, Signal};
use crate::encoding::{decode_versioned, encode_versioned};
use crate::fleet::directory::is_shore_node;
use crate::log::{Coverage, LogId, Position, derive_facts};
use crate::storage::IndexName;
use crate::timing::{BACKLOG_PAUSE_MS, CLOCK_MARGIN_MS};

/// A mirror that nobody has needed for this long only offers what it holds.
const IDLE_MS: i64 = 3000;
/// An index whose checkpoint has an unknown version is rebuilt.
const CHECKPOINT_VERSION: u8 = 6;
/// A node without an index is ready when it has indexed the entries of this long, and derives the rest
/// while it detects.
const REBUILT_BEFORE_READY_MS: i64 = 300_000;
/// About 14 MB. With more, old facts are evaluated in one pass after their backlog. A node that copies
/// the history onto an empty disk evaluates no candidate until it is ready.
const MAX_BACKLOG_CANDIDATES: usize = 16_384;
/// A fact is old when no episode of the last hour can use it.
const MIN_DEFERRED_AGE_MS: i64 = 3_600_000;

/// What an index has absorbed, committed atomically with it.
#[derive(Serialize, Deserialize)]
struct IndexCheckpoint {
    indexed: Coverage,
    rules: IndexedRules,
    /// The candidates that were neither decided nor ruled out.
    undecided: Vec<Episode>,
    floor_ms: i64,
    /// The retention period under which the index dropped facts.
    retention_ms: i64,
}

pub struct Replica {
    /// Evaluates for the node's own site; only indexes for a mirrored one.
    engine: Engine,
    pub derivation: Derivation,
    /// Whether the node has what the site's other holders had when it connected to them.
    pub is_synchronized: bool,
    /// Whether this node repeats the site's notices.
    pub is_first_holder: bool,
    /// When a backlog was last announced or added an entry.
    pub backlog_active_ms: i64,
    /// The link that brought the latest live evidence.
    pub upstream: Option<ConnectionId>,
    /// When the evaluation of a fact was last deferred.
    deferred_ms: i64,
    /// The entries of which the index has no facts.
    unindexed: ReverseScan,
    /// The revoked evidence, which `engine` excludes.
    excluded: Coverage,
    node_keys: NodeKeys,
    /// The evidence logs whose keys `node_keys` has seen.
    keyed_logs: BTreeSet<LogId>,
    /// The index may have dropped facts below this time, although their entries are held.
    floor_ms: i64,
    pub opened_ms: i64,
    needed_ms: i64,
    handing_off_ms: i64,
}

impl Replica {
    /// Indexes `facts`. `queued_count` is the length of the decider's queue.
    fn insert_facts(&mut self, context: &Context, facts: &[Fact], queued_count: usize) {
        if queued_count + self.engine.count_waiting_candidates() <= MAX_BACKLOG_CANDIDATES {
            return self.engine.insert_or_restore(facts);
        }
        self.engine.cancel_retractions(facts);
        if (self.engine).insert_deferring(facts, context.unix_ms - MIN_DEFERRED_AGE_MS) {
            self.deferred_ms = context.clock_ms;
        }
    }

    /// Indexes or derives some chunks, if any is left.
    fn index_slice(
        &mut self,
        context: &mut Context,
        queued_count: usize,
        observe_slice: SliceObserver<'_>,
    ) -> Option<()> {
        let slice = (self.unindexed).read_slice(&mut context.logs, |observation, origin, facts| {
            context
                .rules
                .derive_indexed_facts(observation, origin, facts)
        });
        let facts = match slice {
            Some((entries, facts)) => {
                observe_slice(&entries, &facts, context.rules.rules());
                facts
            }
            None => (self.derivation).derive_slice(context, &mut self.engine, observe_slice)?,
        };
        self.insert_facts(context, &facts, queued_count);
        Some(())
    }

    /// Empties the index, and starts to fill it from the logs of `site`.
    fn start_rebuild(&mut self, context: &Context, site: SiteId) {
        self.engine.clear();
        let mut recent = select_evidence(context, site);
        let older = (context.logs.storage).select_older(context.unix_ms - REBUILT_BEFORE_READY_MS);
        let older = recent.select_common(&older);
        recent.subtract(&older);
        self.unindexed = ReverseScan::new(recent);
        self.derivation = Derivation::start_rebuild(context, &self.engine, older);
    }

    /// Starts to derive what the current rules lack in an index that holds `indexed`.
    fn start_derivation(&mut self, context: &Context, site: SiteId, indexed: &IndexedRules) {
        let mut entries = select_evidence(context, site);
        entries.subtract(&self.unindexed.unread);
        self.derivation = Derivation::start(context, &self.engine, entries, indexed);
    }

    /// Makes the engine ignore the evidence of `site` in `revoked`. If that has changed, returns
    /// the positions that were not ignored before.
    fn exclude_revoked(&mut self, site: SiteId, revoked: &Coverage) -> Option<Coverage> {
        let excluded: Coverage = (revoked.iter_site(site))
            .filter(|(log, _)| log.stream.is_evidence())
            .collect();
        if excluded == self.excluded {
            return None;
        }
        let mut added = excluded.clone();
        added.subtract(&std::mem::replace(&mut self.excluded, excluded.clone()));
        (self.engine).set_exclusion(move |source| excluded.contains((*source).into()));
        Some(added)
    }

    /// Notes that the index may lack facts that a retention period shorter by `growth_ms` excluded.
    fn record_retention_growth(&mut self, context: &Context, growth_ms: i64) {
        if growth_ms > 0 {
            let former_start_ms =
                context.logs.get_retention_start_ms() + growth_ms + CLOCK_MARGIN_MS.min(growth_ms);
            self.floor_ms = self.floor_ms.max(former_start_ms);
        }
    }

    pub fn is_idle(&self, clock_ms: i64) -> bool {
        clock_ms - self.needed_ms > IDLE_MS
    }
}

#[derive(Default)]
pub struct Replicas {
    sites: BTreeMap<SiteId, Replica>,
    pub verdicts: VerdictTable,
    pub late_arrivals: LateArrivals,
    pub partial: PartialReplica,
    /// The length of the decider's queue.
    pub queued_candidate_count: usize,
    /// See [`crate::log::LogStore::is_awaiting_reads`].
    is_awaiting_reads: bool,
}

fn select_evidence(context: &Context, site: SiteId) -> Coverage {
    (context.logs).select_held(site, |log| log.stream.is_evidence())
}

fn overlaps(left: &Coverage, right: &Coverage) -> bool {
    (left.iter()).any(|(log, range)| right.intersect(log, range).next().is_some())
}

pub fn may_hold_site(context: &Context, site: SiteId) -> bool {
    context.is_own_site(site)
        || (is_shore_node(&context.identity) && context.directory.sites.contains_key(&site))
}

impl Replicas {
    pub fn open_replica(&mut self, context: &mut Context, site: SiteId) {
        if self.sites.contains_key(&site) {
            return;
        }
        let index = context.logs.storage.open_index(IndexName::Site(site));
        let mut engine = if context.is_own_site(site) {
            Engine::new(context.rules.clone(), index)
        } else {
            Engine::new_index_only(context.rules.clone(), index)
        };
        engine.share_terms();
        if context.is_own_site(site) {
            engine.enable_findings();
        }
        let checkpoint = (engine.get_checkpoint())
            .and_then(|bytes| decode_versioned::<IndexCheckpoint>(CHECKPOINT_VERSION, &bytes));
        let mut replica = Replica {
            engine,
            derivation: Derivation::default(),
            is_synchronized: false,
            is_first_holder: false,
            opened_ms: context.clock_ms,
            backlog_active_ms: i64::MIN / 2,
            upstream: None,
            deferred_ms: 0,
            unindexed: ReverseScan::default(),
            excluded: Coverage::default(),
            node_keys: NodeKeys::default(),
            keyed_logs: BTreeSet::new(),
            floor_ms: i64::MIN,
            needed_ms: i64::MIN / 2,
            handing_off_ms: context.clock_ms,
        };
        let revoked = replica.exclude_revoked(site, &context.logs.revoked);
        if let Some(checkpoint) = &checkpoint {
            replica.unindexed.unread = select_evidence(context, site);
            replica.unindexed.unread.subtract(&checkpoint.indexed);
            replica.start_derivation(context, site, &checkpoint.rules);
            replica.floor_ms = checkpoint.floor_ms;
            let growth_ms = context.logs.history.retention_ms - checkpoint.retention_ms;
            replica.record_retention_growth(context, growth_ms);
            // A checkpoint leaves out what was revoked then, and is written only after the evaluation.
            if revoked.is_some_and(|added| overlaps(&added, &checkpoint.indexed)) {
                replica.engine.reevaluate_facts();
            }
        } else {
            replica.start_rebuild(context, site);
        }
        self.sites.insert(site, replica);
        for log in select_evidence(context, site).iter_logs() {
            self.record_signing_key(context, log);
        }
        self.restore_expired_facts(context);
        self.verdicts.unlisted.extend(
            context
                .logs
                .select_held(site, |log| log.stream.is_verdict())
                .iter(),
        );
        for episode in checkpoint
            .into_iter()
            .flat_map(|checkpoint| checkpoint.undecided)
        {
            context
                .signals
                .push_back(Signal::CandidateRecovered(episode));
        }
    }

    /// Makes the evidence log `log` of this node's site another source than the logs that have its
    /// node id and another key. It must be called before the log's facts are indexed.
    pub fn record_signing_key(&mut self, context: &mut Context, log: LogId) {
        if context.is_own_site(log.site)
            && let Some(replica) = self.sites.get_mut(&log.site)
            && !replica.keyed_logs.contains(&log)
            && let Some(origin) = context.logs.get_origin(log)
        {
            replica.keyed_logs.insert(log);
            if let Some(alias) = replica.node_keys.assign_alias(&origin) {
                let source = Position { log, sequence: 0 }.into();
                replica.engine.set_node_alias(&source, alias);
            }
        }
    }

    /// Drops the facts below `expiry_ms` or `floor_ms` from the indexes.
    pub fn expire_facts(&mut self, expiry_ms: i64, floor_ms: i64) {
        for replica in self.sites.values_mut() {
            replica.floor_ms = floor_ms;
            replica.engine.expire(expiry_ms.max(floor_ms));
        }
    }

    /// Indexes the held entries again that a retention period shorter by `growth_ms` excluded.
    pub fn extend_indexes(&mut self, context: &Context, growth_ms: i64) {
        for replica in self.sites.values_mut() {
            replica.record_retention_growth(context, growth_ms);
        }
        self.restore_expired_facts(context);
    }

    /// Indexes the held entries again that were below a former floor.
    pub fn restore_expired_facts(&mut self, context: &Context) {
        let logs = &context.logs;
        for (site, replica) in &mut self.sites {
            if replica.floor_ms > logs.history.floor_ms {
                let mut older = select_evidence(context, *site);
                older.subtract(&logs.storage.select_newer(replica.floor_ms));
                replica.unindexed.unread.extend(older.iter());
                replica.floor_ms = logs.history.floor_ms;
                replica
                    .engine
                    .expire(logs.get_retention_start_ms().max(replica.floor_ms));
            }
        }
    }

    /// Retracts discarded provisional facts, which makes every window that they affect a candidate.
    /// Masking them is not enough: a masked copy still takes part in the two-source test.
    pub fn retract_discarded_facts(&mut self, context: &mut Context) {
        for (position, entry) in std::mem::take(&mut context.logs.discarded_entries) {
            if let Some(replica) = self.sites.get_mut(&position.log.site)
                && let Some(origin) = context.logs.get_origin(position.log)
            {
                let mut facts = Vec::new();
                derive_facts(
                    &entry,
                    position,
                    &origin,
                    |observation, origin, facts| {
                        context
                            .rules
                            .derive_indexed_facts(observation, origin, facts)
                    },
                    &mut facts,
                );
                facts
                    .iter()
                    .for_each(|fact| replica.engine.retract_fact(fact));
            }
        }
    }

    /// Evaluates a site again if its revoked evidence has changed. A revoked copy may have hidden a
    /// second source.
    pub fn exclude_revoked_evidence(&mut self, context: &Context) {
        for (site, replica) in &mut self.sites {
            if (replica.exclude_revoked(*site, &context.logs.revoked)).is_some() {
                replica.engine.reevaluate_facts();
            }
        }
    }

    /// Applies the current rules to every index, and starts deriving those that are new or changed.
    pub fn handle_new_rules(&mut self, context: &mut Context) {
        self.partial.restart_loads();
        for (site, replica) in &mut self.sites {
            replica.engine.set_rules(context.rules.clone());
            let indexed = replica.derivation.get_indexed_rules();
            replica.start_derivation(context, *site, &indexed);
        }
    }

    /// Indexes `facts`, which are new entries of `log` or, if that is a peer's, of its site's peers.
    pub fn index_facts(&mut self, context: &mut Context, log: LogId, facts: &[Fact]) {
        context.counters.merged_contributions +=
            (facts.iter().filter(|fact| !fact.contribution.is_mark())).count() as u64;
        if context.is_own_site(log.site) {
            self.partial.record_facts(context, facts);
        }
        if let Some(replica) = self.sites.get_mut(&log.site) {
            replica.insert_facts(context, facts, self.queued_candidate_count);
        }
    }

    /// Whether the index and the verdict table of `site` reflect its stored logs.
    pub fn is_indexed(&self, site: SiteId) -> bool {
        self.is_indexed_from(site, i64::MIN)
    }

    /// Like [`Self::is_indexed`], for the events from `time_ms` on. A rebuild reaches the newest ones first.
    pub fn is_indexed_from(&self, site: SiteId, time_ms: i64) -> bool {
        self.is_serving(site) && self.sites[&site].derivation.is_rebuilt_from(time_ms)
    }

    /// Like [`Self::is_indexed`], except for the facts that [`Derivation::is_derived`] reports as missing.
    pub fn is_serving(&self, site: SiteId) -> bool {
        (self.sites.get(&site)).is_some_and(|replica| {
            replica.unindexed.unread.is_empty() && !replica.engine.is_damaged()
        }) && self.verdicts.is_listed(site)
            && !self.is_awaiting_reads
    }

    /// Does one slice of each engine's deferred work. Returns whether more remains.
    pub fn run_index_work(&mut self, context: &mut Context) -> bool {
        self.retract_discarded_facts(context);
        self.is_awaiting_reads = context.logs.is_awaiting_reads();
        let mut has_work = false;
        for (site, replica) in &mut self.sites {
            // While the disk refuses writes, a rebuilt index would only overflow again.
            if replica.engine.is_damaged() && context.durability.failure.is_none() {
                tracing::warn!("an evidence index is damaged; rebuilding it from the logs");
                replica.start_rebuild(context, *site);
                self.partial.restart_loads();
            }
            if replica.engine.has_unevaluated_facts()
                && context.clock_ms - replica.deferred_ms >= BACKLOG_PAUSE_MS
            {
                replica.engine.start_evaluation();
            }
            if replica.engine.has_work() {
                replica.engine.run_work();
            }
            has_work |= replica.engine.has_work();
        }
        has_work
    }

    /// Reads some stored chunks into an index, and shows them to `observe_slice`, a [`SliceObserver`] with
    /// their site. Returns whether there were any.
    pub fn run_rebuild_work(
        &mut self,
        context: &mut Context,
        mut observe_slice: impl FnMut(SiteId, &Coverage, &[Fact], &[Arc<Rule>]),
    ) -> bool {
        // The node is not ready before its own site is indexed.
        let mut replicas: Vec<_> = self.sites.iter_mut().collect();
        replicas.sort_by_key(|(site, _)| **site != context.identity.site);
        let has_work = replicas.into_iter().any(|(site, replica)| {
            let observe_slice: SliceObserver<'_> =
                &mut |entries, facts, rules| observe_slice(*site, entries, facts, rules);
            (replica.index_slice(context, self.queued_candidate_count, observe_slice)).is_some()
        });
        self.is_awaiting_reads = context.logs.is_awaiting_reads();
        has_work
    }

    /// Commits each index with the positions that it has absorbed, and that of this node's site also
    /// with the `undecided` episodes.
    pub fn commit_indexes(&mut self, context: &Context, mut undecided: Vec<Episode>) {
        for (site, replica) in self.sites.iter_mut().filter(|(_, replica)| {
            !replica.engine.has_work() && !replica.engine.has_unevaluated_facts()
        }) {
            let mut indexed = context
                .logs
                .select_signed(*site, |log| log.stream.is_evidence());
            indexed.subtract(&replica.unindexed.unread);
            indexed.subtract(&context.logs.unknown_entries);
            let is_own = *site == context.identity.site;
            let undecided = if is_own {
                std::mem::take(&mut undecided)
            } else {
                Vec::new()
            };
            let checkpoint = IndexCheckpoint {
                indexed,
                rules: replica.derivation.get_indexed_rules(),
                undecided,
                floor_ms: replica.floor_ms,
                retention_ms: context.logs.history.retention_ms,
            };
            (replica.engine).commit(encode_versioned(CHECKPOINT_VERSION, &checkpoint));
        }
    }
}
