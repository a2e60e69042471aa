//! Repeats the notices that did not arrive.
//!
//! A decider sends each notice once. The first holder of the decider's site later asks a holder of
//! every vessel in the verdict whether it has logged the episode, until it has. A verdict that this
//! site cannot sync, and so cannot serve, goes to the shore sites in it as well. So does one that a rule
//! follows, because a site needs its events for its site-local entities. The first holder of
//! a vessel does the same with its notices, since one of them may be all that is left of a verdict.

use std::collections::BTreeMap;

use hmesh_api::ConnectionId;
use hmesh_correlate::RuleId;
use hmesh_identity::SiteId;
use hmesh_verdict::Verdict;

use super::owner::RingOwner;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::log::{Coverage, Position, Stream};
use crate::wire::{EpisodeKey, Message};

const PASS_INTERVAL_MS: i64 = 500;
const VERDICTS_PER_PASS: usize = 256;
/// By then the decider's own notice has reached every mirror, so a query causes no duplicate.
const QUERY_INTERVAL_MS: i64 = 2000;
/// Further verdicts wait in the logs.
const MAX_UNCONFIRMED: usize = 4096;

#[derive(Default)]
pub struct Notifier {
    /// The verdicts whose notices are confirmed or in `unconfirmed`.
    visited: Coverage,
    /// For each recipient and episode, the verdict, its rule and the time of the next query.
    unconfirmed: BTreeMap<(SiteId, EpisodeKey), (Position, RuleId, i64)>,
    next_pass_ms: i64,
}

impl Notifier {
    /// Visits every verdict again, because a new pack may follow its rule.
    pub fn restart_visits(&mut self) {
        self.visited = Coverage::default();
    }

    pub fn reconcile_notices(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        ring: &RingOwner,
    ) {
        if context.clock_ms < self.next_pass_ms {
            return;
        }
        self.next_pass_ms = context.clock_ms + PASS_INTERVAL_MS;
        if ring.get_owner().is_none() {
            *self = Notifier::default();
            return;
        }
        self.visit_verdicts(context, replicas);
        let mut queries = BTreeMap::<SiteId, Vec<EpisodeKey>>::new();
        self.unconfirmed
            .retain(|(site, episode), (position, rule, due_ms)| {
                if *due_ms > context.clock_ms {
                    return true;
                }
                *due_ms = context.clock_ms + QUERY_INTERVAL_MS;
                let is_needed = context.directory.is_vessel(*site)
                    || context.rules.is_followed(*rule)
                    || context.durability.is_unsynced(*position);
                if is_needed {
                    queries.entry(*site).or_default().push(*episode);
                }
                is_needed
            });
        for (site, episodes) in queries {
            if let Some(connection) = ring.get_feed_link(site) {
                (context.links).send(connection, Message::QueryNotices { site, episodes });
            }
        }
    }

    fn visit_verdicts(&mut self, context: &mut Context, replicas: &Replicas) {
        let mut unvisited = Coverage::default();
        for (site, replica) in replicas.iter_replicas() {
            if replica.is_first_holder {
                let stream = match context.directory.is_vessel(*site) {
                    true => Stream::Notice,
                    false => Stream::Verdict,
                };
                let verdicts = (context.logs).select_held(*site, |log| log.stream == stream);
                unvisited.extend(verdicts.iter());
            }
        }
        unvisited.subtract(&self.visited);
        unvisited.subtract(&context.logs.revoked);
        let count = VERDICTS_PER_PASS.min(MAX_UNCONFIRMED.saturating_sub(self.unconfirmed.len()));
        for position in std::iter::from_fn(|| unvisited.pop_position()).take(count) {
            self.visited.insert_position(position);
            let Some(Ok(Verdict { body, .. })) =
                (context.logs.read_entry(position)).map(|entry| Verdict::decode(&entry))
            else {
                continue;
            };
            // A site decides its own episodes, and the notice of an older one may have expired.
            if body.sites.len() < 2 || body.time_ms < context.logs.history.get_guaranteed_ms() {
                continue;
            }
            let episode = (body.key.get_partition(), body.get_episode().get_id());
            for site in body
                .sites
                .into_iter()
                .filter(|site| *site != position.log.site)
            {
                if context.directory.is_certified(site) {
                    let due_ms = context.clock_ms + QUERY_INTERVAL_MS;
                    (self.unconfirmed).insert((site, episode), (position, body.key.rule, due_ms));
                }
            }
        }
    }

    /// Handles a holder's answer: for each episode, whether the logs of `site` have a verdict of it.
    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        (site, connection): (SiteId, ConnectionId),
        episodes: Vec<(EpisodeKey, bool)>,
    ) {
        for (episode, is_logged) in episodes {
            let Some((position, ..)) = self.unconfirmed.get(&(site, episode)) else {
                continue;
            };
            let verdict = (!is_logged).then(|| context.logs.read_entry(*position));
            let trust = &mut context.logs.trust;
            match (verdict.flatten()).filter(|bytes| Verdict::check(bytes, trust).is_ok()) {
                Some(verdict) => {
                    let verdict = verdict.into();
                    (context.links).send(connection, Message::Notice { site, verdict });
                }
                None => drop(self.unconfirmed.remove(&(site, episode))),
            }
        }
    }
}
