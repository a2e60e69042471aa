//! Finds a key's entries under a rule that has left the pack, so that a console can complete the
//! sample of an old verdict. The index has only the current rules, so this reads the logs.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use hmesh_api::ConnectionId;
use hmesh_correlate::{Key, Rule, Source};
use hmesh_identity::SiteId;

use crate::context::Context;
use crate::log::Coverage;

const CHUNKS_PER_SLICE: usize = 64;
/// A console completes this many verdicts at once.
const MAX_SCANS: usize = 16;
/// A scan keeps this many of the newest entries that it finds.
const MAX_FOUND_ENTRIES: usize = 1 << 17;

/// One page of a [`crate::wire::ProofQuery::FormerKey`].
pub struct PageRequest {
    pub connection: ConnectionId,
    pub id: u64,
    pub times_ms: Range<i64>,
    pub end_source: Option<Source>,
    pub limit: usize,
}

struct Scan {
    site: SiteId,
    rule: Arc<Rule>,
    key: Key,
    times_ms: Range<i64>,
    /// The positions that have been read or are in `unread`.
    selected: Coverage,
    unread: Coverage,
    /// The event times and positions of the key's entries.
    found: BTreeSet<(i64, Source)>,
    /// The request that is answered when `unread` is empty.
    request: Option<PageRequest>,
}

impl Scan {
    /// Adds to `unread` what has been stored since the last request.
    fn select_unread(&mut self, context: &Context) {
        let mut held = (context.logs).select_held(self.site, |log| log.stream.is_evidence());
        let storage = &context.logs.storage;
        held.subtract(&storage.select_older(self.times_ms.start));
        held.subtract(&storage.select_newer(self.times_ms.end));
        held.subtract(&self.selected);
        self.selected.extend(held.iter());
        self.unread.extend(held.iter());
    }

    fn read_chunks(&mut self, context: &mut Context) {
        let mut facts = Vec::new();
        let chunks = std::iter::from_fn(|| self.unread.pop_chunk());
        for (chunk, offsets) in chunks.take(CHUNKS_PER_SLICE) {
            (context.logs).derive_facts(
                chunk,
                offsets,
                &mut facts,
                |observation, origin, facts| {
                    if self.times_ms.contains(&observation.time_ms) {
                        self.rule.derive_facts(observation, origin, facts);
                    }
                },
            );
        }
        facts.retain(|fact| fact.contribution.key == self.key);
        (self.found).extend((facts.iter()).map(|fact| (fact.contribution.time_ms, fact.source)));
        while self.found.len() > MAX_FOUND_ENTRIES {
            self.found.pop_first();
        }
    }

    fn select_page(&self, request: &PageRequest) -> Vec<Source> {
        let last_ms = request.times_ms.end.saturating_sub(1);
        let end = request.end_source.map(|source| (last_ms, source));
        let page = (self.found.iter().rev())
            .filter(|found| {
                request.times_ms.contains(&found.0) && end.is_none_or(|end| **found < end)
            })
            .take(request.limit);
        page.map(|(_, source)| *source).collect()
    }
}

/// The recent scans, in the order of their last requests. A finished one serves the further pages.
#[derive(Default)]
pub struct Scans(VecDeque<Scan>);

impl Scans {
    pub fn has_request(&self) -> bool {
        self.0.iter().any(|scan| scan.request.is_some())
    }

    pub fn has_room(&self) -> bool {
        self.0.iter().filter(|scan| scan.request.is_some()).count() < MAX_SCANS
    }

    pub fn remove_requests(&mut self, connection: ConnectionId) {
        for scan in &mut self.0 {
            (scan.request).take_if(|request| request.connection == connection);
        }
    }

    /// The caller must check [`Self::has_room`].
    pub fn add_request(
        &mut self,
        context: &mut Context,
        (site, rule, key): (SiteId, Arc<Rule>, Key),
        request: PageRequest,
    ) {
        let index = self.0.iter().position(|scan| {
            (scan.site, &scan.key, scan.rule.derivation_id()) == (site, &key, rule.derivation_id())
                && scan.times_ms.start <= request.times_ms.start
                && request.times_ms.end <= scan.times_ms.end
                && scan.request.is_none()
        });
        let scan = index.and_then(|index| self.0.remove(index));
        if self.0.len() >= MAX_SCANS
            && let Some(index) = self.0.iter().position(|scan| scan.request.is_none())
        {
            self.0.remove(index);
        }
        let mut scan = scan.unwrap_or_else(|| Scan {
            site,
            rule,
            key,
            times_ms: request.times_ms.clone(),
            selected: Coverage::default(),
            unread: Coverage::default(),
            found: BTreeSet::new(),
            request: None,
        });
        scan.select_unread(context);
        scan.request = Some(request);
        self.0.push_back(scan);
    }

    /// Advances the scan of the oldest request. Returns that request and its page if the scan has ended.
    pub fn run_slice(&mut self, context: &mut Context) -> Option<(PageRequest, Vec<Source>)> {
        let scan = self.0.iter_mut().find(|scan| scan.request.is_some())?;
        scan.read_chunks(context);
        let request = scan.request.take_if(|_| scan.unread.is_empty())?;
        let sources = scan.select_page(&request);
        Some((request, sources))
    }
}
