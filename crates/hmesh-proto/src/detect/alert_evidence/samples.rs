//! Follows the events that a verdict with a sample omits. Like a console, it takes every event of the
//! key in the witness's sites and period: from the index for this site, and over the feeds for the others.

use std::collections::BTreeSet;

use hmesh_api::ConnectionId;
use hmesh_correlate::Contribution;
use hmesh_identity::SiteId;
use hmesh_verdict::CheckedVerdict;

use super::{check_followed_verdict, log_missing_evidence};
use crate::context::Context;
use crate::detect::proof_server::pages::{PAGE_TIMEOUT_MS, PageCursor, is_page_overdue};
use crate::detect::replicas::Replicas;
use crate::encoding::compute_hash;
use crate::fleet::ring::RingOwner;
use crate::log::{Coverage, Position, Proof, Stream};
use crate::wire::Message;

const CONCURRENT_JOBS: usize = 16;
/// A pass reads no further page of the index after this many facts.
const FACTS_PER_PASS: usize = 512;
const FIRST_RETRY_MS: i64 = 2000;
/// The last of these attempts comes after about three weeks.
const MAX_ATTEMPTS: u32 = 21;

struct SampleJob {
    position: Position,
    attempt: u32,
    verdict: CheckedVerdict,
    /// The sites still to read; the last is in progress.
    sites: Vec<SiteId>,
    cursor: PageCursor,
    /// The open request and its deadline.
    request: Option<((u64, ConnectionId), i64)>,
    has_skipped_site: bool,
    /// The hashes of the contributions so far, up to as many as the witness has.
    contributions: BTreeSet<u64>,
}

fn build_cursor(verdict: &CheckedVerdict) -> PageCursor {
    let body = &verdict.body;
    let start_ms = body.time_ms.saturating_sub(body.rule.horizon_ms());
    PageCursor::new(start_ms.max(body.oldest_ms)..body.time_ms + 1)
}

impl SampleJob {
    fn finish_site(&mut self, is_skipped: bool) {
        self.sites.pop();
        self.has_skipped_site |= is_skipped;
        (self.cursor, self.request) = (build_cursor(&self.verdict), None);
    }

    /// Logs the missing evidence of the page `proof`, and returns its number of facts.
    fn add_page(&mut self, context: &mut Context, replicas: &mut Replicas, proof: &Proof) -> usize {
        self.request = None;
        let page = self.cursor.accept_page(context, &self.verdict.body, proof);
        log_missing_evidence(context, replicas, (self.position, &self.verdict), &page);
        if (self.contributions.len() as u64) < self.verdict.body.fact_count {
            self.contributions.extend(page.iter().map(|proven| {
                compute_hash(&Contribution {
                    provenance: Default::default(),
                    ..proven.fact.contribution.clone()
                })
            }));
        }
        if self.cursor.is_finished() {
            self.finish_site(false);
        }
        page.len()
    }

    /// Requests the next page, unless it is this site's or has been requested.
    fn request_page(&mut self, context: &mut Context, ring: &RingOwner) {
        if (self.request)
            .is_some_and(|((_, link), deadline_ms)| is_page_overdue(context, link, deadline_ms))
        {
            self.finish_site(true);
        }
        while self.request.is_none()
            && let Some(&site) = self.sites.last()
            && !context.is_own_site(site)
        {
            let Some(connection) = ring.get_feed_link(site) else {
                self.finish_site(true);
                continue;
            };
            let id = context.allocate_id();
            let query = self.cursor.build_query(&self.verdict.body.key, None);
            (context.links).send(connection, Message::RequestProof { id, site, query });
            self.request = Some(((id, connection), context.clock_ms + PAGE_TIMEOUT_MS));
        }
    }

    /// A notice does not say how many of its facts are this site's.
    fn has_every_fact(&self) -> bool {
        self.position.log.stream == Stream::Notice
            || !self.has_skipped_site
                && self.contributions.len() as u64 >= self.verdict.body.fact_count
    }
}

#[derive(Default)]
pub struct SampleJobs {
    unstarted: Coverage,
    /// The due time, position and attempt number of each verdict of which facts were missing.
    retries: BTreeSet<(i64, Position, u32)>,
    running: Vec<SampleJob>,
}

impl SampleJobs {
    pub fn add_verdict(&mut self, position: Position) {
        self.unstarted.insert_position(position);
    }

    fn pop_due(&mut self, clock_ms: i64) -> Option<(Position, u32)> {
        if let Some(position) = self.unstarted.pop_position() {
            return Some((position, 0));
        }
        self.retries.first().filter(|retry| retry.0 <= clock_ms)?;
        (self.retries.pop_first()).map(|(_, position, attempt)| (position, attempt))
    }

    fn start_job(&mut self, context: &mut Context, position: Position, attempt: u32) {
        let entry = context.logs.read_entry(position).unwrap_or_default();
        if let Some(verdict) = check_followed_verdict(context, position, &entry) {
            self.running.push(SampleJob {
                position,
                attempt,
                sites: match position.log.stream {
                    Stream::Notice => vec![position.log.site],
                    _ => Vec::from_iter(verdict.body.sites.iter().copied()),
                },
                cursor: build_cursor(&verdict),
                request: None,
                has_skipped_site: false,
                contributions: BTreeSet::new(),
                verdict,
            });
        }
    }

    pub fn reconcile_jobs(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        ring: &RingOwner,
    ) {
        for _ in self.running.len()..CONCURRENT_JOBS {
            if let Some((position, attempt)) = self.pop_due(context.clock_ms) {
                self.start_job(context, position, attempt);
            }
        }
        let (site, mut fact_count) = (context.identity.site, 0);
        for job in &mut self.running {
            job.request_page(context, ring);
            while fact_count < FACTS_PER_PASS
                && job.sites.last() == Some(&site)
                && let Some(engine) = replicas.get_engine(&site)
            {
                let proof = job.cursor.load_page(context, engine, &job.verdict.body.key);
                fact_count += job.add_page(context, replicas, &proof);
                job.request_page(context, ring);
            }
        }
        for job in self.running.extract_if(.., |job| job.sites.is_empty()) {
            if !job.has_every_fact() && job.attempt + 1 < MAX_ATTEMPTS {
                let due_ms = context.clock_ms + (FIRST_RETRY_MS << job.attempt);
                self.retries.insert((due_ms, job.position, job.attempt + 1));
            }
        }
        // A large job must not use the budget of every pass.
        if !self.running.is_empty() {
            self.running.rotate_left(1);
        }
    }

    pub fn handle_page(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        ring: &RingOwner,
        request: (u64, ConnectionId),
        proof: &Proof,
    ) {
        let is_open = |job: &&mut SampleJob| job.request.is_some_and(|open| open.0 == request);
        if let Some(job) = self.running.iter_mut().find(is_open) {
            job.add_page(context, replicas, proof);
            job.request_page(context, ring);
        }
    }
}
