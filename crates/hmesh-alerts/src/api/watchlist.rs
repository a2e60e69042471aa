//! `/v1/watchlist`. A site knows the scores of its own evidence, and the ring owners know those
//! across sites, so both are asked and each key keeps its highest score.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::{Extension, Json};
use futures_util::future::{join, join_all};
use hmesh_api::{EvidenceLookup, Lookup, LookupAnswer};
use hmesh_correlate::{KeyScore, RuleId, RuleSet};
use rusqlite::Connection;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{ApiError, ApiState, parse_level, resolve_limit};
use crate::incident::get_level_rank;
use crate::mesh_view::{
    EntityScore, MeshView, SITE_FIELD, build_keys, fetch_evidence, list_missing_sites,
};
use crate::store::incidents::RecentIncident;
use crate::store::watchlist::KnownScores;
use crate::store::{incidents, read_clock};

const DEFAULT_LIMIT: u32 = 50;
/// Requested beyond the limit, because the keys of older incidents are removed only here.
const SPARE_KEY_COUNT: usize = 128;

/// The sites' answers are reused for this many times as long as they took, which bounds the share of
/// their time that readers can take.
const REUSE_FACTOR: u32 = 20;
const MAX_REUSE_DURATION: Duration = Duration::from_secs(10);
const MAX_CACHED_REQUESTS: usize = 4;

/// The result of [`fetch_scores`] for each site.
type Answers = Arc<Vec<(Vec<KeyScore>, bool)>>;
/// The sites, the rules and the limit.
type Request = (Vec<String>, Vec<RuleId>, usize);

/// Recent answers, each with its expiry. Concurrent readers wait for the lock, and then share one.
#[derive(Clone, Default)]
pub(super) struct AnswerCache(Arc<tokio::sync::Mutex<Vec<(Request, Instant, Answers)>>>);

impl AnswerCache {
    async fn get_or_fetch(
        &self,
        request: Request,
        fetch: impl Future<Output = Result<Answers, ApiError>>,
    ) -> Result<Answers, ApiError> {
        let mut entries = self.0.lock().await;
        let start = Instant::now();
        entries.retain(|(_, expiry, _)| *expiry > start);
        if let Some((_, _, answers)) = entries.iter().find(|entry| entry.0 == request) {
            return Ok(answers.clone());
        }
        let answers = fetch.await?;
        let expiry = Instant::now() + MAX_REUSE_DURATION.min(start.elapsed() * REUSE_FACTOR);
        entries.truncate(MAX_CACHED_REQUESTS - 1);
        entries.insert(0, (request, expiry, answers.clone()));
        Ok(answers)
    }
}

#[derive(Deserialize)]
pub(super) struct WatchlistParameters {
    limit: Option<u64>,
    level: Option<String>,
}

/// Returns the scores that `site` knows, and whether its holder has caught up and all asked nodes answered.
async fn fetch_scores(mesh: &dyn MeshView, site: &str, lookup: &Lookup) -> (Vec<KeyScore>, bool) {
    // A lookup of no keys returns only whether the holder has caught up.
    let empty_lookup = EvidenceLookup {
        keys: Vec::new(),
        times: read_clock().0..i64::MAX,
        max_facts: 0,
        returns_facts: true,
        before: None,
        max_events: 0,
    };
    let (evidence, answer) = join(fetch_evidence(mesh, site, empty_lookup), async {
        mesh.send_lookup(site, None, lookup.clone()).await
    })
    .await;
    let Some(LookupAnswer::TopKeys {
        mut scores,
        owners,
        is_partial,
    }) = answer
    else {
        return (Vec::new(), false);
    };
    let requests =
        (owners.into_iter()).map(|owner| mesh.send_lookup(site, Some(owner), lookup.clone()));
    let mut is_complete = !is_partial && evidence.is_some_and(|evidence| !evidence.is_partial);
    for answer in join_all(requests).await {
        match answer {
            Some(LookupAnswer::TopKeys {
                scores: owned,
                is_partial,
                ..
            }) => {
                scores.extend(owned);
                is_complete &= !is_partial;
            }
            _ => is_complete = false,
        }
    }
    (scores, is_complete)
}

/// Returns the sorted hashes of the keys that a recent incident keeps off the list.
fn hash_alerted_keys(connection: &Connection, rules: &RuleSet) -> rusqlite::Result<Vec<u32>> {
    let mut hashes = BTreeSet::new();
    for RecentIncident { entity, .. } in incidents::list_recent(connection)?.iter() {
        let known = KnownScores::load(connection, entity, read_clock())?;
        let site = entity.get(SITE_FIELD).map_or("", String::as_str);
        let alerted = build_keys(rules, entity, site).into_iter().filter(|key| {
            (rules.get_rule(key.rule)).is_some_and(|rule| known.contains(rule.name(), rule.level()))
        });
        hashes.extend(alerted.map(|key| key.get_hash() as u32));
    }
    Ok(Vec::from_iter(hashes))
}

pub(super) async fn get_watchlist(
    State(ApiState { store, mesh }): State<ApiState>,
    Extension(cache): Extension<AnswerCache>,
    parameters: Result<Query<WatchlistParameters>, QueryRejection>,
) -> Result<Json<Value>, ApiError> {
    let Query(parameters) = parameters?;
    store.record_reader();
    let limit = resolve_limit(parameters.limit, DEFAULT_LIMIT) as usize;
    let lowest_rank = parse_level(parameters.level.as_deref().unwrap_or("medium"))?;
    let (rules, sites) = (mesh.get_rules(), mesh.get_fleet().await);
    let selected = Vec::from_iter(
        (rules.rules().iter()).filter(|rule| get_level_rank(rule.level()) >= Some(lowest_rank)),
    );
    let rule_ids = Vec::from_iter(selected.iter().map(|rule| rule.id()));
    let site_names = Vec::from_iter(sites.iter().map(|report| report.site.clone()));
    let request = (site_names.clone(), rule_ids.clone(), limit);
    let fetch = async {
        let all_rules = rules.clone();
        let hashes = store.read(move |connection| hash_alerted_keys(connection, &all_rules));
        let lookup = Lookup::TopKeys {
            excluded_hashes: hashes.await?,
            rules: rule_ids,
            limit: limit + SPARE_KEY_COUNT,
        };
        let requests = (site_names.iter()).map(|site| fetch_scores(&*mesh, site, &lookup));
        Ok(Arc::new(join_all(requests).await))
    };
    let answers = cache.get_or_fetch(request, fetch).await?;
    let missing_sites = list_missing_sites(&*mesh, &sites, answers.iter().map(|answer| answer.1));
    let mut candidates: Vec<EntityScore> = (answers.iter().flat_map(|answer| &answer.0))
        .filter_map(|score| {
            let rule = selected.iter().find(|rule| rule.id() == score.key.rule)?;
            Some(EntityScore::new(rule, score))
        })
        .collect();
    candidates.sort_by(|left, right| {
        let compare = |get: fn(&EntityScore) -> f64| {
            (get(right) / right.threshold).total_cmp(&(get(left) / left.threshold))
        };
        (right.condition_met.cmp(&left.condition_met))
            .then(compare(|item| item.peak_score))
            .then(compare(|item| item.score))
            .then(right.source_count.cmp(&left.source_count))
    });
    let entities = store.read(move |connection| {
        let (mut entities, mut listed) = (Vec::new(), BTreeSet::new());
        for mut item in candidates {
            if entities.len() <= limit && listed.insert((item.rule.clone(), item.entity.clone())) {
                let known = KnownScores::load(connection, &item.entity, read_clock())?;
                item.after_close = known.continued_rules.contains(&item.rule);
                entities.extend((!known.contains(&item.rule, &item.level)).then_some(item));
            }
        }
        Ok(entities)
    });
    let entities = entities.await?;
    Ok(Json(json!({
        "entities": entities[..limit.min(entities.len())],
        "has_more": entities.len() > limit,
        "missing_sites": missing_sites,
        "searched_sites": site_names,
    })))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn concurrent_readers_share_one_slow_answer_only_for_the_same_request() {
        let (cache, fetch_count) = (AnswerCache::default(), std::cell::Cell::new(0));
        let read = |limit| {
            cache.get_or_fetch((Vec::new(), Vec::new(), limit), async {
                fetch_count.set(fetch_count.get() + 1);
                tokio::time::sleep(Duration::from_millis(200)).await;
                Ok(Answers::default())
            })
        };
        assert!(
            join_all([1, 1, 1, 2].map(read))
                .await
                .iter()
                .all(Result::is_ok)
        );
        assert_eq!(fetch_count.get(), 2);
    }
}
