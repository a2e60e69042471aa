//! Lets one of the processes that have the same output send each message.
//!
//! A process with messages to send announces a claim, and waits briefly. It yields to a process that is
//! sending, or that has claimed too and has a lower id. A claim lapses unless it is repeated, so nothing
//! detects failures, and an idle output costs nothing. A lost announcement causes a repeat, never a loss.
//!
//! Consoles learn of each other's deliveries from their annotations. Nodes announce theirs, and repeat
//! those of a claim's keys, so that a node which was away sends nothing again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hmesh_alerts::{Outbox, OutboxEntry};
use hmesh_identity::{Identity, NodeId, Role};
use hmesh_runtime::MeshHandle;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, sleep};

const LEASE_TIME: Duration = Duration::from_secs(3);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// Exceeds a round trip through a site's tree, or between two consoles.
const CLAIM_TIME: Duration = Duration::from_millis(300);
/// A node first waits up to this long, so that few claim at once where hundreds have the output.
const MAX_NODE_BACKOFF: Duration = Duration::from_millis(400);
/// How often a process that has yielded looks again.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(250);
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
}

/// The right to send the messages of one outbox.
pub struct Lease {
    mesh: MeshHandle,
    identity: Arc<Identity>,
    /// Shared by the leases of a process, so that those after a reload do not wait again.
    is_connected: Arc<OnceCell<()>>,
    outbox: Outbox,
    state: Mutex<LeaseState>,
}

impl Lease {
    pub fn new(mesh: MeshHandle, outbox: Outbox, is_connected: Arc<OnceCell<()>>) -> Self {
        Self {
            is_connected,
            identity: mesh.run_query(|mesh| mesh.get_identity()),
            mesh,
            outbox,
            state: Mutex::default(),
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

    /// Waits until a node has the links over which its peers hear its claims.
    pub async fn wait_until_connected(&self) {
        let wait_for_peers = async || {
            while !self.mesh.run_query(|mesh| mesh.get_status().ready) {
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

    /// Returns whether this process may send `entries`. A peer may report some as delivered meanwhile.
    pub async fn acquire(&self, entries: &[OutboxEntry]) -> bool {
        let was_held = self.is_held();
        if was_held && !self.is_node() {
            return true;
        }
        if !was_held && self.is_node() {
            // Half of the nodes draw the last eighth, a quarter the one before, and so on.
            let share = 1.0 + rand::random::<f64>().log2() / 8.0;
            sleep(MAX_NODE_BACKOFF.mul_f64(share.max(0.0))).await;
        }
        if !was_held && self.has_rival(|_, _| true) {
            return false;
        }
        let keys = entries
            .iter()
            .filter(|_| self.is_node())
            .map(|entry| entry.message.format_key());
        match &Vec::from_iter(keys)[..] {
            [] => self.announce(Statement::Claim(Vec::new())),
            keys => self.announce_keys(Statement::Claim, keys),
        }
        sleep(CLAIM_TIME).await;
        let is_lost = self.has_rival(|node, is_sending| {
            (is_sending, std::cmp::Reverse(node))
                > (was_held, std::cmp::Reverse(self.identity.node))
        });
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

    /// Keeps the claim in force until `sending` completes.
    pub async fn hold_during<T>(&self, sending: impl Future<Output = T>) -> T {
        let mut sending = std::pin::pin!(sending);
        loop {
            if (self.state.lock().held_at).is_none_or(|time| time.elapsed() >= RENEWAL_INTERVAL / 2)
            {
                self.renew();
            }
            if let Ok(result) = tokio::time::timeout(RENEWAL_INTERVAL, &mut sending).await {
                return result;
            }
        }
    }

    /// Ends a batch. If it has `delivered` nothing, a peer may have a better route to the receiver.
    pub fn finish_batch(&self, delivered: &[OutboxEntry]) {
        if delivered.is_empty() {
            self.release();
        } else if self.is_node() {
            let keys = Vec::from_iter(delivered.iter().map(|entry| entry.message.format_key()));
            self.announce_keys(Statement::Delivered, &keys);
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
            Statement::Hold => drop(self.state.lock().peers.insert(sender, (end, true))),
            Statement::Release => drop(self.state.lock().peers.remove(&sender)),
            Statement::Delivered(keys) if self.is_node() => {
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
