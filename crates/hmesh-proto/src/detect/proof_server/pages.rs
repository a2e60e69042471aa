//! A client's position in the proven facts of one key and site, which it fetches from the newest on.

use std::ops::Range;
use std::sync::Arc;

use hmesh_api::ConnectionId;
use hmesh_correlate::{Engine, Key, Rule, Source};
use hmesh_verdict::{VerdictBody, encode_rule};

use super::{FULL_PAGE_BYTES, MAX_PAGE_FACTS};
use crate::context::Context;
use crate::log::{Proof, ProvenFact};
use crate::wire::ProofQuery;

/// Checking a page takes about 10 ms.
const PAGE_FACTS: usize = 256;
pub const PAGE_TIMEOUT_MS: i64 = 10_000;

/// A page is awaited this much longer while its holder makes progress, which can be feigned.
const MAX_PAGE_EXTENSION_MS: i64 = 120_000;

/// Whether the page that the holder on `connection` owes by `deadline_ms` is no longer awaited.
pub fn is_page_overdue(context: &Context, connection: ConnectionId, deadline_ms: i64) -> bool {
    let timeout_ms =
        (context.links).find_proof_timeout_ms(connection, deadline_ms - PAGE_TIMEOUT_MS);
    context.clock_ms >= timeout_ms.clamp(deadline_ms, deadline_ms + MAX_PAGE_EXTENSION_MS)
}

pub struct PageCursor {
    times_ms: Range<i64>,
    /// The source of the oldest fact so far, which is in the last millisecond of `times_ms`.
    end_source: Option<Source>,
    limit: usize,
}

impl PageCursor {
    pub fn new(times_ms: Range<i64>) -> Self {
        PageCursor {
            times_ms,
            end_source: None,
            limit: PAGE_FACTS,
        }
    }

    /// Like [`Self::new`], with the largest pages from the start.
    pub fn with_large_pages(times_ms: Range<i64>) -> Self {
        PageCursor {
            limit: MAX_PAGE_FACTS,
            ..Self::new(times_ms)
        }
    }

    pub fn is_finished(&self) -> bool {
        self.times_ms.is_empty()
    }

    /// Returns the query for the next page. With `former_rule`, the holder reads its logs instead of its index.
    pub fn build_query(&self, key: &Key, former_rule: Option<&Arc<Rule>>) -> ProofQuery {
        let (key, times_ms) = (key.clone(), self.times_ms.clone());
        let (end_source, limit) = (self.end_source, self.limit);
        match former_rule {
            Some(rule) => ProofQuery::FormerKey {
                rule: encode_rule(rule).into(),
                key,
                times_ms,
                end_source,
                limit,
            },
            None => ProofQuery::Key {
                key,
                times_ms,
                end_source,
                limit,
            },
        }
    }

    /// Returns the next page from this node's own `engine`.
    pub fn load_page(&self, context: &mut Context, engine: &mut Engine, key: &Key) -> Proof {
        let facts =
            engine.load_facts_before(key, self.times_ms.clone(), self.end_source, self.limit);
        (context.logs).build_proof(facts.iter().map(|fact| fact.source.into()))
    }

    /// Moves past the page `proof`, and returns its facts of the key of `body`, revoked ones included.
    pub fn accept_page(
        &mut self,
        context: &mut Context,
        body: &VerdictBody,
        proof: &Proof,
    ) -> Vec<ProvenFact> {
        let mut page = (proof.verify(&mut context.logs.trust, &body.rule)).unwrap_or_default();
        let get_order =
            |proven: &ProvenFact| (proven.fact.contribution.time_ms, proven.fact.source);
        let end = (self.end_source).map(|source| (self.times_ms.end - 1, source));
        page.retain(|proven| {
            proven.fact.contribution.key == body.key
                && self.times_ms.contains(&proven.fact.contribution.time_ms)
                && end.is_none_or(|end| get_order(proven) < end)
        });
        let is_full = page.len() * 2 >= self.limit || proof.count_entry_bytes() >= FULL_PAGE_BYTES;
        match page.iter().map(get_order).min().filter(|_| is_full) {
            Some((oldest_ms, source)) => {
                // For every page, a holder reads the whole millisecond in which it starts.
                if end.is_some_and(|(end_ms, _)| end_ms == oldest_ms) {
                    self.limit = MAX_PAGE_FACTS.min(2 * self.limit);
                }
                (self.times_ms.end, self.end_source) = (oldest_ms + 1, Some(source));
            }
            None => self.times_ms.end = self.times_ms.start,
        }
        page
    }
}
