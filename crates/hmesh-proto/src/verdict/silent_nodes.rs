//! Remembers which nodes have neither answered nor refused a copy request for a whole timeout, so
//! that each of them delays one decision by that timeout instead of all.

use std::collections::BTreeMap;

use hmesh_identity::NodeId;

/// After this long without a timeout, a node may have recovered unnoticed.
const SILENCE_LIFETIME_MS: i64 = 60_000;

enum Outcome {
    Answered { time_ms: i64 },
    TimedOut { time_ms: i64 },
}

/// The last outcome for each member of the site that has had a link to this node.
#[derive(Default)]
pub struct SilentNodes(BTreeMap<NodeId, Outcome>);

impl SilentNodes {
    pub(super) fn record_answer(&mut self, node: NodeId, time_ms: i64) {
        self.0.insert(node, Outcome::Answered { time_ms });
    }

    /// Has no effect if `node` has answered another request since `asked_ms`.
    pub(super) fn record_timeout(&mut self, node: NodeId, asked_ms: i64, time_ms: i64) {
        if !matches!(self.0.get(&node), Some(Outcome::Answered { time_ms }) if *time_ms > asked_ms)
        {
            self.0.insert(node, Outcome::TimedOut { time_ms });
        }
    }

    pub(super) fn is_silent(&self, node: NodeId, clock_ms: i64) -> bool {
        matches!(
            self.0.get(&node),
            Some(Outcome::TimedOut { time_ms }) if clock_ms - time_ms < SILENCE_LIFETIME_MS
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_answers_other_requests_is_not_silent() {
        for (asked_ms, is_silent) in [(500, false), (1500, true)] {
            let mut nodes = SilentNodes::default();
            nodes.record_answer(NodeId(1), 1000);
            nodes.record_timeout(NodeId(1), asked_ms, 12_000);
            assert_eq!(nodes.is_silent(NodeId(1), 12_000), is_silent);
        }
    }
}
