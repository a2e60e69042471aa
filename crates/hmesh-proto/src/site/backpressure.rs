//! Keeps an origin from acknowledging evidence faster than its site replicates it (P4).
//!
//! A busy origin asks three nodes of the core which of its new entries they hold. An entry is
//! *confirmed* once two of them have it, and they sync it within [`crate::context::REPLICA_SYNC_MS`].
//! The unconfirmed entries form a window, like TCP's: it may hold what was confirmed in the last
//! [`WINDOW_MS`], and nothing older than [`MAX_LAG_MS`]. While it is full, inputs wait.
//!
//! A peer that is silent, has no working disk or makes no progress is not waited for, and the next
//! node of the core is asked. A quiet origin sends nothing. journal/design/backpressure.md has the reasons.

use std::collections::{BTreeMap, VecDeque};

use hmesh_api::ConnectionId;
use hmesh_identity::NodeId;

use crate::context::Context;
use crate::log::{Appended, Coverage};
use crate::placement::rank_nodes;
use crate::site::tree::require_member_link;
use crate::wire::{Message, SiteMessage};

/// The copies that P4 needs besides the origin's.
const COPY_COUNT: usize = 2;
/// One more than needed, so that a single slow peer costs nothing.
const POLLED_PEER_COUNT: usize = COPY_COUNT + 1;
/// With a peer's sync delay, this stays within the 5 s of P4.
const MAX_LAG_MS: i64 = 2000;
/// The window holds this much of the peers' measured throughput. A limit on age alone would let a
/// ten times faster origin queue 20 s of their work.
const WINDOW_MS: i64 = 1500;
/// About a quarter of a second of one core.
const MIN_WINDOW_ENTRIES: u64 = 4096;
/// An origin is busy if it appends its share of this many entries within [`MAX_LAG_MS`]. All quiet
/// origins together then need about an eighth of a peer's core.
const BUSY_SITE_ENTRIES: u64 = 4096;
/// The least such share, ten times the reference load.
const MIN_BUSY_ENTRIES: u64 = 64;
const POLL_INTERVAL_MS: i64 = 500;
/// Replaces [`POLL_INTERVAL_MS`] for an answered request while the window is over half full.
const FAST_POLL_INTERVAL_MS: i64 = 25;
/// A peer that has sent nothing for this long, and owes an answer, is out of contact. This timeout and
/// the next are extended by the links' slack, because an overloaded peer is the one to wait for.
const SILENCE_TIMEOUT_MS: i64 = 2000;
/// A peer whose answers show no new entry for this long refuses or never receives them.
const PROGRESS_TIMEOUT_MS: i64 = 3000;
/// Limits that extension, and so the pause that the failure of a peer causes in an overloaded site.
const MAX_SLACK_MS: i64 = 2000;
/// An overloaded peer's answer may queue this long behind its other work.
const ANSWER_TIMEOUT_MS: i64 = 15_000;
/// After this long with a full window, [`RESERVE_ENTRIES`] pass anyway, so no peer can stop an origin.
const MAX_PAUSE_MS: i64 = 4000;
const RESERVE_ENTRIES: u64 = 512;

/// Entries that are confirmed together: those of one instant, up to [`Self::MAX_ENTRIES`].
struct Group {
    appended_ms: i64,
    positions: Coverage,
}

impl Group {
    const MAX_ENTRIES: u64 = 512;
}

#[derive(Default)]
struct Peer {
    /// Its last answer. `None` if it cannot store entries, or replaces another peer and has not answered yet.
    held: Option<Coverage>,
    requested_ms: Option<i64>,
    /// The time of the first request since its last answer.
    unanswered_since_ms: Option<i64>,
    answered_ms: i64,
    /// When any of its messages last arrived.
    heard_ms: i64,
    /// The time of the first answer that lacked entries and had no new ones.
    stalled_since_ms: Option<i64>,
}

impl Peer {
    /// Whether it is out of contact, cannot store entries, or makes no progress.
    fn has_failed(&self, clock_ms: i64, slack_ms: i64) -> bool {
        let is_silent = self.unanswered_since_ms.is_some_and(|since_ms| {
            clock_ms - since_ms.max(self.heard_ms) >= SILENCE_TIMEOUT_MS + slack_ms
                || clock_ms - since_ms >= ANSWER_TIMEOUT_MS
        });
        let is_stalled = (self.stalled_since_ms)
            .is_some_and(|since_ms| self.answered_ms - since_ms >= PROGRESS_TIMEOUT_MS + slack_ms);
        is_silent || is_stalled || self.held.is_none() && self.answered_ms > 0
    }

    fn holds_group(&self, group: &Group) -> bool {
        (self.held.as_ref()).is_some_and(|held| held.is_superset(&group.positions))
    }
}

/// The window of a busy origin.
#[derive(Default)]
struct Window {
    /// All entries since the origin became busy.
    appended: Coverage,
    unconfirmed: VecDeque<Group>,
    unconfirmed_count: u64,
    /// The times and sizes of the confirmations of the last [`WINDOW_MS`], and their sum.
    confirmations: VecDeque<(i64, u64)>,
    confirmed_count: u64,
    peers: BTreeMap<NodeId, Peer>,
    /// Whether a peer has reported that it lacks entries older than [`MAX_LAG_MS`].
    is_overdue: bool,
    full_since_ms: Option<i64>,
    reserve_count: u64,
    next_poll_ms: Option<i64>,
}

impl Window {
    fn record_entries(&mut self, change: &Appended, clock_ms: i64) {
        let (log, range) = (
            change.chunk.log,
            change.chunk.get_range(change.offsets.clone()),
        );
        self.appended.insert(log, range.clone());
        self.unconfirmed_count += range.end - range.start;
        self.reserve_count = self.reserve_count.saturating_sub(range.end - range.start);
        match self.unconfirmed.back_mut() {
            Some(group)
                if group.appended_ms == clock_ms
                    && group.positions.count_entries() < Group::MAX_ENTRIES =>
            {
                group.positions.insert(log, range)
            }
            _ => self.unconfirmed.push_back(Group {
                appended_ms: clock_ms,
                positions: [(log, range)].into_iter().collect(),
            }),
        }
    }

    fn get_capacity(&self) -> u64 {
        self.confirmed_count.max(MIN_WINDOW_ENTRIES)
    }

    fn is_full(&self) -> bool {
        self.is_overdue || self.unconfirmed_count >= self.get_capacity()
    }

    /// Keeps the first [`POLLED_PEER_COUNT`] `candidates` that have not failed, and the failed ones
    /// before them, which may recover.
    fn select_peers(&mut self, candidates: Vec<NodeId>, clock_ms: i64, slack_ms: i64) {
        let mut former = std::mem::take(&mut self.peers);
        // Waiting for each replacement's first answer would pause a cut-off node several times.
        let initial_held = former.is_empty().then(Coverage::default);
        let mut working_count = 0;
        for node in candidates {
            let peer = former.remove(&node).unwrap_or_else(|| Peer {
                held: initial_held.clone(),
                ..Peer::default()
            });
            working_count += usize::from(!peer.has_failed(clock_ms, slack_ms));
            self.peers.insert(node, peer);
            if working_count == POLLED_PEER_COUNT {
                break;
            }
        }
    }

    /// Removes the entries that enough peers hold, or that no working peer is left to confirm.
    fn confirm_entries(&mut self, clock_ms: i64, slack_ms: i64) {
        let working = Vec::from_iter(
            self.peers
                .values()
                .filter(|peer| peer.held.is_some() && !peer.has_failed(clock_ms, slack_ms)),
        );
        while let Some(group) = self.unconfirmed.pop_front_if(|group| {
            let holders = working.iter().filter(|peer| peer.holds_group(group));
            holders.count() >= COPY_COUNT.min(working.len())
        }) {
            let entry_count = group.positions.count_entries();
            self.unconfirmed_count -= entry_count;
            if !working.is_empty() {
                self.confirmations.push_back((clock_ms, entry_count));
                self.confirmed_count += entry_count;
            }
        }
        while let Some((_, entry_count)) =
            (self.confirmations).pop_front_if(|(time_ms, _)| clock_ms - *time_ms >= WINDOW_MS)
        {
            self.confirmed_count -= entry_count;
        }
        self.is_overdue = self.unconfirmed.front().is_some_and(|group| {
            let mut lacking = working.iter().filter(|peer| !peer.holds_group(group));
            lacking.any(|peer| peer.answered_ms - group.appended_ms >= MAX_LAG_MS)
        });
        self.full_since_ms = match self.full_since_ms {
            _ if !self.is_full() => None,
            Some(since_ms) if clock_ms - since_ms >= MAX_PAUSE_MS => {
                self.reserve_count = RESERVE_ENTRIES;
                Some(clock_ms)
            }
            since_ms => since_ms.or(Some(clock_ms)),
        };
    }

    fn send_requests(&mut self, context: &mut Context) {
        let is_filling = 2 * self.unconfirmed_count > self.get_capacity();
        self.next_poll_ms = None;
        for (node, peer) in &mut self.peers {
            let connection = require_member_link(context, *node);
            if (peer.held.as_ref()).is_some_and(|held| held.is_superset(&self.appended)) {
                continue;
            }
            if let Some(requested_ms) = peer.requested_ms {
                let is_fast = is_filling && peer.unanswered_since_ms.is_none();
                if is_fast && context.clock_ms - requested_ms < FAST_POLL_INTERVAL_MS {
                    self.next_poll_ms = Some(context.clock_ms + FAST_POLL_INTERVAL_MS);
                    continue;
                } else if !is_fast && context.clock_ms - requested_ms < POLL_INTERVAL_MS {
                    continue;
                }
            }
            peer.unanswered_since_ms.get_or_insert(context.clock_ms);
            if let Some(connection) = connection {
                peer.requested_ms = Some(context.clock_ms);
                let request = SiteMessage::RequestHeld(self.appended.clone());
                context.links.send(connection, Message::Site(request));
            }
        }
    }
}

#[derive(Default)]
pub struct Backpressure {
    /// The start of the period in which entries are being counted, and their number.
    period: (i64, u64),
    busy_until_ms: i64,
    /// `None` while the origin is quiet.
    window: Option<Window>,
}

/// Tells an origin which of `positions` this node holds, or need not hold because they have expired.
pub fn handle_held_request(context: &mut Context, connection: ConnectionId, positions: Coverage) {
    let held = context.select_stored(&positions);
    (context.links).send(connection, Message::Site(SiteMessage::Held(held)));
}

impl Backpressure {
    /// Records a change that this process has made to one of its logs.
    pub fn record_change(&mut self, context: &Context, change: &Appended) {
        let log = change.chunk.log;
        if !log.stream.is_evidence() || log.origin != context.identity.node {
            return;
        }
        if context.clock_ms - self.period.0 >= MAX_LAG_MS {
            self.period = (context.clock_ms, 0);
        }
        self.period.1 += change.offsets.len() as u64;
        let share = BUSY_SITE_ENTRIES / context.membership.view.alive_count.max(1) as u64;
        if self.period.1 >= share.max(MIN_BUSY_ENTRIES) {
            self.busy_until_ms = context.clock_ms + 2 * MAX_LAG_MS;
            self.window.get_or_insert_default();
        }
        if let Some(window) = self.window.as_mut().filter(|_| !change.offsets.is_empty()) {
            window.record_entries(change, context.clock_ms);
        }
    }

    pub fn handle_held(&mut self, node: NodeId, held: Option<Coverage>, clock_ms: i64) {
        let Some(window) = &mut self.window else {
            return;
        };
        let Some(peer) = window.peers.get_mut(&node) else {
            return;
        };
        let held = held.map(|held| window.appended.select_common(&held));
        let is_stalled = (held.as_ref().zip(peer.held.as_ref())).is_some_and(|(held, former)| {
            former.is_superset(held) && !held.is_superset(&window.appended)
        });
        peer.stalled_since_ms = is_stalled.then(|| peer.stalled_since_ms.unwrap_or(clock_ms));
        (peer.held, peer.answered_ms, peer.unanswered_since_ms) = (held, clock_ms, None);
    }

    /// Applies the answers so far, and sends the requests that are due.
    pub fn update_window(&mut self, context: &mut Context) {
        let Some(window) = &mut self.window else {
            return;
        };
        let (view, own_node) = (&context.membership.view, context.identity.node);
        let core = view.get_core().iter().take(view.ready_count);
        // A suspicion may only mean overload, so a suspect stays until it fails the tests here.
        let suspects = (window.peers.keys())
            .filter(|node| !view.order.contains(node) && view.alive.binary_search(node).is_ok());
        let others = core
            .chain(suspects)
            .copied()
            .filter(|node| *node != own_node);
        let candidates = rank_nodes(own_node.0, others);
        for (node, peer) in &mut window.peers {
            if peer.unanswered_since_ms.is_some() {
                // A handshake alone is no sign of life: the transport of a stuck process completes it.
                let links = (context.links).find_links(|link, identity| {
                    identity.node == *node && link.control_hash.is_some()
                });
                let times_ms = links
                    .iter()
                    .filter_map(|link| Some(context.links.get(*link)?.last_received_ms));
                peer.heard_ms = times_ms.fold(peer.heard_ms, i64::max);
            }
        }
        let slack_ms = context.links.find_highest_slack_ms().min(MAX_SLACK_MS);
        window.select_peers(candidates, context.clock_ms, slack_ms);
        window.confirm_entries(context.clock_ms, slack_ms);
        window.send_requests(context);
        if window.is_full() {
            self.busy_until_ms = context.clock_ms + 2 * MAX_LAG_MS;
        } else if context.clock_ms >= self.busy_until_ms {
            self.window = None;
        }
    }

    pub fn poll_timeout(&self) -> Option<i64> {
        self.window.as_ref()?.next_poll_ms
    }

    /// Whether inputs must wait.
    pub fn is_window_full(&self) -> bool {
        (self.window.as_ref()).is_some_and(|window| window.is_full() && window.reserve_count == 0)
    }

    pub fn count_unconfirmed_entries(&self) -> u64 {
        (self.window.as_ref()).map_or(0, |window| window.unconfirmed_count)
    }
}
