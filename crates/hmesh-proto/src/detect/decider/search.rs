//! Finding a witness that no missing copy can refute.

use std::collections::BTreeSet;
use std::ops::Range;
use std::task::Poll;

use hmesh_correlate::{
    Episode, FLOOD_EVENT_COUNT, Fact, FactUse, Finding, HostId, Rule, ScopedSearch, Source, Witness,
};
use hmesh_identity::SiteId;

use super::audit::Audits;
use super::candidate::{Candidate, CandidateKey, MAX_REFUTED_WITNESSES, Tier};
use super::gaps::{GapCause, GapQuery, Gaps};
use super::mask::build_mask;
use super::steps::Parts;
use super::waits::Sources;
use super::{evaluate_visible, get_engine};

/// The newest facts of an episode that are read to find its sites, and whether it may be a flood.
const MAX_SAMPLED_FACTS: usize = 256;
/// The facts that the ring reads to find a second site. With more, it takes the sites of its watch.
const MAX_SCANNED_FACTS: usize = 1 << 14;
/// The refuted witnesses by host that one search skips. The candidate must also store the hashes of the earliest
/// witness and of the search's result, or it would request their copies in a loop.
const MAX_SKIPPED_WITNESSES: usize = MAX_REFUTED_WITNESSES - 2;

/// A search in which the test by node ignores the events in gaps, and the copies that have failed an
/// audit do not exist.
#[derive(Default)]
pub(super) struct GapSearch {
    search: ScopedSearch,
    gaps: Gaps,
    /// The causes of the gaps that contain the earliest witness. Empty after a failed audit.
    causes: BTreeSet<GapCause>,
    /// Whether the search of all facts found the episode with masked evidence.
    is_masked: bool,
    /// The hosts of the skipped witnesses, which count as one host.
    aliased_hosts: BTreeSet<HostId>,
    skipped_witness_count: usize,
}

impl GapSearch {
    /// Restarts the search with the hosts of the refuted `witness` as aliases of one host, so that it finds only a
    /// witness with a further host. Returns false if `witness` is not by host, or after [`MAX_SKIPPED_WITNESSES`].
    fn skip_refuted_witness(&mut self, rule: &Rule, witness: &Witness) -> bool {
        if self.skipped_witness_count >= MAX_SKIPPED_WITNESSES
            || classify_sources(rule, witness) != Sources::ByHost
        {
            return false;
        }
        self.skipped_witness_count += 1;
        let hosts =
            (witness.facts.iter()).filter_map(|fact| fact.contribution.provenance.get_host());
        self.aliased_hosts.extend(hosts);
        self.gaps = Gaps::cover_all(GapCause::UnindexedCopies);
        self.causes = [GapCause::UnindexedCopies].into();
        self.search = ScopedSearch::default();
        true
    }
}

pub(super) enum SearchResult {
    /// The episode does not exist, or the engine will report it again.
    Absent,
    Masked,
    Suspended(Box<GapSearch>),
    /// Only the missing entries of these gaps decide whether it exists.
    InGaps(BTreeSet<GapCause>),
    Found {
        witness: Witness,
        /// Whether a [`GapSearch`] found it.
        has_avoided_gaps: bool,
    },
}

pub(super) fn classify_sources(rule: &Rule, witness: &Witness) -> Sources {
    let facts = &witness.facts;
    if rule.has_two_hosts(&facts[0].contribution.key, witness.time_ms, facts) {
        Sources::ByHost
    } else if (facts.iter()).all(|fact| fact.contribution.provenance.get_host().is_some()) {
        let witness_ms = witness.time_ms;
        Sources::OneHost { witness_ms }
    } else {
        Sources::ByNode
    }
}

/// Returns the sites that have facts of the ring's `episode` in `times_ms`, if its watch has several.
fn list_watched_sites(
    parts: &mut Parts<'_>,
    episode: &Episode,
    times_ms: Range<i64>,
) -> Option<BTreeSet<SiteId>> {
    let watch = (parts.ring.get_owner()?.summaries).get_started_watch(episode)?;
    let watched = BTreeSet::from_iter(watch.sites.keys().copied());
    let engine = parts.ring.get_engine().filter(|_| watched.len() > 1)?;
    let facts = engine.load_facts(&episode.key, times_ms, MAX_SCANNED_FACTS);
    Some(match facts.len() < MAX_SCANNED_FACTS {
        true => facts.iter().map(|fact| SiteId(fact.source.site)).collect(),
        false => watched,
    })
}

/// Returns the gaps that `candidate` must still respect, given its earliest `witness`. One by host has none.
pub(super) fn collect_gaps(
    parts: &mut Parts<'_>,
    (tier, episode): &CandidateKey,
    candidate: &Candidate,
    rule: &Rule,
    witness: &Witness,
) -> Gaps {
    let sources = classify_sources(rule, witness);
    if sources == Sources::ByHost {
        return Gaps::default();
    }
    let window = episode.get_time_range();
    let times_ms = window.start.saturating_sub(rule.horizon_ms())..window.end;
    let sample = get_engine(parts.context, parts.replicas, parts.ring, *tier)
        .map(|engine| engine.load_facts(&episode.key, times_ms.clone(), MAX_SAMPLED_FACTS))
        .unwrap_or_default();
    let facts = witness.facts.iter().chain(&sample);
    let mut sites = BTreeSet::from_iter(facts.map(|fact| SiteId(fact.source.site)));
    // The ring leaves an episode of one site to that site, so a sample must not hide another.
    if *tier == Tier::Ring && sites.len() == 1 && sample.len() >= MAX_SAMPLED_FACTS {
        sites.extend(list_watched_sites(parts, episode, times_ms.clone()).unwrap_or_default());
    }
    let query = GapQuery {
        tier: *tier,
        rule,
        episode,
        times_ms,
        sites,
        may_be_flooded: sample.len() >= FLOOD_EVENT_COUNT,
        names_one_host: matches!(sources, Sources::OneHost { .. }),
    };
    let Parts {
        context,
        replicas,
        replicator,
        ring,
    } = parts;
    let mut gaps = Gaps::collect(context, replicas, replicator, ring, &query);
    if let Some(attempts) = &candidate.attempts {
        gaps.add_presumed_copies(&attempts.presumed_copies);
    }
    if candidate.get_timers().has_gap_timed_out(context.clock_ms) {
        gaps.apply_timeout();
    }
    gaps
}

/// Looks for the earliest witness. If a gap contains a part of it, looks for another.
pub(super) fn start_search(
    parts: &mut Parts<'_>,
    audits: &Audits,
    key @ (tier, episode): &CandidateKey,
    candidate: &Candidate,
    rule: &Rule,
) -> SearchResult {
    parts.context.counters.evaluations += 1;
    let finding = evaluate_visible(
        parts.context,
        parts.replicas,
        parts.ring,
        *tier,
        |engine, is_visible| {
            let is_usable = |source: &Source| is_visible(source) && candidate.is_provable(source);
            engine.find_witness(episode, &is_usable)
        },
    );
    let needs_classification = (candidate.attempts.as_ref()).is_some_and(|attempts| {
        !attempts.suspect_sites.is_empty() || attempts.surplus.has_supplements()
    });
    let search = match finding.unwrap_or(Finding::Absent) {
        Finding::Found(witness) => {
            let gaps = match candidate.is_refuted(&witness) {
                true => Gaps::cover_all(GapCause::UnindexedCopies),
                false => collect_gaps(parts, key, candidate, rule, &witness),
            };
            let causes = gaps.find_causes(&witness.facts);
            if causes.is_empty() {
                let has_avoided_gaps = false;
                return SearchResult::Found {
                    witness,
                    has_avoided_gaps,
                };
            }
            GapSearch {
                gaps,
                causes,
                ..Default::default()
            }
        }
        finding if needs_classification => GapSearch {
            is_masked: finding == Finding::Masked,
            ..Default::default()
        },
        Finding::Masked => return SearchResult::Masked,
        Finding::Absent => return SearchResult::Absent,
    };
    continue_search(parts, audits, key, candidate, rule, Box::new(search))
}

/// Reads one slice for `search`.
pub(super) fn continue_search(
    parts: &mut Parts<'_>,
    audits: &Audits,
    key @ (tier, episode): &CandidateKey,
    candidate: &Candidate,
    rule: &Rule,
    mut search: Box<GapSearch>,
) -> SearchResult {
    let mask = build_mask(parts.context, *tier);
    let Some(engine) = get_engine(parts.context, parts.replicas, parts.ring, *tier) else {
        return SearchResult::Absent;
    };
    let (context, gaps) = (&mut *parts.context, &search.gaps);
    let attempts = candidate.attempts.as_ref();
    let is_aliased = |fact: &Fact| {
        (fact.contribution.provenance.get_host())
            .is_some_and(|host| search.aliased_hosts.contains(&host))
    };
    let mut classify = |fact: &Fact, has_copies: bool| {
        let is_suspect = has_copies
            && attempts
                .is_some_and(|attempts| attempts.suspect_sites.contains(&SiteId(fact.source.site)));
        if !mask.is_visible(&fact.source)
            || context.logs.is_invalid_or_revoked(fact.source.into())
            || is_suspect && !audits.is_copy_proven(context, episode, fact)
        {
            FactUse::Ignored
        } else {
            match candidate.classify_fact(fact) {
                FactUse::Counted if is_aliased(fact) => FactUse::Aliased,
                FactUse::Counted if gaps.contains(fact) => FactUse::InGap,
                fact_use => fact_use,
            }
        }
    };
    let witness = match engine.poll_scoped_witness(episode, &mut search.search, &mut classify) {
        Poll::Pending => return SearchResult::Suspended(search),
        Poll::Ready(witness) => witness,
    };
    let has_failed_proof = attempts.is_some_and(|attempts| {
        !(attempts.unproven_sources.is_empty() && attempts.unproven_sites.is_empty())
    });
    match witness {
        Some(witness) if candidate.is_refuted(&witness) => {
            match search.skip_refuted_witness(rule, &witness) {
                true => SearchResult::Suspended(search),
                false => SearchResult::InGaps([GapCause::UnindexedCopies].into()),
            }
        }
        // After a failed audit, this is the earliest witness.
        Some(witness) if search.causes.is_empty() => {
            search.gaps = collect_gaps(parts, key, candidate, rule, &witness);
            search.causes = search.gaps.find_causes(&witness.facts);
            if search.causes.is_empty() {
                let has_avoided_gaps = true;
                return SearchResult::Found {
                    witness,
                    has_avoided_gaps,
                };
            }
            search.search = ScopedSearch::default();
            SearchResult::Suspended(search)
        }
        Some(witness) => SearchResult::Found {
            witness,
            has_avoided_gaps: true,
        },
        None if !search.causes.is_empty() => SearchResult::InGaps(search.causes),
        None if search.is_masked || has_failed_proof => SearchResult::Masked,
        None => SearchResult::Absent,
    }
}
