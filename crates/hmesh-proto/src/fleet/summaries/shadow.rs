//! The check of shadow mode: each verdict that this node writes as an owner is a candidate of the
//! summaries, and its watch supplies every fact of the witness.
//!
//! The feeds of facts are faster by a round trip, so the watch outlives the verdict until then. A check
//! that times out is excused only if a site of a missing fact has lost or changed its holder, or if
//! the holder says that it is incomplete. This module remembers every fact, so it is for tests only.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::{Episode, Fact, Source};
use hmesh_identity::SiteId;
use rustc_hash::FxHashMap;

use super::watches::Watches;
use crate::encoding::compute_hash;
use crate::wire::{Message, PageEnd, Priority, SummaryReply, SummaryRequest};

const TIMEOUT_MS: i64 = 15_000;

/// What shadow mode has measured.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ShadowReport {
    /// The verdicts of the ring.
    pub verdict_count: u64,
    /// Those whose whole witness the watches have supplied. A fault has made the other checks void.
    pub confirmed_count: u64,
    /// The watches that have started.
    pub watch_count: u64,
    /// For the first owner's live witnesses of several sites, how much later the watch had them than the feeds.
    pub delays_ms: Vec<i64>,
    /// The bytes of records between sites.
    pub summary_bytes: u64,
    /// The bytes of watches and their facts between sites.
    pub watch_bytes: u64,
    /// The bytes of the encoded facts that the feeds of facts have carried between sites.
    pub fed_bytes: u64,
}

impl ShadowReport {
    /// Adds `other`.
    pub fn merge(&mut self, other: Self) {
        self.confirmed_count += other.confirmed_count;
        self.verdict_count += other.verdict_count;
        self.watch_count += other.watch_count;
        self.delays_ms.extend(other.delays_ms);
        self.summary_bytes += other.summary_bytes;
        self.watch_bytes += other.watch_bytes;
        self.fed_bytes += other.fed_bytes;
    }
}

/// A connected feed of summaries.
pub struct SiteState {
    pub subscribed_ms: i64,
    pub is_complete: bool,
}

/// A fact's time, and a hash of all of it.
type FactId = (i64, u64);

fn identify_fact(fact: &Fact) -> FactId {
    (fact.contribution.time_ms, compute_hash(fact))
}

struct PendingVerdict {
    facts: Vec<(FactId, Source)>,
    decided_ms: i64,
    /// When the feeds had brought the whole witness, if its delay is to be measured.
    fed_ms: Option<i64>,
}

#[derive(Default)]
pub struct Shadow {
    pub report: ShadowReport,
    pub violation: Option<&'static str>,
    /// When a feed of facts first brought each fact, and on which channel.
    fed: FxHashMap<FactId, (i64, bool)>,
    /// When a watch first brought each fact.
    watched: FxHashMap<FactId, i64>,
    pending: BTreeMap<Episode, PendingVerdict>,
}

impl Shadow {
    pub fn record_message(&mut self, message: &Message) {
        let byte_count = match message {
            Message::SummaryReply(_, _, SummaryReply::Facts { .. })
            | Message::SummaryRequest(
                _,
                SummaryRequest::Watch { .. }
                | SummaryRequest::RequestPage { .. }
                | SummaryRequest::Unwatch { .. },
            ) => &mut self.report.watch_bytes,
            Message::SummaryReply(..) => &mut self.report.summary_bytes,
            // The feeds of facts have subscriptions too.
            _ => return,
        };
        *byte_count += message.encode().len() as u64;
    }

    pub fn record_fed_facts(
        &mut self,
        facts: &[Fact],
        byte_count: usize,
        priority: Priority,
        clock_ms: i64,
    ) {
        self.report.fed_bytes += byte_count as u64;
        for fact in facts {
            (self.fed.entry(identify_fact(fact))).or_insert((clock_ms, priority == Priority::Live));
        }
    }

    pub fn record_watched_fact(&mut self, fact: &Fact, clock_ms: i64) {
        self.watched.entry(identify_fact(fact)).or_insert(clock_ms);
    }

    pub fn expect_witness(
        &mut self,
        episode: &Episode,
        facts: &[Fact],
        is_first_owner: bool,
        clock_ms: i64,
    ) {
        let facts = Vec::from_iter(facts.iter().map(|fact| (identify_fact(fact), fact.source)));
        let is_cross_site = facts.iter().any(|fact| fact.1.site != facts[0].1.site);
        let last_arrival = facts.iter().filter_map(|fact| self.fed.get(&fact.0)).max();
        let verdict = PendingVerdict {
            fed_ms: (last_arrival
                .filter(|(_, is_live)| *is_live && is_first_owner && is_cross_site))
            .map(|(time_ms, _)| *time_ms),
            facts,
            decided_ms: clock_ms,
        };
        self.report.verdict_count += 1;
        self.pending.insert(episode.clone(), verdict);
    }

    pub fn is_pending(&self, episode: &Episode) -> bool {
        self.pending.contains_key(episode)
    }

    /// Ends the checks that have succeeded, and their watches.
    pub fn confirm_verdicts(&mut self, watches: &mut Watches) {
        self.pending.retain(|episode, verdict| {
            let mut arrivals_ms = verdict.facts.iter().map(|fact| self.watched.get(&fact.0));
            let watched_ms =
                arrivals_ms.try_fold(i64::MIN, |last_ms, time_ms| Some(last_ms.max(*time_ms?)));
            let Some(watched_ms) = watched_ms.filter(|_| watches.get_watch(episode).is_some())
            else {
                return true;
            };
            self.report.confirmed_count += 1;
            (self.report.delays_ms)
                .extend(verdict.fed_ms.map(|fed_ms| (watched_ms - fed_ms).max(0)));
            watches.mark_decided(episode);
            false
        });
    }

    /// Ends the checks that have timed out.
    pub fn check_overdue_verdicts(
        &mut self,
        clock_ms: i64,
        watches: &mut Watches,
        get_site_state: impl Fn(SiteId) -> Option<SiteState>,
    ) {
        self.confirm_verdicts(watches);
        for (episode, verdict) in
            (self.pending).extract_if(.., |_, verdict| clock_ms > verdict.decided_ms + TIMEOUT_MS)
        {
            let watch = watches
                .get_watch(&episode)
                .filter(|watch| watch.is_started());
            let missing = (verdict.facts.iter())
                .filter(|fact| watch.is_none() || !self.watched.contains_key(&fact.0));
            let sites = BTreeSet::from_iter(missing.map(|fact| SiteId(fact.1.site)));
            let is_excused = |site: &SiteId| {
                get_site_state(*site).is_none_or(|state| {
                    !state.is_complete || state.subscribed_ms >= verdict.decided_ms
                }) || (watch.and_then(|watch| *watch.sites.get(site)?))
                    .is_some_and(|end| matches!(end, PageEnd::Partial | PageEnd::Postponed))
            };
            // Without one site's records, the bound may miss the episode whatever the others have sent.
            let is_void = match watch {
                None => sites.iter().any(is_excused),
                Some(_) => sites.iter().all(is_excused),
            };
            if !is_void {
                tracing::error!(
                    ?episode,
                    ?sites,
                    verdict.decided_ms,
                    "the summaries have missed a verdict"
                );
                self.violation = Some(match watch {
                    None => "each verdict of the ring is a watched candidate of the summaries",
                    Some(_) => "a watch supplies the witness of each verdict of the ring",
                });
            }
            watches.mark_decided(&episode);
        }
    }

    pub fn excuse_verdicts(&mut self) {
        self.pending.clear();
    }

    /// Excuses the checks of the episodes that fail `is_kept`, and forgets the facts before `start_ms`.
    pub fn retain_verdicts(&mut self, is_kept: impl Fn(&Episode) -> bool, start_ms: i64) {
        self.pending.retain(|episode, _| is_kept(episode));
        self.fed.retain(|id, _| id.0 >= start_ms);
        self.watched.retain(|id, _| id.0 >= start_ms);
    }
}
