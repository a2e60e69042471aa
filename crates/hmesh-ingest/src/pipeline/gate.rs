//! Holds a starting node's inputs back until it has the newest rule pack. The acknowledging node's
//! pack fixes what an event matched, so an event that is read under an older one stays wrong.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::watch;

use super::Protocol;

/// The longest wait of a network input, whose senders have bounded queues. Files have no limit.
const NETWORK_HOLD_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Default, PartialEq)]
enum GateState {
    #[default]
    Closed,
    OpenForNetwork,
    Open,
}

impl GateState {
    fn is_open(self, protocol: Protocol) -> bool {
        self == Self::Open || (self == Self::OpenForNetwork && protocol != Protocol::File)
    }
}

/// Starts closed. Its clones share one state.
#[derive(Clone, Default)]
pub struct InputGate(watch::Sender<GateState>);

impl InputGate {
    /// Opens the gate once `has_newest_pack` completes.
    pub async fn open_after(self, has_newest_pack: impl Future<Output = ()>) {
        let mut has_newest_pack = pin!(has_newest_pack);
        if tokio::time::timeout(NETWORK_HOLD_TIMEOUT, &mut has_newest_pack)
            .await
            .is_err()
        {
            tracing::warn!("the newest rule pack has not arrived; network inputs start without it");
            self.0.send_replace(GateState::OpenForNetwork);
            has_newest_pack.await;
        }
        self.0.send_replace(GateState::Open);
    }

    pub fn is_open(&self, protocol: Protocol) -> bool {
        self.0.borrow().is_open(protocol)
    }

    pub async fn wait_until_open(&self, protocol: Protocol) {
        _ = self
            .0
            .subscribe()
            .wait_for(|state| state.is_open(protocol))
            .await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn network_inputs_wait_at_most_30_s_and_files_wait_for_the_pack() {
        for (pack_seconds, network_seconds) in [(2, 2), (100, 30)] {
            let (gate, start) = (InputGate::default(), Instant::now());
            tokio::spawn(
                gate.clone()
                    .open_after(sleep(Duration::from_secs(pack_seconds))),
            );
            assert!(!gate.is_open(Protocol::Http));
            gate.wait_until_open(Protocol::Relp).await;
            assert_eq!(start.elapsed().as_secs(), network_seconds);
            gate.wait_until_open(Protocol::File).await;
            assert_eq!(start.elapsed().as_secs(), pack_seconds);
        }
    }
}
