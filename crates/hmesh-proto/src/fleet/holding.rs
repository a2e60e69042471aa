//! The sites whose logs a node holds and indexes: its own, and those that it mirrors.

use hmesh_correlate::{Engine, Episode, Fact};
use hmesh_identity::SiteId;
use serde::{Deserialize, Serialize};

use super::is_shore_node;
use super::release_relay::ReleaseRelay;
use crate::api::ConnectionId;
use crate::encoding::{decode_versioned, encode_versioned};
use crate::link::is_dialled;
use crate::log::{Coverage, LogId};
use crate::mesh::Mesh;
use crate::replication::get_site_keys;
use crate::ring::Ledger;
use crate::storage::IndexName;
use crate::verdict::Level;
use crate::wire::{Priority, Purpose};

/// A mirror that nobody has needed for this long only offers what it holds.
const IDLE_MS: i64 = 3000;
/// How long a former mirror keeps its index after its successors have everything.
const HANDOFF_MS: i64 = 120_000;
const SETTLEMENT_WAIT_MS: i64 = 10_000;
const INDEXED_CHUNKS_PER_SLICE: usize = 64;

/// What an index has absorbed, committed atomically with it.
#[derive(Default, Serialize, Deserialize)]
struct Checkpoint {
    indexed: Coverage,
    /// The candidates that were neither decided nor ruled out.
    undecided: Vec<Episode>,
}

pub struct Holding {
    /// Evaluates for the node's own site; only indexes for a mirrored one.
    pub engine: Engine,
    /// Created when a role first needs it.
    pub ledger: Option<Ledger>,
    /// Whether the node has what the site's other holders had when it connected to them.
    pub is_synchronized: bool,
    /// Whether the node has been synchronized once, or has waited long enough for the settlement
    /// logs, which precede the evidence in a backlog.
    pub has_settlements: bool,
    /// Whether this node proposes the site's settlements.
    pub is_first_holder: bool,
    /// When a backlog was last announced or added an entry.
    pub backlog_active_ms: i64,
    /// The link that brought the latest live evidence.
    pub upstream: Option<ConnectionId>,
    pub release_relay: ReleaseRelay,
    unindexed: Coverage,
    opened_ms: i64,
    needed_ms: i64,
    handing_off_ms: i64,
}

impl Holding {
    pub fn is_idle(&self, clock_ms: i64) -> bool {
        clock_ms - self.needed_ms > IDLE_MS
    }
}

impl Mesh {
    pub(crate) fn may_hold_site(&self, site: SiteId) -> bool {
        self.is_own_site(site)
            || (is_shore_node(&self.identity) && self.directory.sites.contains_key(&site))
    }

    pub(crate) fn open_holding(&mut self, site: SiteId) {
        if self.holdings.contains_key(&site) {
            return;
        }
        let rules = if self.is_own_site(site) {
            self.rules.clone()
        } else {
            Default::default()
        };
        let engine = Engine::new(rules, self.logs.storage.open_index(IndexName::Site(site)));
        let checkpoint: Checkpoint = engine
            .get_checkpoint()
            .and_then(|bytes| decode_versioned(&bytes))
            .unwrap_or_default();
        let mut unindexed = self.logs.select_held(site, |log| log.stream.is_evidence());
        unindexed.subtract(&checkpoint.indexed);
        let holding = Holding {
            engine,
            ledger: None,
            is_synchronized: false,
            has_settlements: false,
            is_first_holder: false,
            opened_ms: self.clock_ms,
            backlog_active_ms: i64::MIN / 2,
            upstream: None,
            release_relay: ReleaseRelay::default(),
            unindexed,
            needed_ms: i64::MIN / 2,
            handing_off_ms: self.clock_ms,
        };
        self.holdings.insert(site, holding);
        self.verdicts.unlisted.extend(
            self.logs
                .select_held(site, |log| log.stream.is_verdict())
                .iter(),
        );
        for episode in checkpoint.undecided {
            self.add_candidate(Level::Site, episode);
        }
    }

    /// Retracts discarded provisional facts, which makes every window that they affect a candidate.
    /// Masking them is not enough: a masked copy still takes part in the two-source test.
    pub(crate) fn retract_discarded_facts(&mut self) {
        for fact in std::mem::take(&mut self.logs.discarded_facts) {
            if let Some(holding) = self.holdings.get_mut(&SiteId(fact.source.site)) {
                holding.engine.retract_fact(&fact);
            }
        }
    }

    /// Indexes `facts`, which are new entries of `log` or, if that is a peer's, of its site's peers.
    pub(crate) fn index_facts(&mut self, log: LogId, facts: &[Fact]) {
        self.counters.merged_contributions += facts.len() as u64;
        if log.origin != self.identity.node {
            let newest_ms = facts.iter().map(|fact| fact.contribution.time_ms).max();
            self.newest_peer_event_ms = self.newest_peer_event_ms.max(newest_ms);
        }
        if let Some(holding) = self.holdings.get_mut(&log.site) {
            if let Some(ledger) = &mut holding.ledger {
                for fact in facts {
                    ledger.record_entry(fact.source.into(), fact.contribution.time_ms);
                }
            }
            holding.engine.insert_or_restore(facts);
        }
    }

    /// Whether the index and the verdict table of `site` reflect its stored logs.
    pub(crate) fn is_indexed(&self, site: SiteId) -> bool {
        self.holdings
            .get(&site)
            .is_some_and(|holding| holding.unindexed.is_empty() && !holding.engine.is_damaged())
            && self.verdicts.unlisted.iter_site(site).next().is_none()
    }

    /// Does one slice of each engine's deferred work. Returns whether more remains.
    pub(crate) fn run_index_work(&mut self) -> bool {
        self.retract_discarded_facts();
        let mut has_work = false;
        for (site, holding) in &mut self.holdings {
            if holding.engine.is_damaged() {
                tracing::warn!("an evidence index is damaged; rebuilding it from the logs");
                holding.engine.clear();
                holding.unindexed = self.logs.select_held(*site, |log| log.stream.is_evidence());
            }
            if holding.engine.has_work() {
                holding.engine.run_work();
            }
            has_work |= holding.engine.has_work();
        }
        has_work
    }

    /// Reads some stored chunks into an index or a ledger. Returns whether there were any.
    pub(crate) fn run_rebuild_work(&mut self) -> bool {
        // The node is not ready before its own site is indexed.
        let mut holdings: Vec<_> = self.holdings.iter_mut().collect();
        holdings.sort_by_key(|(site, _)| **site != self.identity.site);
        holdings.into_iter().any(|(_, holding)| {
            let is_indexing = !holding.unindexed.is_empty();
            for (chunk, offsets) in
                std::iter::from_fn(|| holding.unindexed.pop_chunk()).take(INDEXED_CHUNKS_PER_SLICE)
            {
                holding
                    .engine
                    .insert_or_restore(&self.logs.read_facts(chunk, offsets));
            }
            is_indexing
                || (holding.ledger.as_mut())
                    .is_some_and(|ledger| ledger.measure_slice(&mut self.logs))
        })
    }

    /// Commits each index with the positions that it has absorbed.
    pub(crate) fn commit_indexes(&mut self) {
        self.logs.verify_pending();
        self.retract_discarded_facts();
        self.collect_candidates();
        for (site, holding) in self
            .holdings
            .iter_mut()
            .filter(|(_, holding)| !holding.engine.has_work())
        {
            let mut indexed = self
                .logs
                .select_signed(*site, |log| log.stream.is_evidence());
            indexed.subtract(&holding.unindexed);
            let is_own = *site == self.identity.site;
            let undecided = self
                .decider
                .iter_candidates(Level::Site, i64::MAX)
                .filter(|_| is_own)
                .cloned()
                .collect();
            holding
                .engine
                .commit(encode_versioned(&Checkpoint { indexed, undecided }));
        }
    }

    pub(crate) fn reconcile_holdings(&mut self) {
        let is_delegate = self.is_delegate();
        let sites = if is_delegate {
            self.directory.list_sites()
        } else {
            self.holdings.keys().copied().collect()
        };
        for site in sites {
            if !self.is_own_site(site) {
                self.reconcile_mirror(site);
                self.reconcile_expected(site);
            } else if let Some(holding) = self.holdings.get_mut(&site) {
                holding.needed_ms = self.clock_ms;
                holding.is_synchronized = self.membership.is_ready();
                holding.has_settlements = holding.is_synchronized;
                holding.is_first_holder =
                    is_delegate && self.membership.view.order[0] == self.identity.node;
            }
        }
    }

    /// Whether a gateway, an owner or a console relies on this node for `site`.
    fn is_site_requested(&self, site: SiteId) -> bool {
        let mut subscriptions = self.subscriptions.outbound.range(get_site_keys(site));
        self.feeds.range(get_site_keys(site)).next().is_some()
            || subscriptions
                .any(|(key, outbound)| !is_dialled(key.1) && outbound.purpose != Purpose::Handoff)
    }

    fn reconcile_mirror(&mut self, site: SiteId) {
        let mirrors = self.find_mirrors(site);
        let rank = mirrors
            .iter()
            .position(|(node, _)| *node == self.identity.node);
        if rank.is_some() {
            self.open_holding(site);
        }
        let is_needed = rank.is_some() || self.is_site_requested(site);
        let Some(holding) = self.holdings.get_mut(&site) else {
            return;
        };
        if is_needed {
            holding.needed_ms = self.clock_ms;
        }
        let purpose = if holding.is_idle(self.clock_ms) {
            Purpose::Handoff
        } else {
            Purpose::Mirror
        };
        let is_source_live = self.live_shore_sites.contains(&site);
        // Each pair of mirrors has one link, dialled by the lower-ranked one. Any other holder
        // links to one mirror only, or they would all receive its backlog several times.
        let partners = if is_source_live {
            vec![self.require_holder(site)]
        } else if let Some(rank) = rank {
            mirrors
                .into_iter()
                .take(rank)
                .map(|peer| self.require_peer_link(peer))
                .collect()
        } else {
            vec![self.choose_link(mirrors)]
        };
        let mut is_handed_off = !partners.is_empty() && purpose == Purpose::Handoff;
        for partner in &partners {
            if let Some(connection) = partner {
                self.require_subscription((site, *connection), purpose);
            }
            let outbound =
                partner.and_then(|connection| self.subscriptions.outbound.get(&(site, connection)));
            is_handed_off &=
                outbound.is_some_and(|outbound| !outbound.has_pending(Priority::Backlog));
        }
        let Some(holding) = self.holdings.get_mut(&site) else {
            return;
        };
        let mut inbound = self
            .subscriptions
            .inbound
            .range(get_site_keys(site))
            .map(|(_, inbound)| inbound);
        holding.is_synchronized = partners.iter().all(Option::is_some)
            && inbound.all(|inbound| inbound.purpose == Purpose::Uplink || inbound.is_caught_up());
        holding.has_settlements |=
            holding.is_synchronized || self.clock_ms - holding.opened_ms > SETTLEMENT_WAIT_MS;
        holding.is_first_holder = rank == Some(0) && !is_source_live;
        if !is_handed_off {
            holding.handing_off_ms = self.clock_ms;
        } else if self.clock_ms - holding.handing_off_ms > HANDOFF_MS {
            // The logs stay until they expire, and are offered again after a restart.
            holding.engine.clear();
            self.holdings.remove(&site);
            let keys: Vec<_> = self
                .subscriptions
                .inbound
                .range(get_site_keys(site))
                .map(|(key, _)| *key)
                .collect();
            keys.into_iter().for_each(|key| self.end_subscription(key));
        }
    }
}
