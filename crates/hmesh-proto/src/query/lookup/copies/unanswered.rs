//! Bounds the wait for a peer that is reachable but answers no request for copies, and reports that peer.
//!
//! A task ends before [`COPY_WAIT_MS`] and is repeated, so the wait is measured across tasks. Any answer
//! or extension from the peer restarts it: a slow peer is awaited, and only a stuck one times out.

use std::collections::BTreeMap;

use hmesh_api::Problem;
use hmesh_identity::NodeId;

use super::route::Destination;
use super::step::Step;
use super::task::Task;
use crate::context::Context;
use crate::encoding::compute_hash;
use crate::timing::COPY_WAIT_MS;

/// A repeated request continues the wait of the former one within this time. The ring repeats after 30 s.
const REPEAT_TIMEOUT_MS: i64 = 2 * COPY_WAIT_MS;
/// A peer that has not answered stays a health problem for this long after the last request.
const PROBLEM_LIFETIME_MS: i64 = 600_000;
/// The last repetition gets this time for its answer, since the former ones may have been lost.
const ANSWER_TIMEOUT_MS: i64 = 3000;
const MAX_WITNESSES_PER_PEER: usize = 8192;

/// The first and the last time at which a request was open.
#[derive(Clone, Copy)]
struct Wait {
    started_ms: i64,
    updated_ms: i64,
}

struct SilentPeer {
    name: String,
    /// The longest wait of one witness.
    waited_ms: i64,
    updated_ms: i64,
    /// By the hash of the witness.
    waits: BTreeMap<u64, Wait>,
}

/// The peers that have not answered since their last request.
#[derive(Default)]
pub struct UnansweredRequests(BTreeMap<NodeId, SilentPeer>);

/// Returns the peer that must answer `step` next, and its name.
fn find_next_hop<'a>(context: &'a Context, step: &Step) -> Option<(NodeId, &'a str)> {
    match step.destination {
        // Earlier releases ignore such a request.
        destination if destination.is_index() => None,
        Destination::Origin(site, node) if context.is_own_site(site) => {
            Some((node, context.membership.get_name(node)?))
        }
        _ => (context.links.get_peer(*step.connections.first()?))
            .map(|peer| (peer.node, peer.name.as_str())),
    }
}

impl UnansweredRequests {
    pub fn record_answer(&mut self, node: NodeId) {
        self.0.remove(&node);
    }

    /// Records the open steps of `task`, and removes those that have awaited a backlog for [`COPY_WAIT_MS`].
    pub fn expire_steps(&mut self, context: &Context, task: &mut Task) {
        let (clock_ms, query) = (context.clock_ms, &task.query);
        let hash = compute_hash(&(&query.key, query.events.first(), query.events.last()));
        task.open_steps.retain(|_, step| {
            let Some((node, name)) = find_next_hop(context, step) else {
                return true;
            };
            let peer = self.0.entry(node).or_insert_with(|| SilentPeer {
                name: name.to_owned(),
                waited_ms: 0,
                updated_ms: clock_ms,
                waits: BTreeMap::new(),
            });
            if peer.waits.len() >= MAX_WITNESSES_PER_PEER && !peer.waits.contains_key(&hash) {
                return true;
            }
            let wait = peer.waits.entry(hash).or_insert(Wait {
                started_ms: clock_ms,
                updated_ms: clock_ms,
            });
            (wait.updated_ms, peer.updated_ms) = (clock_ms, clock_ms);
            let waited_ms = clock_ms - wait.started_ms;
            peer.waited_ms = peer.waited_ms.max(waited_ms);
            // An owner or a holder also answers for copies that are in no backlog.
            let has_backlog = matches!(
                step.destination,
                Destination::Origin(..) | Destination::Site(_)
            );
            let has_expired = has_backlog
                && waited_ms >= COPY_WAIT_MS
                && clock_ms - step.sent_ms >= ANSWER_TIMEOUT_MS;
            if has_expired {
                step.log_end(clock_ms, query, "stuck");
            }
            !has_expired
        });
    }

    pub fn remove_expired(&mut self, clock_ms: i64) {
        self.0.retain(|_, peer| {
            (peer.waits).retain(|_, wait| clock_ms - wait.updated_ms < REPEAT_TIMEOUT_MS);
            !peer.waits.is_empty()
                || peer.waited_ms >= COPY_WAIT_MS
                    && clock_ms - peer.updated_ms < PROBLEM_LIFETIME_MS
        });
    }

    /// Returns a problem for each peer that has left the requests of a witness unanswered for [`COPY_WAIT_MS`].
    pub fn list_problems(&self, context: &Context) -> Vec<Problem> {
        (self.0.values())
            .filter(|peer| peer.waited_ms >= COPY_WAIT_MS)
            .map(|peer| Problem {
                kind: "copies_unanswered".to_owned(),
                node: context.identity.name.clone(),
                subject: peer.name.clone(),
                value: peer.waited_ms / 1000,
            })
            .collect()
    }
}
