//! The layers below the parts: identity, time, the logs, the links and the views.
//!
//! A part's methods take the [`Context`], and each lower part that they use, as parameters. To reach
//! a higher part they queue a [`Signal`], which `Mesh` routes after the current step.

mod append;
mod busy_deciders;
mod clock;
mod counters;
mod durability;
mod lag;
mod large_rules;
mod publications;
mod site_status;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use hmesh_api::{ConnectionId, NetworkCommand, Now, Output};
use hmesh_correlate::{Episode, Rule, RuleSet};
use hmesh_identity::{Credentials, Identity, Role, SiteId};
use hmesh_verdict::trust::Trust;
use hmesh_verdict::{RuleDigest, is_former_builtin_rule};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub use self::append::get_retention_time;
use self::busy_deciders::BusyDeciders;
pub use self::busy_deciders::QueueId;
use self::clock::Clock;
use self::counters::Counters;
use self::durability::Durability;
pub use self::durability::{REPLICA_SYNC_MS, ReportQueue};
pub use self::lag::{LAG_DURATION_MS, Lag};
pub use self::publications::{MAX_CLOCK_SKEW_MS, Publications};
pub use self::site_status::{
    get_received_site_status, get_uplink_site_status, is_served_by_mirrors, is_site_status_fresh,
    record_site_retention,
};
use crate::config::MeshConfig;
use crate::fleet::directory::Directory;
use crate::link::{Link, Links, is_dialled};
use crate::log::{Appended, Coverage, Extent, LogStore, Position, Stream};
use crate::site::membership::Membership;
use crate::storage::Storage;
use crate::wire::{Message, SiteMessage, TreeFilter};

/// Something that higher parts must learn.
pub enum Signal {
    /// This process has added entries to a log.
    Appended(Appended),
    /// A link was removed.
    LinkClosed {
        connection: ConnectionId,
        link: Box<Link>,
        has_failed: bool,
    },
    /// The index of this node's site was committed with this undecided episode.
    CandidateRecovered(Episode),
    /// `Context::known_rules` has grown.
    RulesLearned,
    /// `Context::rules` was replaced.
    RulesReplaced,
    /// A revocation voids these held positions.
    Revoked {
        positions: Coverage,
        /// Whether it also voids what the key had signed before.
        voids_history: bool,
    },
    /// A decider needs the copies of the events of `witness`. [`Signal::CopiesChecked`] follows.
    CopiesRequested {
        request: hmesh_api::RequestId,
        /// Whether it evaluates the ring's index, and not its site's.
        is_ring: bool,
        witness: hmesh_correlate::Witness,
        /// The time after which missing answers are given up.
        timeout_ms: i64,
    },
    CopiesChecked(hmesh_api::RequestId, hmesh_api::CopyCheck),
    /// A site's decider needs other sites' copies of these facts. [`Signal::PacksFound`] follows.
    PacksRequested(hmesh_api::RequestId, Vec<hmesh_correlate::Fact>),
    /// Those copies, each with the date of the pack that matched it.
    PacksFound(hmesh_api::RequestId, Vec<(hmesh_correlate::Fact, i64)>),
}

pub struct Context {
    pub config: MeshConfig,
    pub credentials: Credentials,
    pub identity: Arc<Identity>,
    pub rules: Arc<RuleSet>,
    /// The digests of all rules that this process has used or an operator has published.
    pub known_rules: BTreeSet<RuleDigest>,
    /// A cache of the large rules that are stored, but not in `rules`.
    superseded_rules: BTreeMap<RuleDigest, Arc<Rule>>,
    pub publications: Publications,
    pub random: ChaCha8Rng,
    pub clock: Clock,
    pub clock_ms: i64,
    pub unix_ms: i64,
    /// How far `unix_ms` is ahead of the median of this process's and its peers' clocks.
    pub clock_error_ms: i64,
    /// The time of most peers' clocks, less the uptime. `None` until this process has had two peers.
    pub fleet_offset_ms: Option<i64>,
    /// Whether a console subscribes to this site's verdicts here.
    pub has_verdict_subscriber: bool,
    pub last_id: u64,
    pub counters: Counters,
    pub outputs: VecDeque<Output>,
    pub signals: VecDeque<Signal>,
    pub is_reconciliation_requested: bool,
    pub logs: LogStore,
    pub durability: Durability,
    pub links: Links,
    pub membership: Membership,
    pub directory: Directory,
    pub lag: Lag,
    pub busy_deciders: BusyDeciders,
    /// The ends of the logs that this node writes.
    log_ends: BTreeMap<(SiteId, Stream), Position>,
}

pub fn get_longest_horizon_ms(context: &Context) -> i64 {
    let horizons_ms = context.rules.rules().iter().map(|rule| rule.horizon_ms());
    horizons_ms.max().unwrap_or(0)
}

impl Context {
    pub fn new(
        config: MeshConfig,
        credentials: Credentials,
        rules: Arc<RuleSet>,
        storage: Box<dyn Storage>,
        mut random: ChaCha8Rng,
        now: Now,
    ) -> Self {
        Context {
            identity: Arc::new(credentials.identity().clone()),
            logs: LogStore::new(storage, Trust::new(credentials.trust_root().clone())),
            membership: Membership::new(
                &config,
                credentials.clone(),
                ChaCha8Rng::from_rng(&mut random),
            ),
            config,
            credentials,
            rules,
            known_rules: BTreeSet::new(),
            superseded_rules: BTreeMap::new(),
            publications: Publications::default(),
            random,
            clock: Clock::new(now),
            clock_ms: 0,
            unix_ms: now.unix_ms,
            clock_error_ms: 0,
            fleet_offset_ms: None,
            has_verdict_subscriber: false,
            last_id: 0,
            counters: Counters::default(),
            outputs: VecDeque::new(),
            signals: VecDeque::new(),
            is_reconciliation_requested: false,
            durability: Durability::default(),
            links: Links::default(),
            directory: Directory::default(),
            lag: Lag::default(),
            busy_deciders: BusyDeciders::default(),
            log_ends: BTreeMap::new(),
        }
    }

    /// Advances to `now`, given that an input was due by `deadline_ms`.
    pub fn advance_clock(&mut self, now: Now, deadline_ms: i64) {
        let stall_ms = self.clock.advance(now, deadline_ms);
        self.clock_ms = self.clock.get_time_ms();
        self.unix_ms = now.unix_ms;
        self.links.clock_ms = self.clock_ms;
        self.membership.set_clock(self.clock_ms, self.unix_ms);
        if let Some(stall_ms) = stall_ms {
            self.counters.stalls += 1;
            self.directory.age_site_statuses(stall_ms);
            self.membership.handle_stall(stall_ms);
        }
        self.links.slack_ms = self.membership.awareness.get_slack_ms();
        self.links.saturation_ms = self.membership.processor.get_saturation_ms();
    }

    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn request_reconciliation(&mut self) {
        self.is_reconciliation_requested = true;
    }

    pub fn count_drop(&mut self, reason: &'static str) {
        *self.counters.drops.entry(reason).or_default() += 1;
    }

    pub fn is_own_site(&self, site: SiteId) -> bool {
        self.identity.role == Role::Node && site == self.identity.site
    }

    /// Whether the certificate of `identity` has expired by this process's clock.
    pub fn is_expired(&self, identity: &Identity) -> bool {
        identity.expires_ms < self.unix_ms
    }

    /// Returns the time of most peers' clocks. A step of this process's clock does not change it.
    pub fn get_fleet_time_ms(&self) -> i64 {
        (self.fleet_offset_ms).map_or(self.unix_ms, |offset_ms| {
            offset_ms.saturating_add(self.clock.get_uptime_ms())
        })
    }

    /// Whether peers must refuse this process, because its certificate has expired or is revoked.
    pub fn is_excluded(&self) -> bool {
        self.is_expired(&self.identity) || self.logs.trust.is_revoked(&self.identity)
    }

    /// Whether this node takes only its own logs of its site's evidence.
    pub fn is_leaf(&self) -> bool {
        self.logs.history.extent == Extent::OwnLogs
    }

    /// Whether this node receives all verdicts and notices of its site.
    pub fn lists_verdicts(&self) -> bool {
        self.logs.history.extent == Extent::WholeSite || self.config.has_outputs
    }

    /// Whether this node has all entries of its own logs that its site could return after a lost disk.
    pub fn has_own_logs(&self) -> bool {
        self.membership.is_ready() && !self.logs.history.is_restoring_own_logs
    }

    /// Tells the member on `connection` this node's floor and filter, unless it knows them.
    pub fn announce_filter(&mut self, connection: ConnectionId) {
        // A child may take a leaf for a holder, and its entries must still reach the site.
        let lowest_extent = match is_dialled(connection) {
            true => Extent::OwnLogs,
            false => Extent::Unarchived,
        };
        let filter = TreeFilter {
            extent: self.logs.history.extent.max(lowest_extent),
            needs_verdicts: self.config.has_outputs || self.has_verdict_subscriber,
        };
        if let Some(link) = self.links.get_mut(connection)
            && std::mem::replace(&mut link.announced_filter, filter) != filter
        {
            (self.links).send(connection, Message::Site(SiteMessage::Filter(filter)));
        }
        let floor_ms = self.logs.history.floor_ms;
        if let Some(link) = self.links.get_mut(connection)
            && std::mem::replace(&mut link.announced_floor_ms, floor_ms) != floor_ms
        {
            self.links
                .send(connection, Message::Site(SiteMessage::Floor(floor_ms)));
        }
    }

    /// Closes a link because of what the peer sent, and counts `reason`.
    pub fn reject_link(&mut self, connection: ConnectionId, reason: &'static str) {
        self.count_drop(reason);
        self.close_link(connection, true);
    }

    pub fn close_link(&mut self, connection: ConnectionId, has_failed: bool) {
        self.links
            .commands
            .push_back(NetworkCommand::Close { connection });
        self.remove_link(connection, has_failed);
    }

    pub fn remove_link(&mut self, connection: ConnectionId, has_failed: bool) {
        if let Some(link) = self.links.remove_link(connection, has_failed) {
            self.signals.push_back(Signal::LinkClosed {
                connection,
                link: Box::new(link),
                has_failed,
            });
        }
    }

    pub fn is_rule_known(&self, digest: &RuleDigest) -> bool {
        self.known_rules.contains(digest) || is_former_builtin_rule(digest)
    }
}
