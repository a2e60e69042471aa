//! A ring owner's check of the copies that make one node the sole source of an episode.
//!
//! Feeds carry no proofs, so a feed server could forge such copies to hide an episode. An *audit*
//! requests their proofs, off the alert path. If a site's server does not deliver them, the episode
//! is evaluated without that site's unproven copies. They are not retracted: an authentic copy can
//! lack a proof while its vessel is cut off, and is evidence again afterwards.
//!
//! Evidence from one site needs no audit, because that site decides from its own signed logs.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;

use hmesh_api::ConnectionId;
use hmesh_correlate::{Engine, Episode, Fact};
use hmesh_identity::SiteId;
use hmesh_verdict::MAX_PROVEN_FACTS;

use super::cancellation::{SampleCheck, poll_decided};
use super::candidate::{Decider, Tier};
use super::get_engine;
use super::prover::find_unasked_link;
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::fleet::ring::{ProofHandle, ProofPurpose, RingOwner};
use crate::log::Proof;
use crate::timing::PROGRESS_TIMEOUT_MS;

/// An audit waits this much longer than a gateway defers a head, so that it causes no request over
/// a satellite link.
const HEAD_TRANSIT_MS: i64 = 2000;
/// Enough attempts to outlast the replacement of a failed feed server.
const MAX_ATTEMPTS: u32 = 3;
/// Further episodes wait in the engine's queue.
const MAX_AUDITS: usize = 512;
const STARTS_PER_PASS: usize = 128;
/// A failed audit looks this often whether its suspended watch has resumed, and this many times.
const RESUMPTION_POLL_MS: i64 = 500;
const MAX_RESUMPTION_POLLS: u32 = 240;
/// About 4 MB. Beyond this the set is emptied, and copies are proven again.
const MAX_PROVEN_COPIES: usize = 1 << 15;

struct Audit {
    due_ms: i64,
    attempt_count: u32,
    /// The event time from which the copies have yet to be read.
    unread_ms: Option<i64>,
    /// When the engine first reported copies again. Reads in several slices may have missed those.
    changed_ms: Option<i64>,
    /// The copies that were stored at its start, up to one request's worth for each site.
    unproven: BTreeMap<SiteId, BTreeSet<Fact>>,
    requests: BTreeMap<SiteId, ProofHandle>,
    /// When the first attempt began.
    attempted_ms: i64,
}

impl Audit {
    fn new(started_ms: i64) -> Self {
        Audit {
            due_ms: started_ms,
            attempt_count: 0,
            unread_ms: Some(i64::MIN),
            changed_ms: None,
            unproven: BTreeMap::new(),
            requests: BTreeMap::new(),
            attempted_ms: started_ms,
        }
    }
}

#[derive(Default)]
pub struct Audits {
    running: BTreeMap<Episode, Audit>,
    proven_copies: BTreeSet<Fact>,
}

impl Audits {
    /// Whether `copy` counts although its site has failed an audit. One that is newer than that audit
    /// needs a proof too: a server could otherwise replace its forgeries faster than they are audited.
    pub fn is_copy_proven(&self, context: &mut Context, episode: &Episode, copy: &Fact) -> bool {
        // P1 forbids ignoring an authentic copy in this node's own logs, whatever the server did.
        self.proven_copies.contains(copy) || {
            let proof = context.logs.build_proof([copy.source.into()]);
            verify_copies(context, episode, &proof).contains(copy)
        }
    }
}

/// Starts an attempt. It asks the feed server of each site that has no pending request.
fn request_copy_proofs(
    context: &mut Context,
    ring: &mut RingOwner,
    episode: &Episode,
    audit: &mut Audit,
) {
    if audit.attempt_count == 0 {
        audit.attempted_ms = context.clock_ms;
    }
    audit.attempt_count += 1;
    audit.due_ms = context.clock_ms + PROGRESS_TIMEOUT_MS + context.links.slack_ms;
    for (&site, copies) in &audit.unproven {
        if let Some(connection) = find_unasked_link(ring, site, audit.requests.get(&site)) {
            let positions = copies.iter().map(|copy| copy.source.into()).collect();
            let flow = (ProofPurpose::Audit, episode.key.rule, site);
            let handle = (ring.proof_requests).request_proof(context, connection, flow, positions);
            audit.requests.insert(site, handle);
        }
    }
}

/// Returns the unrevoked facts of `proof`; none if any part of it is false.
fn verify_copies(context: &mut Context, episode: &Episode, proof: &Proof) -> BTreeSet<Fact> {
    let trust = &mut context.logs.trust;
    let rule = context.rules.get_rule(episode.key.rule);
    (rule
        .and_then(|rule| proof.verify(trust, rule))
        .into_iter()
        .flatten())
    .filter(|proven| !trust.is_revoked_at(&proven.origin, proven.fact.source.into()))
    .map(|proven| proven.fact)
    .collect()
}

impl Decider {
    /// Whether the ring has a candidate of `episode`, or an audit that is about to become one.
    pub fn needs_watch(&self, episode: &Episode) -> bool {
        (self.audits.running.get(episode)).is_some_and(|audit| audit.attempt_count >= MAX_ATTEMPTS)
            || self.candidates.contains_key(&(Tier::Ring, episode.clone()))
    }

    pub fn has_audit(&self, episode: &Episode) -> bool {
        self.audits.running.contains_key(episode)
    }

    /// Makes the audits prove every copy again, because a revocation may have voided some.
    pub fn forget_proven_copies(&mut self) {
        self.audits.proven_copies.clear();
    }

    pub fn reconcile_audits(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        ring: &mut RingOwner,
    ) {
        let clock_ms = context.clock_ms;
        let due: Vec<_> = (self.audits.running)
            .extract_if(.., |_, audit| audit.due_ms <= clock_ms)
            .collect();
        for (episode, audit) in due {
            self.advance_audit(context, replicas, ring, episode, audit);
        }
        for _ in 0..STARTS_PER_PASS.min(MAX_AUDITS - self.audits.running.len()) {
            match (get_engine(context, replicas, ring, Tier::Ring))
                .and_then(Engine::poll_copied_episode)
            {
                Some(episode) => self.start_audit(context, ring, episode),
                None => break,
            }
        }
    }

    fn start_audit(&mut self, context: &Context, ring: &mut RingOwner, episode: Episode) {
        match self.audits.running.get_mut(&episode) {
            Some(audit) => _ = audit.changed_ms.get_or_insert(context.clock_ms),
            None => self.read_copies(context, ring, episode, Audit::new(context.clock_ms)),
        }
    }

    /// Reads the next slice of copies. The audit ends if all copies are proven.
    fn read_copies(
        &mut self,
        context: &Context,
        ring: &mut RingOwner,
        episode: Episode,
        mut audit: Audit,
    ) {
        audit.unread_ms = audit.unread_ms.and_then(|start_ms| {
            self.visit_unproven_copies(ring, &episode, start_ms, |copy| {
                let copies = audit.unproven.entry(SiteId(copy.source.site)).or_default();
                if copies.len() < MAX_PROVEN_FACTS {
                    copies.insert(copy);
                }
            })
        });
        if audit.unread_ms.is_none() {
            if !audit.unproven.is_empty() {
                let has_vessel =
                    (audit.unproven.keys()).any(|site| context.directory.is_vessel(*site));
                let deferral_ms =
                    i64::from(context.config.uplink_signature_interval_ms) + HEAD_TRANSIT_MS;
                audit.due_ms = context.clock_ms + if has_vessel { deferral_ms } else { 0 };
            } else if let Some(changed_ms) = audit.changed_ms {
                audit = Audit::new(changed_ms);
            } else {
                return;
            }
        }
        self.audits.running.insert(episode, audit);
    }

    fn advance_audit(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        ring: &mut RingOwner,
        episode: Episode,
        mut audit: Audit,
    ) {
        // If the check needs more than one slice, the audit goes on, and its candidate completes it.
        let check = &mut SampleCheck::default();
        if ring.get_ring_rank(&episode.key).is_none()
            || poll_decided(context, replicas, ring, (Tier::Ring, &episode), check)
                == Poll::Ready(true)
        {
            return;
        }
        if audit.unread_ms.is_some() {
            return self.read_copies(context, ring, episode, audit);
        }
        if !audit.unproven.is_empty() {
            let overdue_times = audit.requests.values().map(|handle| {
                (ring.proof_requests).find_overdue_ms(&context.links, handle, audit.attempted_ms)
            });
            audit.due_ms = overdue_times.fold(context.clock_ms, i64::max);
            if audit.due_ms > context.clock_ms {
                self.audits.running.insert(episode, audit);
                return;
            }
            if audit.attempt_count < MAX_ATTEMPTS {
                request_copy_proofs(context, ring, &episode, &mut audit);
                self.audits.running.insert(episode, audit);
                return;
            }
            if audit.attempt_count < MAX_ATTEMPTS + MAX_RESUMPTION_POLLS
                && (ring.get_summaries()).is_some_and(|owner| !owner.resume_watch(&episode))
            {
                audit.attempt_count += 1;
                audit.due_ms = context.clock_ms + RESUMPTION_POLL_MS;
                self.audits.running.insert(episode, audit);
                return;
            }
            context.count_drop("copy_unproven");
            let sites = audit.unproven.into_keys().collect();
            self.add_audited_candidate(context, episode.clone(), sites);
        }
        // Copies may have arrived during this audit, or have exceeded its requests.
        self.start_audit(context, ring, episode);
    }

    /// Applies `proof` if it answers the request `id` of an audit.
    pub(super) fn handle_audit_proof(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        id: u64,
        proof: &Proof,
    ) {
        let is_answered = |handle: &ProofHandle| (handle.id, handle.connection) == (id, connection);
        let Some((episode, mut audit)) = (self.audits.running)
            .extract_if(.., |_, audit| audit.requests.values().any(is_answered))
            .next()
        else {
            return;
        };
        let answered = (audit.requests)
            .extract_if(.., |_, handle| is_answered(handle))
            .next();
        if let Some((site, _)) = answered
            && let Some(copies) = audit.unproven.get_mut(&site)
            && proof.chunks.len() <= copies.len()
        {
            if self.audits.proven_copies.len() >= MAX_PROVEN_COPIES {
                self.audits.proven_copies.clear();
            }
            let facts = verify_copies(context, &episode, proof).into_iter();
            (self.audits.proven_copies).extend(facts.filter(|fact| copies.remove(fact)));
        }
        audit.unproven.retain(|_, copies| !copies.is_empty());
        if audit.unproven.is_empty() {
            audit.due_ms = context.clock_ms;
        }
        self.audits.running.insert(episode, audit);
    }

    fn visit_unproven_copies(
        &self,
        ring: &mut RingOwner,
        episode: &Episode,
        start_ms: i64,
        mut visit: impl FnMut(Fact),
    ) -> Option<i64> {
        ring.get_engine()?.visit_copies(episode, start_ms, |copy| {
            if !self.audits.proven_copies.contains(&copy) {
                visit(copy);
            }
        })
    }
}
