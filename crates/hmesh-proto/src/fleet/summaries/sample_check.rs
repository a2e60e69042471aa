//! The check of a verdict that proves only a sample of its witness.
//!
//! It fetches only the times and the sites of that witness. A watch would page through all newer facts of the
//! key first, and stream the new ones meanwhile.

use std::collections::BTreeMap;

use hmesh_correlate::{Engine, Score, ScoreQuery};
use hmesh_identity::SiteId;
use hmesh_verdict::VerdictBody;

use crate::log::LogStore;
use crate::wire::{KeySelector, SummaryRequest};

/// Continues `query`, which checks a sampled verdict. If that names a `single_site`, only the facts of that site
/// count, because its server's own verdict needs no attestation. Facts that `logs` knows as revoked do not count.
pub fn continue_sample_score(
    logs: &LogStore,
    engine: &mut Engine,
    query: &mut ScoreQuery,
    single_site: Option<SiteId>,
) -> Option<Score> {
    engine.continue_score(query, &|source| {
        single_site.is_none_or(|site| site.0 == source.site)
            && !logs.is_invalid_or_revoked((*source).into())
    })
}

pub struct SampleCheck {
    /// Names its requests, like those of a watch.
    pub id: u64,
    selector: KeySelector,
    score: f64,
    single_site: Option<SiteId>,
    /// The sites that owe a page, and whether each has been sent the selector.
    pending_sites: BTreeMap<SiteId, bool>,
}

impl SampleCheck {
    /// `selector` is that of the watch of the episode of `body`.
    pub fn new(id: u64, mut selector: KeySelector, body: &VerdictBody) -> Self {
        let start_ms = body.oldest_ms.max(selector.times_ms.start);
        selector.times_ms = start_ms.min(body.time_ms)..body.time_ms + 1;
        Self {
            id,
            selector,
            score: body.score,
            single_site: body.find_single_site(),
            pending_sites: body.sites.iter().map(|site| (*site, false)).collect(),
        }
    }

    pub fn list_pending_sites(&self) -> Vec<SiteId> {
        self.pending_sites.keys().copied().collect()
    }

    pub fn is_pending(&self, site: SiteId) -> bool {
        self.pending_sites.contains_key(&site)
    }

    pub fn is_loaded(&self) -> bool {
        self.pending_sites.is_empty()
    }

    /// Starts the pages of `site` again. Returns whether it owes any.
    pub fn restart_site(&mut self, site: SiteId) -> bool {
        let is_sent = self.pending_sites.get_mut(&site);
        is_sent.map(|is_sent| *is_sent = false).is_some()
    }

    /// Stops awaiting `site`. Returns whether its holder has the selector.
    pub fn remove_site(&mut self, site: SiteId) -> bool {
        self.pending_sites.remove(&site) == Some(true)
    }

    pub fn build_request(&mut self, site: SiteId) -> Option<SummaryRequest> {
        let is_sent = self.pending_sites.get_mut(&site)?;
        Some(SummaryRequest::request_page(
            self.id,
            &self.selector,
            is_sent,
        ))
    }

    /// Whether the facts in `engine` show the verdict's episode and score. Returns `None` if they take more
    /// than one slice to read.
    pub fn confirm_score(&self, logs: &LogStore, engine: &mut Engine) -> Option<bool> {
        let KeySelector { key, times_ms, .. } = &self.selector;
        let mut query = ScoreQuery::new(key.clone(), times_ms.end - 1);
        query.since_ms = times_ms.start;
        let score = continue_sample_score(logs, engine, &mut query, self.single_site)?;
        Some(score.confirms_score(self.score))
    }
}
