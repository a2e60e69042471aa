//! `/v1/watchlist`. A site knows the scores of its own evidence, and the ring owners know those
//! across sites, so both are asked and each key keeps its highest score.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use futures_util::future::{join, join_all};
use hmesh_api::{EvidenceLookup, Lookup, LookupAnswer};
use hmesh_correlate::{KeyScore, RuleSet};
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

#[derive(Deserialize)]
pub(super) struct WatchlistParameters {
    limit: Option<u64>,
    level: Option<String>,
}

/// Returns the scores that `site` knows, and whether its holder has caught up and all asked nodes answered.
async fn fetch_scores(mesh: &dyn MeshView, site: &str, lookup: &Lookup) -> (Vec<KeyScore>, bool) {
    // `LookupAnswer::TopKeys` has no `is_partial`. A lookup of no keys returns only that flag.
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
    let Some(LookupAnswer::TopKeys { mut scores, owners }) = answer else {
        return (Vec::new(), false);
    };
    let requests =
        (owners.into_iter()).map(|owner| mesh.send_lookup(site, Some(owner), lookup.clone()));
    let mut is_complete = evidence.is_some_and(|evidence| !evidence.is_partial);
    for answer in join_all(requests).await {
        match answer {
            Some(LookupAnswer::TopKeys { scores: owned, .. }) => scores.extend(owned),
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
    let all_rules = rules.clone();
    let alerted_hashes = store.read(move |connection| hash_alerted_keys(connection, &all_rules));
    let lookup = Lookup::TopKeys {
        excluded_hashes: alerted_hashes.await?,
        rules: selected.iter().map(|rule| rule.id()).collect(),
        limit: limit + SPARE_KEY_COUNT,
    };
    let answers =
        join_all((sites.iter()).map(|report| fetch_scores(&*mesh, &report.site, &lookup))).await;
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
        "searched_sites": Vec::from_iter(sites.iter().map(|report| &report.site)),
    })))
}
