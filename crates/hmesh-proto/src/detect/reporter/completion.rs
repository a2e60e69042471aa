//! A console's check of the verdicts that carry only a sample: it fetches the key's evidence with
//! proofs from each site, a page at a time, and evaluates the rule itself.
//!
//! Missing evidence is no proof of forgery, since a disk may have been lost. So a verdict that
//! cannot be completed stays listed as unverified, and is tried again at growing intervals.
//!
//! It fetches the original of a followed event in the same way, and keeps the recent results for the
//! alerts that follow them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hmesh_api::ConnectionId;
use hmesh_identity::SiteId;
use hmesh_verdict::alert::VerdictOutcome;
use hmesh_verdict::{CheckedVerdict, MAX_EXPORTED_BYTES};

use super::marked_alerts::AlertId;
use super::reported_episodes::{Decision, Precedence};
use super::{Reporter, send_outcome};
use crate::context::Context;
use crate::detect::proof_server::pages::{PAGE_TIMEOUT_MS, PageCursor, is_page_overdue};
use crate::detect::replicas::Replicas;
use crate::encoding::encode;
use crate::log::{MAX_ENTRY_BYTES, Position, Proof, ProvenFact};
use crate::site::replication::Replicator;
use crate::wire::{Message, Purpose};

/// The timeout of a page for which a holder reads its logs, after those of the other jobs.
const SCAN_TIMEOUT_MS: i64 = 60_000;
/// A job mostly waits: it takes one round trip for each site.
const CONCURRENT_JOBS: usize = 16;
const MAX_JOB_FACTS: usize = 2_000_000;
/// With more facts than this, the alert lists only the sample.
const MAX_LISTED_FACTS: usize = 2048;
/// Longer than a gateway defers a head by default.
const FIRST_ATTEMPT_MS: i64 = 10_000;
/// A later verdict of an episode waits this much longer, in which the first is usually completed.
const LATER_VERDICT_DELAY_MS: i64 = 3000;
/// The last of these attempts comes after about two weeks.
const MAX_ATTEMPTS: u32 = 17;

/// Older results are dropped beyond this size, except for the newest [`CONCURRENT_JOBS`].
const MAX_FETCHED_BYTES: usize = 32 << 20;
const MEMORY_BYTES_PER_FACT: usize = 400;
/// The exported proof of an alert omits larger pages of a verdict that it follows.
pub const MAX_ATTACHED_PAGE_BYTES: usize = 1 << 20;

/// What is fetched for the verdict at a position.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    /// The rest of its sample.
    Sample(Position),
    /// The facts of its key at this time.
    Event(Position, i64),
}

impl Target {
    fn get_position(self) -> Position {
        let (Target::Sample(position) | Target::Event(position, _)) = self;
        position
    }
}

/// A complete verdict with the facts that have been fetched for it.
struct Fetched {
    position: Position,
    verdict: CheckedVerdict,
    pages: Proof,
    page_bytes: usize,
    /// Whether the alert lists only the verdict's own facts.
    lists_sample: bool,
}

impl Fetched {
    /// Drops what only the verdict's own alert needs.
    fn shrink(&mut self) {
        self.verdict.facts.truncate(MAX_LISTED_FACTS);
        self.verdict.other_facts.truncate(MAX_LISTED_FACTS);
        if self.page_bytes > MAX_ATTACHED_PAGE_BYTES {
            (self.pages, self.page_bytes) = (Proof::default(), 0);
        }
    }

    fn count_bytes(&self) -> usize {
        let fact_count = self.verdict.facts.len() + self.verdict.other_facts.len();
        self.page_bytes + fact_count * MEMORY_BYTES_PER_FACT
    }
}

struct CompletionJob {
    target: Target,
    attempt: u32,
    verdict: CheckedVerdict,
    facts: Vec<ProvenFact>,
    /// The proof of `facts`, while it is small enough to export.
    pages: Option<Proof>,
    /// An upper bound of the size of `pages`.
    page_bytes: usize,
    /// The sites still to fetch; the last is in progress.
    sites: Vec<SiteId>,
    cursor: PageCursor,
    request_id: u64,
    connection: ConnectionId,
    deadline_ms: i64,
}

fn build_cursor(
    CheckedVerdict { body, .. }: &CheckedVerdict,
    target: Target,
    attempt: u32,
) -> PageCursor {
    // Only the first attempt relies on the decider's period.
    PageCursor::new(match (target, attempt) {
        (Target::Event(_, time_ms), _) => time_ms..time_ms + 1,
        (_, 0) => body.oldest_ms..body.time_ms + 1,
        _ => body.time_ms.saturating_sub(body.rule.horizon_ms())..body.time_ms + 1,
    })
}

impl CompletionJob {
    fn finish_site(&mut self) {
        self.sites.pop();
        self.cursor = build_cursor(&self.verdict, self.target, self.attempt);
    }
}

#[derive(Default)]
pub struct Completions {
    /// The due time and attempt number of each waiting target, by level.
    waiting: BTreeMap<u8, BTreeSet<(i64, Target, u32)>>,
    /// The waiting and running targets, with whether each is still needed.
    pending: BTreeMap<Target, bool>,
    /// The pending samples that are not fetched if another verdict of their episode makes them redundant.
    optional_samples: BTreeMap<Position, (AlertId, Decision)>,
    /// The pending samples whose sources are checked only if their completion may replace the listed verdict.
    pub unreported_samples: BTreeSet<Position>,
    jobs: Vec<CompletionJob>,
    /// The oldest is first.
    fetched: VecDeque<Fetched>,
}

impl Completions {
    /// Schedules the completion of a sample. Without a `precedence`, no other verdict makes it redundant.
    pub fn add_verdict(
        &mut self,
        verdict: &CheckedVerdict,
        position: Position,
        precedence: Option<Precedence>,
        clock_ms: i64,
    ) {
        let (level, target) = (verdict.body.build_header().level, Target::Sample(position));
        let was_needed = self.pending.insert(target, true) == Some(true);
        if precedence.is_none() {
            self.optional_samples.remove(&position);
        } else if !was_needed {
            let id = verdict.body.get_episode().get_id();
            (self.optional_samples).insert(position, (id, Decision::new(verdict, position)));
        }
        let due_ms = match precedence {
            Some(Precedence::Later) => clock_ms + FIRST_ATTEMPT_MS + LATER_VERDICT_DELAY_MS,
            _ => clock_ms + FIRST_ATTEMPT_MS,
        };
        (self.waiting.entry(level).or_default()).insert((due_ms, target, 0));
    }

    fn remove_target(&mut self, target: Target) {
        self.pending.remove(&target);
        if let Target::Sample(position) = target {
            self.optional_samples.remove(&position);
            self.unreported_samples.remove(&position);
        }
    }

    /// Fetches `target` now, unless an attempt is scheduled.
    pub fn request_target(&mut self, level: u8, target: Target, clock_ms: i64) {
        self.optional_samples.remove(&target.get_position());
        if self.pending.insert(target, true).is_none() {
            (self.waiting.entry(level).or_default()).insert((clock_ms, target, 0));
        }
    }

    fn schedule_retry(&mut self, job: &CompletionJob, clock_ms: i64) {
        let (level, attempt) = (job.verdict.body.build_header().level, job.attempt + 1);
        if attempt < MAX_ATTEMPTS {
            let due_ms = clock_ms + (FIRST_ATTEMPT_MS << attempt);
            (self.waiting.entry(level).or_default()).insert((due_ms, job.target, attempt));
        }
    }

    /// Removes a due target of the highest level.
    fn pop_due(&mut self, clock_ms: i64) -> Option<(i64, Target, u32)> {
        (self.waiting.values_mut())
            .rfind(|queue| {
                queue
                    .first()
                    .is_some_and(|(due_ms, ..)| *due_ms <= clock_ms)
            })?
            .pop_first()
    }

    fn find_fetched(&self, position: Position) -> Option<&Fetched> {
        (self.fetched.iter()).rfind(|fetched| fetched.position == position)
    }

    /// Returns the valid verdict at `position`, with what has recently been fetched for it.
    pub fn load_verdict(
        &self,
        context: &mut Context,
        position: Position,
    ) -> Option<CheckedVerdict> {
        if context.logs.is_invalid_or_revoked(position) {
            return None;
        } else if let Some(fetched) = self.find_fetched(position) {
            return Some(fetched.verdict.clone());
        }
        let bytes = context.logs.read_entry(position)?;
        context.check_alert_or_finding(&bytes).ok()
    }

    /// Returns the proof of what [`Self::load_verdict`] adds, or an empty one if that exceeds `max_bytes`.
    pub fn get_pages(&self, position: Position, max_bytes: usize) -> Proof {
        (self.find_fetched(position))
            .filter(|fetched| fetched.page_bytes <= max_bytes)
            .map_or_else(Proof::default, |fetched| fetched.pages.clone())
    }

    pub fn lists_sample(&self, position: Position) -> bool {
        (self.find_fetched(position)).is_some_and(|fetched| fetched.lists_sample)
    }

    fn take_fetched(&mut self, position: Position) -> Option<Fetched> {
        let index = (self.fetched.iter()).rposition(|fetched| fetched.position == position)?;
        self.fetched.remove(index)
    }

    pub fn remove_fetched(&mut self, position: Position) {
        self.take_fetched(position);
    }

    pub fn forget_fetched(&mut self) {
        self.fetched.clear();
    }

    fn insert_fetched(&mut self, fetched: Fetched) {
        self.fetched.push_back(fetched);
        let mut total_bytes: usize = self.fetched.iter().map(Fetched::count_bytes).sum();
        while total_bytes > MAX_FETCHED_BYTES && self.fetched.len() > CONCURRENT_JOBS {
            total_bytes -= self
                .fetched
                .pop_front()
                .map_or(0, |oldest| oldest.count_bytes());
        }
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
        // An alert must not wait for this when it first follows another.
        if (context.rules.rules().iter()).any(|rule| rule.lists_alert_evidence()) {
            replicas.verdicts.list_every_site(context);
        }
        let expired: Vec<CompletionJob> = self
            .completions
            .jobs
            .extract_if(.., |job| {
                is_page_overdue(context, job.connection, job.deadline_ms)
            })
            .collect();
        for job in expired {
            self.completions.schedule_retry(&job, context.clock_ms);
        }
        while self.completions.jobs.len() < CONCURRENT_JOBS
            && let Some((_, target, attempt)) = self.completions.pop_due(context.clock_ms)
        {
            let mut is_needed = self.completions.pending.get(&target) == Some(&true);
            if let (true, Target::Sample(position)) = (is_needed, target)
                && let Some(&(id, decision)) = self.completions.optional_samples.get(&position)
                && self.get_episodes(replicas).classify_verdict(&id, decision)
                    == Precedence::Redundant
            {
                send_outcome(context, position, VerdictOutcome::Duplicate);
                is_needed = false;
            }
            let bytes = is_needed.then(|| context.logs.read_entry(target.get_position()));
            let Some(Ok(verdict)) =
                (bytes.flatten()).map(|bytes| context.check_alert_or_finding(&bytes))
            else {
                self.completions.remove_target(target);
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
                    target,
                    attempt,
                    facts: Vec::new(),
                    pages: Some(Proof::default()),
                    sites,
                    page_bytes: 0,
                    cursor: build_cursor(&verdict, target, attempt),
                    request_id: 0,
                    connection: ConnectionId(0),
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
        // The holders share the first attempts, and each retry asks the other.
        let index = job.target.get_position().sequence + u64::from(job.attempt);
        let connection = holders[index as usize % holders.len()];
        (job.request_id, job.connection) = (context.allocate_id(), connection);
        // The first attempt uses the index, since a holder may still have the former pack.
        let (former_rule, timeout_ms) =
            match job.attempt > 0 && has_former_rule(context, &job.verdict) {
                true => (Some(&body.rule), SCAN_TIMEOUT_MS),
                false => (None, PAGE_TIMEOUT_MS),
            };
        job.deadline_ms = context.clock_ms + timeout_ms;
        let query = job.cursor.build_query(&body.key, former_rule);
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
        let (position, completions) = (job.target.get_position(), &mut self.completions);
        let mut fetched = completions.take_fetched(position).unwrap_or(Fetched {
            position,
            verdict: job.verdict.clone(),
            pages: Proof::default(),
            page_bytes: 0,
            lists_sample: job.facts.len() > MAX_LISTED_FACTS,
        });
        fetched.verdict.add_facts(std::mem::take(&mut job.facts));
        if let Some(pages) = job.pages.take() {
            fetched.pages.merge(pages);
            fetched.page_bytes += job.page_bytes;
        }
        completions.schedule_retry(&job, context.clock_ms);
        if !fetched.verdict.is_complete {
            return;
        }
        // A follower that still lacks something requests it again.
        completions.pending.insert(job.target, false);
        (self.followers).wake_followers(fetched.verdict.body.get_episode().get_id());
        let verdict = matches!(job.target, Target::Sample(_)).then(|| fetched.verdict.clone());
        completions.insert_fetched(fetched);
        if let Some(verdict) = verdict
            && let Some(bytes) = context.logs.read_entry(position)
        {
            if self.completions.unreported_samples.remove(&position) {
                (self.source_checks).add_verdict(&job.verdict, position, context.clock_ms);
            }
            let needs_confirmation = !verdict.is_confirmed;
            self.emit_alert(context, replicas, (position, bytes), verdict);
            if let Some(fetched) = self
                .completions
                .fetched
                .back_mut()
                .filter(|_| !needs_confirmation)
            {
                fetched.shrink();
            }
        }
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
        let mut page = job.cursor.accept_page(context, &job.verdict.body, proof);
        if job.cursor.is_finished() {
            job.finish_site();
        }
        if let Some(pages) = job.pages.as_mut().filter(|_| !page.is_empty()) {
            job.page_bytes += encode(proof).len();
            pages.merge(proof.clone());
        }
        job.pages
            .take_if(|_| job.page_bytes > MAX_EXPORTED_BYTES - MAX_ENTRY_BYTES);
        if job.facts.len() + page.len() > MAX_LISTED_FACTS
            && matches!(job.target, Target::Sample(_))
            && !job.verdict.body.rule.lists_alert_evidence()
        {
            // The alert will show only the sample.
            page.iter_mut().for_each(|proven| proven.observation = None);
        }
        let valid = page.into_iter().filter(|proven| !proven.is_revoked);
        job.facts.extend(valid);
        self.continue_job(context, replicas, replicator, job);
    }
}
