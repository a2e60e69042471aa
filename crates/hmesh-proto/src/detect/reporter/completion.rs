//! A console's check of the verdicts that carry only a sample: it fetches the key's evidence with
//! proofs from each site, a page at a time, and evaluates the rule itself.
//!
//! Missing evidence is no proof of forgery, since a disk may have been lost. So a verdict that
//! cannot be completed stays listed as unverified, and is tried again at growing intervals.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::Source;
use hmesh_identity::SiteId;
use hmesh_verdict::{CheckedVerdict, MAX_EXPORTED_BYTES, encode_rule};

use super::{Reporter, emit_alert};
use crate::context::Context;
use crate::detect::proof_server::{FULL_PAGE_BYTES, MAX_PAGE_FACTS};
use crate::detect::replicas::Replicas;
use crate::encoding::{encode, encode_into};
use crate::log::{MAX_ENTRY_BYTES, Position, Proof, ProvenFact};
use crate::site::replication::Replicator;
use crate::wire::{Message, ProofQuery, Purpose};

/// Checking a page takes about 10 ms.
const PAGE_FACTS: usize = 256;
const PAGE_TIMEOUT_MS: i64 = 10_000;
/// The timeout of a page for which a holder reads its logs, after those of the other jobs.
const SCAN_TIMEOUT_MS: i64 = 60_000;
/// A job mostly waits: it takes one round trip for each site.
const CONCURRENT_JOBS: usize = 16;
const MAX_JOB_FACTS: usize = 2_000_000;
/// With more facts than this, the alert lists only the sample.
const MAX_LISTED_FACTS: usize = 2048;
/// Longer than a gateway defers a head by default.
const FIRST_ATTEMPT_MS: i64 = 10_000;
/// The last of these attempts comes after about two weeks.
const MAX_ATTEMPTS: u32 = 17;

struct CompletionJob {
    position: Position,
    attempt: u32,
    verdict: CheckedVerdict,
    facts: Vec<ProvenFact>,
    /// The proof of `facts`, while it is small enough to export.
    pages: Option<Proof>,
    /// An upper bound of the size of the exported proof.
    export_bytes: usize,
    /// The sites still to fetch; the last is in progress.
    sites: Vec<SiteId>,
    /// The time and the source of the oldest fact so far of the site in progress.
    oldest_fact: Option<(i64, Source)>,
    page_limit: usize,
    request_id: u64,
    deadline_ms: i64,
}

impl CompletionJob {
    fn finish_site(&mut self) {
        self.sites.pop();
        (self.oldest_fact, self.page_limit) = (None, PAGE_FACTS);
    }
}

#[derive(Default)]
pub struct Completions {
    /// The due time, position and attempt number of each waiting verdict, by level.
    waiting: BTreeMap<u8, BTreeSet<(i64, Position, u32)>>,
    jobs: Vec<CompletionJob>,
}

impl Completions {
    pub fn add_verdict(&mut self, verdict: &CheckedVerdict, position: Position, clock_ms: i64) {
        self.schedule_attempt(verdict, position, 0, clock_ms);
    }

    fn schedule_attempt(
        &mut self,
        verdict: &CheckedVerdict,
        position: Position,
        attempt: u32,
        clock_ms: i64,
    ) {
        if attempt < MAX_ATTEMPTS {
            self.waiting
                .entry(verdict.body.build_header().level)
                .or_default()
                .insert((clock_ms + (FIRST_ATTEMPT_MS << attempt), position, attempt));
        }
    }

    /// Removes a due verdict of the highest level.
    fn pop_due(&mut self, clock_ms: i64) -> Option<(i64, Position, u32)> {
        (self.waiting.values_mut())
            .rfind(|queue| {
                queue
                    .first()
                    .is_some_and(|(due_ms, ..)| *due_ms <= clock_ms)
            })?
            .pop_first()
    }
}

/// Whether the fleet has used the rule of `verdict`, and the current pack derives other facts or none.
fn has_former_rule(context: &Context, verdict: &CheckedVerdict) -> bool {
    let rule = &verdict.body.rule;
    context.is_rule_known(&verdict.rule_digest)
        && (context.rules.get_rule(rule.id()))
            .is_none_or(|current| current.derivation_id() != rule.derivation_id())
}

impl Reporter {
    pub fn reconcile_completions(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        replicator: &Replicator,
    ) {
        let expired: Vec<CompletionJob> = self
            .completions
            .jobs
            .extract_if(.., |job| job.deadline_ms <= context.clock_ms)
            .collect();
        for job in expired {
            self.completions.schedule_attempt(
                &job.verdict,
                job.position,
                job.attempt + 1,
                context.clock_ms,
            );
        }
        while self.completions.jobs.len() < CONCURRENT_JOBS
            && let Some((_, position, attempt)) = self.completions.pop_due(context.clock_ms)
        {
            let bytes = context.logs.read_entry(position).unwrap_or_default();
            let Ok(verdict) = context.check_alert_or_finding(&bytes) else {
                continue;
            };
            // Only the first attempt relies on the decider's list of sites.
            let sites = match attempt {
                0 => verdict.body.sites.iter().copied().collect(),
                _ => context.directory.list_sites(),
            };
            self.continue_job(
                context,
                replicas,
                replicator,
                CompletionJob {
                    position,
                    attempt,
                    facts: Vec::new(),
                    pages: Some(Proof::default()),
                    sites,
                    export_bytes: MAX_ENTRY_BYTES,
                    oldest_fact: None,
                    page_limit: PAGE_FACTS,
                    request_id: 0,
                    deadline_ms: 0,
                    verdict,
                },
            );
        }
    }

    /// Requests the job's next page, or concludes it.
    fn continue_job(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        replicator: &Replicator,
        mut job: CompletionJob,
    ) {
        let find_holders = |site| replicator.find_inbound(site, Purpose::Verdicts);
        while job
            .sites
            .last()
            .is_some_and(|site| find_holders(*site).is_empty())
        {
            job.finish_site();
        }
        let body = &job.verdict.body;
        let Some(&site) = job.sites.last().filter(|_| job.facts.len() < MAX_JOB_FACTS) else {
            return self.conclude_job(context, replicas, job);
        };
        let holders = find_holders(site);
        let connection = holders[job.attempt as usize % holders.len()];
        let oldest_ms = match job.attempt {
            0 => body.oldest_ms,
            _ => body.time_ms.saturating_sub(body.rule.horizon_ms()),
        };
        job.request_id = context.allocate_id();
        let (newest_ms, end_source) = job.oldest_fact.unzip();
        let (key, limit) = (body.key.clone(), job.page_limit);
        let times_ms = oldest_ms..newest_ms.unwrap_or(body.time_ms) + 1;
        // The first attempt uses the index, since a holder may still have the former pack.
        let query = if job.attempt > 0 && has_former_rule(context, &job.verdict) {
            job.deadline_ms = context.clock_ms + SCAN_TIMEOUT_MS;
            let rule = encode_rule(&body.rule).into();
            ProofQuery::FormerKey {
                rule,
                key,
                times_ms,
                end_source,
                limit,
            }
        } else {
            job.deadline_ms = context.clock_ms + PAGE_TIMEOUT_MS;
            ProofQuery::Key {
                key,
                times_ms,
                end_source,
                limit,
            }
        };
        let id = job.request_id;
        context
            .links
            .send(connection, Message::RequestProof { id, site, query });
        self.completions.jobs.push(job);
    }

    fn conclude_job(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        mut job: CompletionJob,
    ) {
        let sample_count = job.verdict.facts.len();
        let is_listed = job.facts.len() <= MAX_LISTED_FACTS;
        job.verdict.add_facts(job.facts);
        let bytes = context.logs.read_entry(job.position);
        let Some(mut bytes) = bytes.filter(|_| job.verdict.is_complete) else {
            return self.completions.schedule_attempt(
                &job.verdict,
                job.position,
                job.attempt + 1,
                context.clock_ms,
            );
        };
        if let Some(pages) = job.pages {
            encode_into(&pages, &mut bytes);
        }
        if !is_listed {
            job.verdict.facts.truncate(sample_count);
        }
        emit_alert(context, replicas, job.position, &job.verdict, bytes);
    }

    pub fn handle_page(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        replicator: &Replicator,
        id: u64,
        proof: &Proof,
    ) {
        let Some(mut job) = self
            .completions
            .jobs
            .extract_if(.., |job| job.request_id == id)
            .next()
        else {
            return;
        };
        let body = &job.verdict.body;
        let mut page = proof
            .verify(&mut context.logs.trust, &body.rule)
            .unwrap_or_default();
        let get_order =
            |proven: &ProvenFact| (proven.fact.contribution.time_ms, proven.fact.source);
        page.retain(|proven| {
            proven.fact.contribution.key == body.key
                && proven.fact.contribution.time_ms <= body.time_ms
                && job.oldest_fact.is_none_or(|end| get_order(proven) < end)
        });
        let is_full =
            page.len() * 2 >= job.page_limit || proof.count_entry_bytes() >= FULL_PAGE_BYTES;
        match page.iter().map(get_order).min().filter(|_| is_full) {
            Some(oldest) => {
                // For every page, a holder reads the whole millisecond in which it starts.
                if (job.oldest_fact.replace(oldest)).is_some_and(|former| former.0 == oldest.0) {
                    job.page_limit = MAX_PAGE_FACTS.min(2 * job.page_limit);
                }
            }
            None => job.finish_site(),
        }
        if let Some(pages) = job.pages.as_mut().filter(|_| !page.is_empty()) {
            job.export_bytes += encode(proof).len();
            pages.merge(proof.clone());
        }
        job.pages.take_if(|_| job.export_bytes > MAX_EXPORTED_BYTES);
        if job.facts.len() + page.len() > MAX_LISTED_FACTS {
            // The alert will show only the sample.
            page.iter_mut().for_each(|proven| proven.observation = None);
        }
        let valid = page.into_iter().filter(|proven| !proven.is_revoked);
        job.facts.extend(valid);
        self.continue_job(context, replicas, replicator, job);
    }
}
