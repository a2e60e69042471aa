//! `/v1/entity`: asks one holder of each site, and merges their answers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use futures_util::future::join_all;
use hmesh_correlate::{Fact, Key, RuleSet};
use hmesh_proto::{DescribedEvent, EvidenceLookup, LineKey, SiteEvidence, Timestamp};
use serde::{Deserialize, Serialize};

use super::{ApiError, ApiState, check_length, resolve_limit};
use crate::incident::{Entity, RelatedValues, clamp_time};
use crate::mesh_view::{
    EntityScore, MissingSite, SITE_FIELD, build_query_keys, fetch_evidence, list_missing_sites,
    select_rules,
};
use crate::store::read_clock;

const DEFAULT_LIMIT: u32 = 100;
/// The facts that one request reads, shared equally by the sites and keys.
const FACT_BUDGET: usize = 400_000;
const MAX_FIELD_COUNT: usize = 16;
const TIMELINE_BUCKET_COUNT: i64 = 60;

/// The body of `GET /v1/entity`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct EntityReport {
    /// One page of events, the newest first.
    pub events: Vec<EntityEvent>,
    /// The `before` parameter of the next page, if there is one.
    pub next: Option<String>,
    /// The number of events on all pages.
    pub event_count: usize,
    /// Whether the counts and scores may be below the truth.
    pub lower_bound: bool,
    /// The score of each rule that has evidence.
    pub scores: Vec<EntityScore>,
    /// The sites whose evidence may be missing.
    pub missing_sites: Vec<MissingSite>,
    /// The correlation rules that group by the requested fields.
    pub searched_rules: Vec<String>,
    /// The number of events in each site that has any.
    pub sites: BTreeMap<String, u64>,
    #[serde(flatten)]
    related: RelatedValues,
    timeline: Option<Timeline>,
}

/// One event of an [`EntityReport`].
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`DescribedEvent` documents the fields")]
pub struct EntityEvent {
    pub time: Timestamp,
    pub node: String,
    pub site: String,
    pub host: Option<String>,
    pub rules: BTreeSet<String>,
    pub fields: BTreeMap<String, String>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Timeline {
    start: Timestamp,
    bucket_ms: i64,
    event_counts: Vec<u64>,
}

#[derive(Deserialize)]
pub(super) struct EntityParameters {
    limit: Option<u64>,
    before: Option<String>,
    since: Option<Timestamp>,
    until: Option<Timestamp>,
}

fn parse_entity(pairs: &[(String, String)]) -> Result<Entity, ApiError> {
    let [fields, values] = ["field", "value"].map(|name| {
        let matching = pairs.iter().filter(|pair| pair.0 == name);
        Vec::from_iter(matching.map(|pair| pair.1.clone()))
    });
    if fields.is_empty() || fields.len() != values.len() {
        let message = "expected the parameter `field`, and one `value` for each `field`";
        return Err(ApiError::bad_request(message));
    }
    check_length("the entity", fields.len(), MAX_FIELD_COUNT, "fields")?;
    Ok(fields.into_iter().zip(values).collect())
}

fn parse_cursor(text: &str) -> Result<LineKey, ApiError> {
    let key = text.split_once('_').and_then(|(time_ms, fingerprint)| {
        Some(LineKey {
            time_ms: clamp_time(time_ms.parse().ok()?).0,
            fingerprint: fingerprint.parse().ok()?,
        })
    });
    key.ok_or_else(|| {
        ApiError::bad_request(format!("before must be a reply's `next`, but is {text:?}"))
    })
}

pub(super) async fn get_entity(
    State(ApiState { mesh, .. }): State<ApiState>,
    pairs: Result<Query<Vec<(String, String)>>, QueryRejection>,
    parameters: Result<Query<EntityParameters>, QueryRejection>,
) -> Result<Json<EntityReport>, ApiError> {
    let (entity, Query(parameters)) = (parse_entity(&pairs?)?, parameters?);
    let before = parameters.before.as_deref().map(parse_cursor).transpose()?;
    let limit = resolve_limit(parameters.limit, DEFAULT_LIMIT) as usize;
    let get_bound =
        |time: Option<Timestamp>, default| clamp_time(time.map_or(default, |time| time.0)).0;
    let times = get_bound(parameters.since, 0)..get_bound(parameters.until, i64::MAX);
    let (rules, sites) = (mesh.get_rules(), mesh.get_fleet().await);
    let answers = join_all(sites.iter().map(|report| {
        let keys = {
            let mut local_entity = entity.clone();
            (local_entity.entry(SITE_FIELD.to_owned())).or_insert_with(|| report.site.clone());
            build_query_keys(&rules, &local_entity, &report.site)
        };
        let lookup = EvidenceLookup {
            max_facts: FACT_BUDGET / sites.len() / keys.len().max(1),
            keys,
            times: times.clone(),
            returns_facts: true,
            before,
            max_events: limit + 1,
        };
        fetch_evidence(&*mesh, &report.site, lookup)
    }))
    .await;
    let missing_sites = list_missing_sites(&*mesh, &sites, answers.iter().map(Option::is_some));
    let answers = (sites.into_iter().zip(answers))
        .filter_map(|(report, answer)| Some((report.site, answer?)));
    let merge = move || {
        let mut report = merge_answers(&rules, &entity, answers, times, limit);
        report.lower_bound |= !missing_sites.is_empty() || report.searched_rules.is_empty();
        Json(EntityReport {
            missing_sites,
            ..report
        })
    };
    tokio::task::spawn_blocking(merge)
        .await
        .map_err(ApiError::unavailable)
}

fn merge_answers(
    rules: &RuleSet,
    entity: &Entity,
    answers: impl Iterator<Item = (String, SiteEvidence)>,
    times: Range<i64>,
    limit: usize,
) -> EntityReport {
    let mut report = EntityReport::default();
    let mut events = BTreeMap::<LineKey, EntityEvent>::new();
    let (mut event_keys, mut sources) = (BTreeSet::new(), BTreeSet::new());
    let mut facts_by_key = BTreeMap::<Key, Vec<Fact>>::new();
    for (site, evidence) in answers {
        report.lower_bound |= evidence.is_partial;
        for event in evidence.events.iter().chain(&evidence.samples) {
            report.related.add_event(entity, &event.host, &event.fields);
        }
        for DescribedEvent {
            key,
            node,
            host,
            rules,
            mut fields,
        } in evidence.events
        {
            fields.retain(|field, _| !entity.contains_key(field));
            let (time, site) = (clamp_time(key.time_ms), site.clone());
            let first_copy = EntityEvent {
                time,
                node,
                site,
                host,
                rules: BTreeSet::new(),
                fields,
            };
            events.entry(key).or_insert(first_copy).rules.extend(rules);
        }
        for fact in evidence.facts {
            let contribution = &fact.contribution;
            if times.contains(&contribution.time_ms) {
                // A rule that sums a field derives another fingerprint from the same entry.
                if sources.insert(fact.source) {
                    event_keys.insert((contribution.time_ms, contribution.fingerprint));
                }
                facts_by_key
                    .entry(contribution.key.clone())
                    .or_default()
                    .push(fact);
            }
        }
        if evidence.event_count > 0 {
            report.sites.insert(site, evidence.event_count);
        }
    }
    let last_key = events
        .keys()
        .rev()
        .take(limit)
        .next_back()
        .filter(|_| events.len() > limit);
    report.next = last_key.map(|key| format!("{}_{}", key.time_ms, key.fingerprint));
    report.events = events.into_values().rev().take(limit).collect();
    report.event_count = event_keys.len();
    report.timeline = build_timeline(&Vec::from_iter(event_keys.iter().map(|key| key.0)));
    report.searched_rules = select_rules(rules, entity)
        .map(|rule| rule.name().to_owned())
        .collect();
    for (key, facts) in facts_by_key {
        if let Some(rule) = rules.get_rule(key.rule) {
            let score = rule.compute_scores(&key, &facts, read_clock().0);
            report.scores.push(EntityScore::new(rule, &score));
        }
    }
    report
        .scores
        .sort_by(|left, right| (&left.rule, &left.entity).cmp(&(&right.rule, &right.entity)));
    report
}

/// Counts the ascending `times_ms` in buckets of whole seconds.
fn build_timeline(times_ms: &[i64]) -> Option<Timeline> {
    let (first_ms, last_ms) = (*times_ms.first()?, *times_ms.last()?);
    let bucket_ms = ((last_ms - first_ms) / TIMELINE_BUCKET_COUNT / 1000 + 1) * 1000;
    let start_ms = last_ms + 1 - bucket_ms * TIMELINE_BUCKET_COUNT;
    let mut event_counts = vec![0; TIMELINE_BUCKET_COUNT as usize];
    for time_ms in times_ms {
        event_counts[((time_ms - start_ms) / bucket_ms) as usize] += 1;
    }
    Some(Timeline {
        start: Timestamp(start_ms),
        bucket_ms,
        event_counts,
    })
}
