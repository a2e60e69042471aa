//! The gateway's answers to requests for windows.
//!
//! It first checks which windows of a request the backlog can complete, and sends those with few facts
//! at once. A busy key's windows take thousands of facts each, so they follow when no request waits.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use hmesh_correlate::{
    Episode, Fact, KeyPrefix, Outline, Rule, Sampler, Selection, WindowFinder, WindowRequest,
};
use rustc_hash::FxHashSet;

use super::{
    FACTS_PER_SLICE, MAX_QUEUED_REQUESTS, READ_COST, RequestQueue, RuleOrder, get_rule_order,
};
use crate::context::Context;
use crate::detect::replicas::Replicas;
use crate::encoding::compute_hash;
use crate::log::Coverage;
use crate::wire::{FactBatch, MAX_BATCH_FACTS};

/// Each fact counts with its entity and value, although most repeat them.
const MAX_BATCH_BYTES: usize = 32 << 10;
const MAX_PENDING_BATCHES: usize = 4;
/// About 16 MB. Beyond this the set is emptied, and facts may be sent twice.
const MAX_SENT_FACTS: usize = 1 << 20;
/// About ten minutes at 512 kbit/s. Further answers yield to the backlog, so that it always drains.
const MAX_PRIORITY_FACTS: usize = 1 << 22;
/// A key with more facts for each requested window is busy.
const BUSY_KEY_FACTS: usize = 256;
/// [`Span::Boundary`] reaches a timespan divided by this into the odd window.
const BOUNDARY_DIVISOR: i64 = 64;

/// The event times that are sent for a window.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Span {
    /// Only what counts at the end of the even window of a pair, and at the start of the odd one. For a
    /// key that stays busy, that completes both windows with half of their facts.
    Boundary,
    /// Everything that can matter. It is skipped if the shore has reported a verdict by then.
    Whole,
}

/// Sorts in the order of sending.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Answer {
    is_key_busy: bool,
    level: std::cmp::Reverse<u8>,
    span: Span,
    rule: hmesh_correlate::RuleId,
    key: KeyPrefix,
    window: i64,
}

enum Consumer {
    /// With the number of facts that it has read.
    Finder(Box<WindowFinder>, usize),
    Sampler(Sampler),
    /// Sends every fact, since in rare cases a sample lacks the copy that makes two sources.
    Unthinned,
}

/// One pass over the facts of a key.
struct Scan {
    rule: Arc<Rule>,
    request: WindowRequest,
    unread: Selection,
    /// The first page is small, because its key may show that the window is decided.
    page_size: usize,
    consumer: Consumer,
}

impl Scan {
    fn new(rule: &Arc<Rule>, request: WindowRequest, consumer: Consumer) -> Self {
        Self {
            rule: rule.clone(),
            unread: Selection::new(rule.id(), request.key.get_hashes(), request.get_times(rule)),
            request,
            page_size: READ_COST,
            consumer,
        }
    }

    fn for_answer(rule: &Arc<Rule>, answer: Answer) -> Self {
        let request = WindowRequest {
            key: answer.key,
            first_window: answer.window,
            window_count: 1,
            peaks: Default::default(),
        };
        let consumer = match answer.is_key_busy {
            true => Consumer::Sampler(Sampler::new(rule.clone())),
            false => Consumer::Unthinned,
        };
        let mut scan = Self::new(rule, request, consumer);
        if answer.span == Span::Boundary {
            let boundary_ms = (answer.window | 1) * rule.timespan_ms();
            let times = boundary_ms - rule.horizon_ms()
                ..boundary_ms + rule.timespan_ms() / BOUNDARY_DIVISOR;
            scan.unread = Selection::new(rule.id(), answer.key.get_hashes(), times);
        }
        scan
    }
}

/// The state of the backlog that answers are taken from.
pub struct OutlinedBacklog<'a> {
    pub outlines: &'a BTreeMap<RuleOrder, Outline>,
    /// Includes what has been sent since, because a request's peaks may not count that yet.
    pub outlined: &'a Coverage,
    pub unsent: &'a Coverage,
}

#[derive(Default)]
pub struct Responder {
    pub requests: RequestQueue,
    answers: BTreeSet<Answer>,
    scan: Option<Scan>,
    sent_facts: FxHashSet<u64>,
    sent_count: usize,
    next_batch: Vec<Fact>,
    next_batch_bytes: usize,
    pub batches: VecDeque<FactBatch>,
}

impl Responder {
    pub fn has_priority(&self) -> bool {
        self.sent_count < MAX_PRIORITY_FACTS
    }

    fn start_scan(&mut self, context: &Context, backlog: &OutlinedBacklog) -> Option<Scan> {
        if self.answers.first().is_none_or(|answer| answer.is_key_busy) {
            while let Some((order, request)) = self.requests.windows.pop_first() {
                if let Some((rule, outline)) = context
                    .rules
                    .get_rule(order.1)
                    .zip(backlog.outlines.get(&order))
                {
                    let finder = WindowFinder::for_request(rule.clone(), outline, &request);
                    return Some(Scan::new(
                        rule,
                        request,
                        Consumer::Finder(Box::new(finder), 0),
                    ));
                }
            }
        }
        let answer = self.answers.pop_first()?;
        Some(Scan::for_answer(
            context.rules.get_rule(answer.rule)?,
            answer,
        ))
    }

    /// Does one slice of work. Returns whether there was any.
    pub fn run_slice(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        backlog: &OutlinedBacklog,
    ) -> bool {
        let mut cost = 0;
        while cost < FACTS_PER_SLICE && self.batches.len() < MAX_PENDING_BATCHES {
            let Some(mut scan) = self
                .scan
                .take()
                .or_else(|| self.start_scan(context, backlog))
            else {
                cost += self.next_batch.len();
                self.finish_batch();
                break;
            };
            let Some(engine) = replicas.get_engine(&context.identity.site) else {
                break;
            };
            let mut page = engine.read_sorted_page(&mut scan.unread, scan.page_size);
            let is_decided = |episode: &Episode| !replicas.verdicts.find_logged(episode).is_empty();
            scan.page_size = FACTS_PER_SLICE;
            cost += READ_COST + page.len();
            let window_ms = scan.request.get_times(&scan.rule).end - 1;
            if scan.request.window_count == 1
                && let Some((_, fact)) = page.first()
                && is_decided(&scan.rule.get_episode(&fact.contribution.key, window_ms))
            {
                continue;
            }
            let coverage = match scan.consumer {
                Consumer::Finder(..) => backlog.outlined,
                _ => backlog.unsent,
            };
            page.retain(|(_, fact)| coverage.contains(fact.source.into()));
            match &mut scan.consumer {
                Consumer::Unthinned => page.into_iter().for_each(|(_, fact)| self.add_fact(fact)),
                Consumer::Finder(finder, fact_count) => {
                    *fact_count += page.len();
                    for (key_hash, fact) in page {
                        finder.add_contribution(key_hash, &fact.contribution);
                    }
                    if scan.unread.is_empty() {
                        finder.finish_key();
                        let is_key_busy =
                            *fact_count / BUSY_KEY_FACTS >= scan.request.window_count as usize;
                        for (_, window) in finder.take_requests(is_decided) {
                            self.queue_answer(context, &scan.rule, &window, is_key_busy);
                        }
                    }
                }
                Consumer::Sampler(sampler) => {
                    page.into_iter()
                        .for_each(|(_, fact)| sampler.add_fact(fact));
                    if scan.unread.is_empty() {
                        sampler.finish_key();
                    }
                    (sampler.take_facts().into_iter()).for_each(|fact| self.add_fact(fact));
                }
            }
            self.scan = (!scan.unread.is_empty()).then_some(scan);
        }
        cost > 0
    }

    fn queue_answer(
        &mut self,
        context: &mut Context,
        rule: &Rule,
        window: &WindowRequest,
        is_key_busy: bool,
    ) {
        let (level, rule) = get_rule_order(rule);
        for span in is_key_busy
            .then_some(Span::Boundary)
            .into_iter()
            .chain([Span::Whole])
        {
            self.answers.insert(Answer {
                is_key_busy,
                level,
                span,
                rule,
                key: window.key,
                window: window.first_window,
            });
            if self.answers.len() > MAX_QUEUED_REQUESTS {
                self.answers.pop_last();
                context.count_drop("outline_request_over_limit");
            }
        }
    }

    fn add_fact(&mut self, fact: Fact) {
        if self.sent_facts.len() >= MAX_SENT_FACTS {
            self.sent_facts.clear();
        }
        if self.sent_facts.insert(compute_hash(&fact)) {
            self.next_batch_bytes +=
                fact.contribution.key.entity.len() + fact.contribution.value.len();
            self.next_batch.push(fact);
            self.sent_count += 1;
            if self.next_batch.len() >= MAX_BATCH_FACTS || self.next_batch_bytes >= MAX_BATCH_BYTES
            {
                self.finish_batch();
            }
        }
    }

    fn finish_batch(&mut self) {
        self.next_batch_bytes = 0;
        if !self.next_batch.is_empty() {
            (self.batches).push_back(FactBatch::new(std::mem::take(&mut self.next_batch)));
        }
    }
}
