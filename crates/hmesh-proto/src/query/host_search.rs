//! Finds out whether a log source that has gone silent at one node now sends to another.
//!
//! Most lines never enter a log, so only each node's inputs know their hosts. A node broadcasts its
//! silent hosts along the tree, and a member that has heard one of them since answers directly.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hmesh_api::{ConnectionId, HostHash, SilentHosts};
use hmesh_identity::NodeId;

use crate::context::Context;
use crate::link::LinkKind;
use crate::site::replication::Replicator;
use crate::wire::{Message, Purpose, SiteMessage};

/// The most hosts that are queued for the driver, in questions and in answers.
const MAX_QUEUED_HOSTS: usize = 1 << 16;
/// A graft closes a cycle in the tree, so a question can arrive twice.
const MAX_RECENT_IDS: usize = 1024;

#[derive(Default)]
pub struct HostSearch {
    recent_ids: VecDeque<u64>,
    /// For each asker and host, the silence in seconds.
    questions: BTreeMap<(NodeId, HostHash), u32>,
    /// The hosts that members have reported as heard.
    moved_hosts: BTreeSet<HostHash>,
}

impl HostSearch {
    /// Queues a question that came from `source`, or from this node, and passes it on.
    pub fn broadcast_question(
        &mut self,
        context: &mut Context,
        replicator: &Replicator,
        source: Option<ConnectionId>,
        (id, asker): (u64, NodeId),
        hosts: SilentHosts,
    ) {
        if self.recent_ids.contains(&id) {
            return;
        }
        self.recent_ids.push_front(id);
        self.recent_ids.truncate(MAX_RECENT_IDS);
        if asker != context.identity.node {
            let questions = hosts
                .iter()
                .map(|(host, silence_s)| ((asker, *host), *silence_s));
            self.questions
                .extend(questions.take(MAX_QUEUED_HOSTS - self.questions.len()));
        }
        for connection in replicator.find_inbound(context.identity.site, Purpose::Tree) {
            if Some(connection) != source {
                let hosts = hosts.clone();
                let question = SiteMessage::FindHosts { id, asker, hosts };
                context.links.send(connection, Message::Site(question));
            }
        }
    }

    pub fn handle_answer(&mut self, hosts: Vec<HostHash>) {
        let free_count = MAX_QUEUED_HOSTS - self.moved_hosts.len();
        self.moved_hosts.extend(hosts.into_iter().take(free_count));
    }

    /// Answers the queued questions with `has_heard_since`, which takes a host and the asker's silence.
    pub fn answer_questions(
        &mut self,
        context: &mut Context,
        has_heard_since: impl Fn(HostHash, u32) -> bool,
    ) {
        let mut answers = BTreeMap::<_, Vec<_>>::new();
        for ((asker, host), silence_s) in std::mem::take(&mut self.questions) {
            if has_heard_since(host, silence_s) {
                answers.entry(asker).or_default().push(host);
            }
        }
        for (asker, hosts) in answers {
            if let Some(address) = context.membership.get_address(asker) {
                let connection = context.links.dial_link(address, LinkKind::Site);
                context
                    .links
                    .send(connection, Message::Site(SiteMessage::FoundHosts(hosts)));
            }
        }
    }

    pub fn take_moved_hosts(&mut self) -> BTreeSet<HostHash> {
        std::mem::take(&mut self.moved_hosts)
    }
}
