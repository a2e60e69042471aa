//! Matches a repeat summary with the full copies that the site has. A leaf first fetches them.

use hmesh_api::{ConnectionId, Lookup, LookupAnswer, RequestId};
use hmesh_correlate::{
    BusyKeys, Fact, Observation, ObservationOrigin, RepeatQuery, RepeatSummary, Source,
};
use hmesh_identity::{Identity, NodeId};

use super::Mesh;
use crate::context::Context;
use crate::fleet::directory::is_vessel_node;
use crate::log::Stream;
use crate::query::lookup::find_site_holder;
use crate::wire::Message;

fn build_origin(identity: &Identity) -> ObservationOrigin<'_> {
    ObservationOrigin {
        source: Source {
            node: identity.node.0,
            ..Default::default()
        },
        site_name: &identity.site_name,
        is_satellite: is_vessel_node(identity),
        ..ObservationOrigin::default()
    }
}

/// Whether this node holds a flood log of a member other than `node`.
fn has_other_floods(context: &Context, node: NodeId) -> bool {
    let mut logs = context.logs.held.iter_site(context.identity.site);
    logs.any(|(log, _)| log.stream == Stream::Flood && log.origin != node)
}

impl Mesh {
    /// Whether another member answers for the recent evidence of this node's site.
    pub fn relies_on_holder(&self) -> bool {
        find_site_holder(&self.context).is_some()
    }

    /// Whether this node's index may lack recent evidence of other members.
    pub fn lacks_site_evidence(&self) -> bool {
        !self.context.logs.has_history_from(self.context.unix_ms)
    }

    /// Returns the lookup whose answer [`Self::identify_repeats`] needs for `repeat`, if any.
    pub fn build_repeat_lookup(
        &mut self,
        summary: &RepeatSummary,
        busy_keys: &BusyKeys,
        repeat: &Observation,
    ) -> Option<Lookup> {
        let identity = &self.context.identity;
        let engine = self.replicas.get_engine(&identity.site)?;
        let query = engine.build_repeat_query(summary, &build_origin(identity), busy_keys, repeat);
        (query != RepeatQuery::default()).then_some(Lookup::RepeatFacts(query))
    }

    /// Applies [`hmesh_correlate::Engine::identify_repeats`] with this node's index and `fetched`, which
    /// answers [`Self::build_repeat_lookup`].
    pub fn identify_repeats(
        &mut self,
        summary: &RepeatSummary,
        is_other_host: &dyn Fn(i64, u32) -> bool,
        fetched: &[Fact],
        busy_keys: &mut BusyKeys,
        repeats: &mut [Observation],
    ) {
        let identity = &self.context.identity;
        if let Some(engine) = self.replicas.get_engine(&identity.site) {
            let (origin, summary_ms) = (build_origin(identity), repeats[0].time_ms);
            engine.identify_repeats(summary, is_other_host, &origin, fetched, busy_keys, repeats);
            if !fetched.is_empty() || has_other_floods(&self.context, identity.node) {
                engine.void_flooded_repeats(summary_ms, &origin, fetched, repeats);
            }
        }
    }

    /// Answers a member at once, because its input waits.
    pub(super) fn answer_repeat_query(
        &mut self,
        (connection, request): (ConnectionId, RequestId),
        query: &RepeatQuery,
    ) {
        let context = &mut self.context;
        let requester = context.links.get_peer(connection).map(|peer| peer.node);
        let engine = self.replicas.get_engine(&context.identity.site);
        let answer = requester.zip(engine).map(|(node, engine)| {
            let facts = engine.load_repeat_facts(query, node.0, has_other_floods(context, node));
            Box::new(LookupAnswer::RepeatFacts(facts))
        });
        (context.links).send(connection, Message::LookupAnswer(request, answer));
    }
}
