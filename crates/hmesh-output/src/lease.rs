//! Lets one of the processes that have the same output send each message.
//!
//! A process with messages to send announces a claim, and waits briefly. It yields to a process that is
//! sending, or that has claimed too and has a lower id. A claim lapses unless it is repeated, so nothing
//! detects failures, and an idle output costs nothing. A lost announcement causes a repeat, never a loss.
//!
//! A process releases its claim while it cannot connect, and abandons the attempt if a peer then claims.
//!
//! Consoles learn of each other's deliveries from their annotations. Nodes announce theirs, and repeat
//! those of a claim's keys, so that a node which was away sends nothing again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hmesh_alerts::Outbox;
use hmesh_identity::{Identity, NodeId, Role};
use hmesh_runtime::MeshHandle;
use hmesh_runtime::driver::get_unix_ms;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, sleep};

use crate::progress::ConnectionProgress;
use crate::yield_timeout::{MIN_YIELD_TIMEOUT, YieldTimeout};
use crate::{DeliveryFailure, FailureKind};

const LEASE_TIME: Duration = Duration::from_secs(3);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// Exceeds a round trip through a site's tree, or between two consoles.
const CLAIM_TIME: Duration = Duration::from_millis(300);
/// A node first waits up to this long, so that few claim at once where hundreds have the output.
const MAX_NODE_BACKOFF: Duration = Duration::from_millis(400);
/// How often a process that has yielded looks again.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Well below [`CLAIM_TIME`], so that a process which connects after all stops a peer's claim.
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_KEYS_PER_ANNOUNCEMENT: usize = 64;

#[derive(Serialize, Deserialize)]
enum Statement {
    /// The sender wants to send these keys.
    Claim(Vec<String>),
    /// The sender is sending.
    Hold,
    Release,
    Delivered(Vec<String>),
}

#[derive(Default)]
struct LeaseState {
    /// When each peer's claim lapses, and whether it is sending.
    peers: BTreeMap<NodeId, (Instant, bool)>,
    /// When this process last announced [`Statement::Hold`].
    held_at: Option<Instant>,
    /// When the mesh was last seen to be resuming from a pause.
    resuming_at: Option<Instant>,
    /// When a peer last began to send, unless it has delivered since.
    peer_started_at: Option<Instant>,
}

/// The right to send the messages of one outbox.
pub struct Lease {
    mesh: MeshHandle,
    identity: Arc<Identity>,
    /// Shared by the leases of a process, so that those after a reload do not wait again.
    is_connected: Arc<OnceCell<()>>,
    outbox: Outbox,
    state: Mutex<LeaseState>,
    /// Shared with the lease that replaces this one at a reload.
    pub yield_timeout: Arc<Mutex<YieldTimeout>>,
}

impl Lease {
    pub fn new(mesh: MeshHandle, outbox: Outbox, is_connected: Arc<OnceCell<()>>) -> Self {
        Self {
            is_connected,
            identity: mesh.run_query(|mesh| mesh.get_identity()),
            mesh,
            outbox,
            state: Mutex::default(),
            yield_timeout: Arc::default(),
        }
    }

    fn is_node(&self) -> bool {
        self.identity.role == Role::Node
    }

    fn announce(&self, statement: Statement) {
        let payload = hmesh_proto::encoding::encode(&(self.outbox.format_shared_name(), statement));
        self.mesh.send_announcement(payload);
    }

    fn announce_keys(&self, build_statement: fn(Vec<String>) -> Statement, keys: &[String]) {
        for keys in keys.chunks(MAX_KEYS_PER_ANNOUNCEMENT) {
            self.announce(build_statement(keys.to_vec()));
        }
    }

    /// Waits until a node has the links over which its peers hear its claims. With an expired certificate
    /// it gets none, and sends as one that is cut off.
    pub async fn wait_until_connected(&self) {
        let wait_for_peers = async || {
            while !self.mesh.run_query(|mesh| {
                mesh.get_status().ready || mesh.get_identity().expires_ms < get_unix_ms()
            }) {
                sleep(RETRY_INTERVAL).await;
            }
            // Peers that have started at the same time are still joining.
            sleep(LEASE_TIME).await;
        };
        if self.is_node() {
            self.is_connected.get_or_init(wait_for_peers).await;
        }
    }

    /// Whether a peer's claim is in force and `precedes` this process.
    fn has_rival(&self, precedes: impl Fn(NodeId, bool) -> bool) -> bool {
        let peers = &mut self.state.lock().peers;
        peers.retain(|_, (end, _)| *end > Instant::now());
        (peers.iter()).any(|(node, (_, is_sending))| precedes(*node, *is_sending))
    }

    /// Whether this process's claim lasts until its next renewal.
    fn is_held(&self) -> bool {
        (self.state.lock().held_at)
            .is_some_and(|time| time.elapsed() < LEASE_TIME - RENEWAL_INTERVAL)
    }

    /// Whether a peer that is sending too, as after a network partition, has the lower id.
    fn has_preceding_sender(&self) -> bool {
        self.has_rival(|node, is_sending| is_sending && node < self.identity.node)
    }

    /// Whether this process may lack its links, or its peers' claims and deliveries, after a pause.
    fn is_resuming(&self) -> bool {
        let now = self.mesh.is_resuming().then(Instant::now);
        let resuming_at = &mut self.state.lock().resuming_at;
        *resuming_at = now.or(*resuming_at);
        resuming_at.is_some_and(|time| time.elapsed() < LEASE_TIME)
    }

    /// Returns whether this process may send the messages `keys`. A peer may report some as delivered meanwhile.
    pub async fn acquire(&self, keys: &[String]) -> bool {
        let was_held = self.is_held();
        if was_held && !self.is_node() && !self.has_preceding_sender() {
            return true;
        }
        if !was_held && self.is_resuming() {
            return false;
        }
        if !was_held && self.is_node() {
            // Half of the nodes draw the last eighth, a quarter the one before, and so on.
            let share = 1.0 + rand::random::<f64>().log2() / 8.0;
            sleep(MAX_NODE_BACKOFF.mul_f64(share.max(0.0))).await;
        }
        if !was_held && self.has_rival(|_, _| true) {
            return false;
        }
        match self.is_node() && !keys.is_empty() {
            true => self.announce_keys(Statement::Claim, keys),
            false => self.announce(Statement::Claim(Vec::new())),
        }
        sleep(CLAIM_TIME).await;
        let is_lost = self.has_rival(|node, is_sending| {
            (is_sending, std::cmp::Reverse(node))
                > (was_held, std::cmp::Reverse(self.identity.node))
        }) || (!self.is_held() && self.is_resuming());
        if is_lost {
            self.release();
        }
        !is_lost
    }

    fn renew(&self) {
        self.state.lock().held_at = Some(Instant::now());
        self.announce(Statement::Hold);
    }

    fn release(&self) {
        self.state.lock().held_at = None;
        self.announce(Statement::Release);
    }

    /// Returns the time since the last renewal, unless the peers consider the claim lapsed.
    fn get_claim_age(&self) -> Option<Duration> {
        let age = self.state.lock().held_at?.elapsed();
        (age < LEASE_TIME).then_some(age)
    }

    /// Returns whether this process may start another attempt of its batch.
    pub fn may_continue(&self) -> bool {
        self.get_claim_age().is_some() && !self.has_preceding_sender()
    }

    fn is_stalled(&self, progress: &ConnectionProgress) -> bool {
        progress.get_connecting_time() >= self.yield_timeout.lock().get_duration()
    }

    /// Keeps the claim in force until `sending` completes, except while it cannot connect. A claim that
    /// has lapsed in a pause is not renewed, because a peer may have taken over.
    pub async fn hold_during<T>(
        &self,
        progress: &ConnectionProgress,
        sending: impl Future<Output = T>,
    ) -> T {
        let (mut sending, mut was_stalled) = (std::pin::pin!(sending), false);
        if (self.get_claim_age()).is_none_or(|age| age >= RENEWAL_INTERVAL / 2) {
            self.renew();
        }
        loop {
            let result = tokio::time::timeout(PROGRESS_POLL_INTERVAL, &mut sending).await;
            (self.yield_timeout.lock()).record_connecting_time(progress.get_connecting_time());
            let is_stalled = self.is_stalled(progress);
            let is_due = (self.get_claim_age()).is_some_and(|age| age >= RENEWAL_INTERVAL);
            match (was_stalled, is_stalled) {
                (false, true) => self.release(),
                (true, false) => self.renew(),
                (false, false) if is_due => self.renew(),
                _ => {}
            }
            was_stalled = is_stalled;
            if let Ok(result) = result {
                return result;
            }
        }
    }

    /// Completes when a peer claims the messages while the attempt with `progress` cannot connect.
    pub async fn wait_for_takeover(&self, progress: &ConnectionProgress) -> DeliveryFailure {
        while !(self.is_stalled(progress) && self.has_rival(|_, _| true)) {
            sleep(PROGRESS_POLL_INTERVAL).await;
        }
        self.yield_timeout.lock().record_takeover();
        let time = progress.get_connecting_time();
        DeliveryFailure {
            error: anyhow::anyhow!("no connection within {time:.1?}, so a peer takes over"),
            kind: FailureKind::Unavailable(LEASE_TIME),
        }
    }

    /// Tells a node's peers that the receiver has confirmed the messages `keys`.
    pub fn announce_deliveries(&self, keys: &[String]) {
        if self.is_node() {
            self.announce_keys(Statement::Delivered, keys);
        }
    }

    /// Ends a batch. Unless it `has_delivered`, a peer may have a better route to the receiver.
    pub fn finish_batch(&self, has_delivered: bool) {
        self.yield_timeout.lock().finish_batch(has_delivered);
        if !has_delivered {
            self.release();
        }
    }

    async fn handle_statement(
        &self,
        sender: NodeId,
        statement: Statement,
    ) -> Result<(), hmesh_alerts::StoreError> {
        let end = Instant::now() + LEASE_TIME;
        match statement {
            Statement::Claim(keys) => {
                {
                    let peers = &mut self.state.lock().peers;
                    let is_sending = peers
                        .get(&sender)
                        .is_some_and(|(end, is_sending)| *is_sending && *end > Instant::now());
                    peers.insert(sender, (end, is_sending));
                }
                if self.is_held() {
                    // This does not extend the claim, which must lapse once this process is idle.
                    self.announce(Statement::Hold);
                }
                if !keys.is_empty() {
                    self.announce_keys(
                        Statement::Delivered,
                        &self.outbox.select_delivered(keys).await?,
                    );
                }
            }
            Statement::Hold => {
                let mut state = self.state.lock();
                let previous = state.peers.insert(sender, (end, true));
                if previous.is_none_or(|(_, was_sending)| !was_sending) {
                    state.peer_started_at = Some(Instant::now());
                }
            }
            Statement::Release => {
                let mut state = self.state.lock();
                let was_sending = matches!(state.peers.remove(&sender), Some((_, true)));
                // An earlier release follows a refusal, which says nothing about the time to connect.
                let is_late = |time: Instant| time.elapsed() >= MIN_YIELD_TIMEOUT / 2;
                if was_sending && state.peer_started_at.is_some_and(is_late) {
                    self.yield_timeout.lock().record_peer_stall();
                }
            }
            Statement::Delivered(keys) if self.is_node() => {
                let started_at = {
                    let mut state = self.state.lock();
                    let is_sending = matches!(state.peers.get(&sender), Some((_, true)));
                    state.peer_started_at.take_if(|_| is_sending)
                };
                if let Some(time) = started_at {
                    (self.yield_timeout.lock()).record_peer_delivery(time.elapsed());
                }
                self.outbox.record_peer_deliveries(keys).await?
            }
            Statement::Delivered(_) => {}
        }
        Ok(())
    }

    /// Applies the peers' announcements. It never completes while the mesh runs.
    pub async fn follow_peers(&self) {
        let (mut announcements, own_name) = (
            self.mesh.subscribe_announcements(),
            self.outbox.format_shared_name(),
        );
        loop {
            let (sender, payload) = match announcements.recv().await {
                Ok(announcement) => announcement,
                Err(RecvError::Lagged(_)) => continue,
                Err(RecvError::Closed) => return,
            };
            if let Some((name, statement)) = hmesh_proto::encoding::decode::<(String, _)>(&payload)
                && name == own_name
                && let Err(error) = self.handle_statement(sender, statement).await
            {
                tracing::warn!(%error, "cannot compare an output's deliveries with a peer's");
            }
        }
    }
}
