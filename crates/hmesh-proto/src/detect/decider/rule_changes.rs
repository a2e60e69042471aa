//! Gathers what [`hmesh_correlate::RuleVersions::classify_episode`] needs for an episode from before its
//! rule's last change: the key's facts, and the packs that matched their entries.
//!
//! A fact does not name its pack, so the ring asks for the entries. It checks no signature of them,
//! because they enter no verdict, and their holder could as well omit the facts. A site's decider
//! asks for other sites' copies if its own make old events look like late evidence.

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Poll, ready};

use hmesh_api::{ConnectionId, RequestId};
use hmesh_correlate::{EpisodeEvidence, Fact, Source, Timing};
use hmesh_identity::SiteId;
use hmesh_verdict::MAX_PROVEN_FACTS;

use super::candidate::{CandidateKey, Decider, Tier};
use super::get_engine;
use super::waits::compute_rank_wait_ms;
use crate::context::{Context, Signal};
use crate::detect::replicas::Replicas;
use crate::fleet::ring::{ProofHandle, ProofPurpose, RingOwner};
use crate::log::{Position, Proof, decode_observation};
use crate::timing::PROGRESS_TIMEOUT_MS;

/// The interval at which a candidate looks whether its requests are answered.
pub(super) const PACK_POLL_MS: i64 = 100;
pub(super) const MAX_READ_FACTS: usize = 1 << 16;
/// Further candidates wait before they read their facts.
const MAX_OPEN_REQUESTS: usize = 128;
/// An episode is ruled out without a site's answer only after this many requests to it.
const MAX_ATTEMPT_COUNT: usize = 10;

/// The date of the pack that matched each entry.
type PackDates = BTreeMap<Source, i64>;

struct Request {
    candidate: CandidateKey,
    handle: ProofHandle,
    sources: BTreeSet<Source>,
    created_ms: i64,
}

#[derive(Default)]
struct Answers {
    pack_dates_ms: PackDates,
    /// The entries that were requested, and are not in a request that has timed out.
    requested: BTreeSet<Source>,
    open_request_count: usize,
    timeout_count: usize,
    polled_ms: i64,
}

/// A site decider's request for the copies that other sites have.
struct CopyRequest {
    /// It is sent in the decider's turn, so that a site asks once if a verdict follows.
    turn_ms: i64,
    id: Option<RequestId>,
    copies: Option<Vec<(Fact, i64)>>,
    polled_ms: i64,
}

/// The requests for the packs of entries.
#[derive(Default)]
pub(super) struct PackRequests {
    copy_requests: BTreeMap<CandidateKey, CopyRequest>,
    /// The candidates whose [`CopyRequest`] is sent and not answered.
    open_copy_requests: BTreeMap<RequestId, CandidateKey>,
    requests: BTreeMap<u64, Request>,
    answers: BTreeMap<CandidateKey, Answers>,
    pruned_ms: i64,
}

/// Returns the entries of whole events, up to the size of one proof. Those that each log got last come
/// first, because a later pack is likeliest to have matched them.
pub(super) fn select_sources(facts: &[Fact]) -> BTreeSet<Source> {
    let get_event = |fact: &Fact| (fact.contribution.time_ms, fact.contribution.fingerprint);
    let mut copies = BTreeMap::<_, BTreeSet<Source>>::new();
    for fact in facts {
        (copies.entry(get_event(fact)).or_default()).insert(fact.source);
    }
    let mut by_log = Vec::from_iter(facts);
    by_log.sort_unstable_by_key(|fact| std::cmp::Reverse(fact.source));
    let get_log = |fact: &Fact| (fact.source.node, fact.source.log);
    let logs = by_log.chunk_by(|left, right| get_log(left) == get_log(right));
    let mut ranked = Vec::from_iter(logs.flat_map(|facts| facts.iter().enumerate()));
    ranked.sort_by_key(|(rank, _)| *rank);
    let mut sources = BTreeSet::new();
    for event in (ranked.iter()).filter_map(|(_, fact)| copies.remove(&get_event(fact))) {
        if sources.len() + event.len() <= MAX_PROVEN_FACTS {
            sources.extend(event);
        }
    }
    sources
}

fn decode_pack_date_ms(context: &Context, entry: &[u8]) -> i64 {
    (context.publications).get_pack_date_ms(decode_observation(entry).as_ref())
}

/// Returns the dates for those of `sources` that this node holds.
pub(super) fn read_pack_dates(context: &mut Context, sources: BTreeSet<Source>) -> PackDates {
    PackDates::from_iter(sources.into_iter().filter_map(|source| {
        let entry = context.logs.read_entry(source.into())?;
        Some((source, decode_pack_date_ms(context, &entry)))
    }))
}

/// Returns the flag that a verdict with `timing` signs. It has none if a reader infers from `proof` that
/// it is live, because release 0.2 can read only such verdicts.
pub(super) fn select_signed_flag(
    context: &Context,
    timing: Timing,
    earlier_than_ms: Option<i64>,
    proof: &Proof,
) -> Option<bool> {
    let is_evidently_live = earlier_than_ms.is_none_or(|changed_ms| {
        (proof.iter_entries()).any(|(_, entry)| decode_pack_date_ms(context, entry) >= changed_ms)
    });
    (timing != Timing::Live || !is_evidently_live).then_some(timing != Timing::Live)
}

impl PackRequests {
    /// Classifies the episode of `candidate`, whose witness has `time_ms`.
    pub fn poll_timing(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        ring: &mut RingOwner,
        candidate @ (tier, episode): &CandidateKey,
        time_ms: i64,
    ) -> Poll<Timing> {
        self.expire_requests(context, ring);
        let (rules, key) = (context.rules.clone(), &episode.key);
        let Some((versions, times)) = (rules.get_versions(key.rule))
            .and_then(|versions| Some((versions, versions.get_evidence_times(key, time_ms)?)))
        else {
            return Poll::Ready(Timing::Live);
        };
        if *tier == Tier::Ring && self.must_wait(candidate, context.clock_ms) {
            return Poll::Pending;
        }
        let engine = get_engine(context, replicas, ring, *tier);
        let mut facts = engine.map_or(Vec::new(), |engine| {
            engine.load_facts(key, times, MAX_READ_FACTS)
        });
        let is_truncated = facts.len() >= MAX_READ_FACTS;
        // Masked facts stay: they enter no score, and nothing would repeat the decision after a heal.
        facts.retain(|fact| !context.logs.is_invalid_or_revoked(fact.source.into()));
        let classify = |facts: &[Fact], pack_dates_ms: &PackDates| {
            let evidence = EpisodeEvidence {
                facts,
                is_truncated,
                pack_dates_ms,
            };
            versions.classify_episode(key, time_ms, &evidence)
        };
        let mut sources = select_sources(&facts);
        if *tier == Tier::Site {
            let mut pack_dates_ms = read_pack_dates(context, sources);
            let timing = classify(&facts, &pack_dates_ms);
            let is_site_local =
                (rules.get_rule(key.rule)).is_none_or(|rule| rule.is_site_local_key(key));
            // A copy can only make an event's first pack earlier.
            if is_site_local || timing == classify(&facts, &PackDates::new()) {
                return Poll::Ready(timing);
            }
            let known = facts
                .iter()
                .filter(|fact| pack_dates_ms.contains_key(&fact.source));
            let copies = ready!(self.poll_copies(context, ring, candidate, known));
            pack_dates_ms.extend(copies.iter().map(|(copy, date_ms)| (copy.source, *date_ms)));
            facts.extend(copies.into_iter().map(|(copy, _)| copy));
            return Poll::Ready(classify(&facts, &pack_dates_ms));
        }
        let answers = self.answers.entry(candidate.clone()).or_default();
        answers.polled_ms = context.clock_ms;
        sources.retain(|source| !answers.requested.contains(source));
        let timing = classify(&facts, &answers.pack_dates_ms);
        // A verdict waits for one timeout at most. Ruling one out takes more.
        let attempt_count = match timing {
            Timing::OutOfScope => MAX_ATTEMPT_COUNT,
            _ => 1,
        };
        let is_exhausted =
            answers.timeout_count >= attempt_count || answers.requested.len() > MAX_PROVEN_FACTS;
        if !is_exhausted && self.send_requests(context, ring, candidate, sources) {
            return Poll::Pending;
        }
        self.answers.remove(candidate);
        Poll::Ready(timing)
    }

    /// Returns the copies that connected sites have of `facts`, which belong to a site's `candidate`.
    fn poll_copies<'a>(
        &mut self,
        context: &mut Context,
        ring: &RingOwner,
        candidate @ (tier, episode): &CandidateKey,
        facts: impl Iterator<Item = &'a Fact>,
    ) -> Poll<Vec<(Fact, i64)>> {
        let request =
            (self.copy_requests.entry(candidate.clone())).or_insert_with(|| CopyRequest {
                turn_ms: context.clock_ms + compute_rank_wait_ms(context, ring, *tier, episode),
                id: None,
                copies: None,
                polled_ms: 0,
            });
        request.polled_ms = context.clock_ms;
        if let Some(copies) = request.copies.take() {
            self.copy_requests.remove(candidate);
            return Poll::Ready(copies);
        }
        if request.id.is_none()
            && request.turn_ms <= context.clock_ms
            && self.open_copy_requests.len() < MAX_OPEN_REQUESTS
        {
            let id = *request.id.insert(RequestId(context.allocate_id()));
            self.open_copy_requests.insert(id, candidate.clone());
            (context.signals).push_back(Signal::PacksRequested(id, facts.cloned().collect()));
        }
        Poll::Pending
    }

    fn must_wait(&mut self, candidate: &CandidateKey, clock_ms: i64) -> bool {
        match self.answers.get_mut(candidate) {
            Some(answers) => {
                answers.polled_ms = clock_ms;
                answers.open_request_count > 0
            }
            None => self.requests.len() >= MAX_OPEN_REQUESTS,
        }
    }

    /// Requests `sources` from the sites that have a feed. Returns whether there were any.
    fn send_requests(
        &mut self,
        context: &mut Context,
        ring: &mut RingOwner,
        candidate: &CandidateKey,
        sources: BTreeSet<Source>,
    ) -> bool {
        let answers = self.answers.entry(candidate.clone()).or_default();
        for sources in Vec::from_iter(sources).chunk_by(|left, right| left.site == right.site) {
            let site = SiteId(sources[0].site);
            let Some(connection) = ring.get_feed_link(site) else {
                continue;
            };
            let positions = sources.iter().copied().map(Position::from).collect();
            let flow = (ProofPurpose::PackDates, candidate.1.key.rule, site);
            let handle = (ring.proof_requests).request_proof(context, connection, flow, positions);
            answers.requested.extend(sources);
            answers.open_request_count += 1;
            let request = Request {
                candidate: candidate.clone(),
                handle,
                sources: sources.iter().copied().collect(),
                created_ms: context.clock_ms,
            };
            self.requests.insert(request.handle.id, request);
        }
        answers.open_request_count > 0
    }

    /// Ends the overdue requests, and drops the answers of candidates that have gone.
    fn expire_requests(&mut self, context: &Context, ring: &RingOwner) {
        let clock_ms = context.clock_ms;
        let is_overdue = |_: &u64, request: &mut Request| {
            let Request {
                handle, created_ms, ..
            } = request;
            *created_ms + PROGRESS_TIMEOUT_MS <= clock_ms
                && (ring.proof_requests).find_overdue_ms(&context.links, handle, *created_ms)
                    <= clock_ms
        };
        for (_, request) in self.requests.extract_if(.., is_overdue) {
            if let Some(answers) = self.answers.get_mut(&request.candidate) {
                answers.requested = &answers.requested - &request.sources;
                answers.open_request_count -= 1;
                answers.timeout_count += 1;
            }
        }
        if clock_ms - self.pruned_ms >= PROGRESS_TIMEOUT_MS {
            self.pruned_ms = clock_ms;
            let is_recent = |polled_ms: i64| {
                clock_ms - polled_ms < MAX_ATTEMPT_COUNT as i64 * PROGRESS_TIMEOUT_MS
            };
            (self.answers).retain(|_, answers| {
                answers.open_request_count > 0 || is_recent(answers.polled_ms)
            });
            (self.copy_requests).retain(|_, request| is_recent(request.polled_ms));
        }
    }

    /// Returns whether `proof` answers one of these requests.
    pub fn handle_proof(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        id: u64,
        proof: &Proof,
    ) -> bool {
        let is_sender = |_: &u64, request: &mut Request| request.handle.connection == connection;
        let Some((_, request)) = self.requests.extract_if(id..=id, is_sender).next() else {
            return false;
        };
        if let Some(answers) = self.answers.get_mut(&request.candidate) {
            let pack_dates_ms = (proof.iter_entries())
                .map(|(position, entry)| (position.into(), decode_pack_date_ms(context, entry)));
            (answers.pack_dates_ms)
                .extend(pack_dates_ms.filter(|(source, _)| request.sources.contains(source)));
            answers.open_request_count -= 1;
        }
        true
    }
}

impl Decider {
    /// Takes the answer to a [`Signal::PacksRequested`].
    pub fn handle_packs(&mut self, id: RequestId, copies: Vec<(Fact, i64)>) {
        let requests = &mut self.pack_requests;
        if let Some(candidate) = requests.open_copy_requests.remove(&id)
            && let Some(request) = requests.copy_requests.get_mut(&candidate)
        {
            request.copies = Some(copies);
        }
    }
}
