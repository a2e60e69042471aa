//! `/v1/entity`: asks one holder of each site, and merges their answers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::{Extension, Json};
use futures_util::future::join_all;
use hmesh_api::{
    DescribedEvent, EvidenceLookup, LineKey, Lookup, LookupAnswer, ScanLookup, SiteEvidence,
    SiteReport, SiteScan,
};
use hmesh_correlate::{
    Fact, Key, Observation, ObservedField, RuleSet, Source, Value, find_surplus_events, hash_name,
};
use hmesh_event::canonicalize_value;
use hmesh_log::Stream;
use hmesh_verdict::alert::{Timestamp, VALUE_SEPARATOR};
use serde::{Deserialize, Serialize};

use super::line_fetcher::{LineFetcher, LineRequest, LogLine};
use super::spellings::{USER_FIELD, find_host_spelling, list_other_spellings, merge_scans};
use super::timeline::{Timeline, find_thinned_periods};
use super::{ApiError, ApiState, check_length, resolve_limit};
use crate::incident::{Entity, RelatedValues, clamp_time};
use crate::mesh_view::{
    EntityScore, MeshView, MissingSite, SITE_FIELD, build_query_keys, fetch_evidence,
    list_missing_sites, select_rules,
};
use crate::store::read_clock;
use crate::{Indicator, IndicatorKind};

const DEFAULT_LIMIT: u32 = 100;
/// The facts that one request reads, shared equally by the sites and keys.
const FACT_BUDGET: usize = 400_000;
const MAX_FIELD_COUNT: usize = 16;

/// The body of `GET /v1/entity`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct EntityReport {
    /// The fields and values that were searched for.
    #[serde(default)]
    pub entity: Entity,
    /// With `typed`, what the value was recognised as.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub kind: Option<IndicatorKind>,
    /// The other spellings of `entity`, whose events are included.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_spellings: Vec<Entity>,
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
    /// The sites that were asked: all on a console, and its own on a node.
    #[serde(default)]
    pub searched_sites: Vec<String>,
    /// Whether the logs were read for events that count for no rule of `searched_rules`.
    #[serde(default)]
    pub scanned: bool,
    /// If that took too long, the event time from which it is complete. Pass it as `until` to continue.
    pub scanned_since: Option<Timestamp>,
    /// The number of events in each site that has any.
    pub sites: BTreeMap<String, u64>,
    #[serde(flatten)]
    related: RelatedValues,
    timeline: Option<Timeline>,
}

/// One event of an [`EntityReport`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`DescribedEvent` documents the fields")]
pub struct EntityEvent {
    pub time: Timestamp,
    pub node: String,
    pub site: String,
    pub host: Option<String>,
    pub rules: BTreeSet<String>,
    pub fields: BTreeMap<String, String>,
    /// With `lines`, the original line.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub original: Option<LogLine>,
    #[serde(skip)]
    fingerprint: u32,
    #[serde(skip)]
    line_fingerprint: u32,
}

impl EntityEvent {
    pub(super) fn new(site: &str, event: DescribedEvent) -> Self {
        Self {
            time: clamp_time(event.key.time_ms),
            fingerprint: event.key.fingerprint,
            line_fingerprint: compute_line_fingerprint(&event),
            node: event.node,
            site: site.to_owned(),
            host: event.host,
            rules: event.rules,
            fields: event.fields,
            original: None,
        }
    }

    fn build_line_request(&self) -> LineRequest<'_> {
        LineRequest {
            origin: (&self.site, &self.node),
            key: LineKey {
                time_ms: self.time.0,
                fingerprint: self.fingerprint,
            },
            line_fingerprint: Some(self.line_fingerprint),
        }
    }
}

/// Returns the hash that tells the lines of events with one `event.id` apart. It matches no line if the
/// entry has a field that `event` omits, and the line is then found by the event's fingerprint.
fn compute_line_fingerprint(event: &DescribedEvent) -> u32 {
    let fields = event.fields.iter().flat_map(|(name, values)| {
        values.split(VALUE_SEPARATOR).map(|value| ObservedField {
            tag: hash_name(name),
            is_entity: false,
            value: Value::new(&canonicalize_value("", value)),
        })
    });
    let mut observation = Observation {
        fingerprint: event.key.fingerprint,
        fields: fields.collect(),
        ..Observation::default()
    };
    observation.fields.sort_by_key(|field| field.tag);
    observation.compute_line_fingerprint()
}

#[derive(Deserialize)]
pub(super) struct EntityParameters {
    limit: Option<u64>,
    before: Option<String>,
    since: Option<Timestamp>,
    until: Option<Timestamp>,
    scan: Option<bool>,
    #[serde(default)]
    typed: bool,
    #[serde(default)]
    lines: bool,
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

/// Replaces the values of `entity`, which a person has typed, and returns the kind of the last.
fn recognise_entity(entity: &mut Entity) -> Result<Option<IndicatorKind>, ApiError> {
    let mut kind = None;
    for (field, value) in entity {
        // Another field may hold a whole URL.
        let is_host = [".ip", ".network", "domain", "question.name", "host.name"]
            .iter()
            .any(|suffix| field.ends_with(suffix));
        let indicator = match is_host || field == ScanLookup::ANY_FIELD {
            true => Indicator::recognise_text(value),
            false => Indicator::unwrap_text(value),
        };
        let indicator = indicator.map_err(ApiError::bad_request)?;
        (*value, kind) = (indicator.value, Some(indicator.kind));
    }
    Ok(kind)
}

pub(super) fn resolve_times(since: Option<Timestamp>, until: Option<Timestamp>) -> Range<i64> {
    let get_bound =
        |time: Option<Timestamp>, default| clamp_time(time.map_or(default, |time| time.0)).0;
    get_bound(since, 0)..get_bound(until, i64::MAX)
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
    Extension(fetcher): Extension<Arc<LineFetcher>>,
    pairs: Result<Query<Vec<(String, String)>>, QueryRejection>,
    parameters: Result<Query<EntityParameters>, QueryRejection>,
) -> Result<Json<EntityReport>, ApiError> {
    let (mut entity, Query(parameters)) = (parse_entity(&pairs?)?, parameters?);
    let kind = match parameters.typed {
        true => recognise_entity(&mut entity)?,
        false => None,
    };
    let before = parameters.before.as_deref().map(parse_cursor).transpose()?;
    let limit = resolve_limit(parameters.limit, DEFAULT_LIMIT) as usize;
    let times = resolve_times(parameters.since, parameters.until);
    let (rules, sites) = (mesh.get_rules(), mesh.get_fleet().await);
    let other_spellings = match parameters.scan {
        Some(false) => Vec::new(),
        _ => list_other_spellings(&entity),
    };
    let spellings = [&entity].into_iter().chain(&other_spellings);
    let indexed_entities =
        BTreeSet::from_iter(spellings.flat_map(|entity| list_indexed_entities(&rules, entity)));
    let answers = join_all(sites.iter().map(|report| {
        let build_site_keys = |entity: &Entity| {
            let mut local_entity = entity.clone();
            (local_entity.entry(SITE_FIELD.to_owned())).or_insert_with(|| report.site.clone());
            build_query_keys(&rules, &local_entity, &report.site)
        };
        let keys = Vec::from_iter(indexed_entities.iter().flat_map(build_site_keys));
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
    let mut listed_rules = BTreeSet::new();
    let mut report = EntityReport {
        entity: entity.clone(),
        kind,
        searched_sites: sites.iter().map(|report| report.site.clone()).collect(),
        searched_rules: (indexed_entities
            .iter()
            .flat_map(|entity| select_rules(&rules, entity)))
        .map(|rule| rule.name().to_owned())
        .filter(|name| listed_rules.insert(name.clone()))
        .collect(),
        scanned: parameters.scan.unwrap_or_else(|| {
            entity.contains_key(ScanLookup::ANY_FIELD)
                || entity.contains_key("host.name")
                || !other_spellings.is_empty()
                || answers
                    .iter()
                    .flatten()
                    .all(|evidence| evidence.event_count == 0)
        }),
        other_spellings,
        ..EntityReport::default()
    };
    let mut answers = Vec::from_iter(
        answers
            .into_iter()
            .map(|evidence| Some((evidence?, Some(SiteScan::default())))),
    );
    if report.scanned {
        let lookup = ScanLookup {
            conditions: Entity::new(),
            times: times.clone(),
            before,
            max_events: limit + 1,
        };
        let spellings = Vec::from_iter([&entity].into_iter().chain(&report.other_spellings));
        scan_sites(&*mesh, &sites, &spellings, &lookup, &mut answers).await;
        let parts = (answers.iter().flatten())
            .flat_map(|(evidence, scan)| scan.iter().map(|scan| &scan.evidence).chain([evidence]));
        if let Some(host) = find_host_spelling(&entity, parts) {
            scan_sites(&*mesh, &sites, &[&host], &lookup, &mut answers).await;
            report.other_spellings.push(host);
        }
    }
    // An answer with events is also partial if they are thinned or exceed a limit, which `lower_bound` covers.
    let are_complete = (sites.iter().zip(&answers)).map(|(site, answer)| {
        matches!(answer, Some((evidence, Some(_))) if !evidence.is_partial
            || evidence.event_count > 0 && site.members_alive >= site.members_enrolled)
    });
    report.missing_sites = list_missing_sites(&*mesh, &sites, are_complete);
    report.lower_bound =
        !report.missing_sites.is_empty() || !report.scanned && report.searched_rules.is_empty();
    let merge = move || {
        let mut merger = Merger {
            report,
            times,
            ..Merger::default()
        };
        for (report, answer) in sites.into_iter().zip(answers) {
            if let Some((evidence, scan)) = answer {
                merger.add_scan(&report.site, scan.unwrap_or_default());
                merger.add_evidence(&report.site, evidence);
            }
        }
        merger.finish(&rules, limit)
    };
    let mut report = (tokio::task::spawn_blocking(merge).await).map_err(ApiError::unavailable)?;
    if parameters.lines {
        let requests = Vec::from_iter(report.events.iter().map(EntityEvent::build_line_request));
        let lines = fetcher.fetch_lines(&*mesh, &requests).await?;
        for (event, line) in report.events.iter_mut().zip(lines) {
            event.original = Some(line);
        }
    }
    Ok(Json(report))
}

/// Runs `lookup` for each of `spellings` in the `sites` that have an item in `answers`, and merges the
/// results into that item's scan. The scan becomes `None` if one result is missing.
async fn scan_sites(
    mesh: &dyn MeshView,
    sites: &[SiteReport],
    spellings: &[&Entity],
    lookup: &ScanLookup,
    answers: &mut [Option<(SiteEvidence, Option<SiteScan>)>],
) {
    let scan_site = async |site: &str, spelling: &Entity| {
        let mut conditions = spelling.clone();
        if (conditions.remove(SITE_FIELD)).is_some_and(|name| !name.eq_ignore_ascii_case(site)) {
            return Some(SiteScan::default());
        }
        let lookup = Lookup::Scan(ScanLookup {
            conditions,
            ..lookup.clone()
        });
        match mesh.send_lookup(site, None, lookup).await? {
            LookupAnswer::Scan(scan) => Some(scan),
            _ => None,
        }
    };
    let mut requests = Vec::new();
    for (SiteReport { site, .. }, answer) in sites.iter().zip(answers) {
        if let Some((_, merged @ Some(_))) = answer {
            let scans = join_all(spellings.iter().map(|spelling| scan_site(site, spelling)));
            requests.push(async move {
                for scan in scans.await {
                    *merged = merged
                        .take()
                        .zip(scan)
                        .map(|(merged, scan)| merge_scans(merged, scan));
                }
            });
        }
    }
    join_all(requests).await;
}

/// Returns the entities whose keys a lookup of `entity` reads: itself, or if its only field is
/// [`ScanLookup::ANY_FIELD`], its value in each field that a rule groups by.
fn list_indexed_entities(rules: &RuleSet, entity: &Entity) -> BTreeSet<Entity> {
    let Some(value) = entity
        .get(ScanLookup::ANY_FIELD)
        .filter(|_| entity.len() == 1)
    else {
        return [entity.clone()].into();
    };
    let fields = rules.rules().iter().flat_map(|rule| rule.group_by());
    (fields.filter(|field| *field != SITE_FIELD))
        .map(|field| [(field.clone(), value.clone())].into())
        .collect()
}

/// Combines the sites' answers.
#[derive(Default)]
struct Merger {
    report: EntityReport,
    times: Range<i64>,
    /// The candidates for the page.
    events: BTreeMap<LineKey, EntityEvent>,
    /// The time and fingerprint of every event.
    event_keys: BTreeSet<(i64, u32)>,
    /// The time and fingerprint of the events that are other events too: the undeclared copies of those
    /// with a declared host, and the surplus events.
    copy_keys: BTreeSet<(i64, u32)>,
    /// The log entries that have been counted.
    sources: BTreeSet<Source>,
    facts_by_key: BTreeMap<Key, Vec<Fact>>,
    thinned_periods: Vec<RangeInclusive<i64>>,
}

impl Merger {
    fn add_scan(&mut self, site: &str, scan: SiteScan) {
        (self.copy_keys).extend(
            scan.copy_keys
                .iter()
                .map(|key| (key.time_ms, key.fingerprint)),
        );
        let mut flood_times_ms = BTreeSet::new();
        for (key, position) in scan
            .entries
            .iter()
            .filter(|(key, _)| self.times.contains(&key.time_ms))
        {
            self.sources.insert((*position).into());
            self.event_keys.insert((key.time_ms, key.fingerprint));
            flood_times_ms.extend((position.log.stream == Stream::Flood).then_some(key.time_ms));
        }
        let flood = flood_times_ms.first().zip(flood_times_ms.last());
        (self.thinned_periods).extend(flood.map(|(first_ms, last_ms)| *first_ms..=*last_ms));
        self.report.scanned_since =
            (self.report.scanned_since).max(scan.complete_since_ms.map(clamp_time));
        self.add_evidence(site, scan.evidence);
    }

    fn add_evidence(&mut self, site: &str, evidence: SiteEvidence) {
        self.report.lower_bound |= evidence.is_partial;
        for event in evidence.events.iter().chain(&evidence.samples) {
            self.report
                .related
                .add_event(&self.report.entity, &event.host, &event.fields);
        }
        for described in evidence.events {
            let (key, rules) = (described.key, described.rules.clone());
            let mut event = EntityEvent::new(site, described);
            // A network's events differ in their addresses, and an account's in their domains.
            event.fields.retain(|field, value| {
                (self.report.entity.get(field)).is_none_or(|text| {
                    (text.contains('/') || field == USER_FIELD) && text.to_lowercase() != *value
                })
            });
            self.events.entry(key).or_insert(event).rules.extend(rules);
        }
        for fact in evidence.facts {
            let contribution = &fact.contribution;
            if self.times.contains(&contribution.time_ms) {
                // A rule that sums a field derives another fingerprint from the same entry.
                if self.sources.insert(fact.source) {
                    self.event_keys
                        .insert((contribution.time_ms, contribution.fingerprint));
                }
                if contribution.provenance.get_host_mask().is_some() {
                    let copy = contribution.get_event_id();
                    self.copy_keys.insert((copy.time_ms, copy.fingerprint));
                }
                self.facts_by_key
                    .entry(contribution.key.clone())
                    .or_default()
                    .push(fact);
            }
        }
        if evidence.event_count > 0 {
            let event_count = self.report.sites.entry(site.to_owned()).or_default();
            *event_count = evidence.event_count.max(*event_count);
        }
    }

    fn finish(mut self, rules: &RuleSet, limit: usize) -> EntityReport {
        let facts = Vec::from_iter(self.facts_by_key.values().flatten().cloned());
        let get_key = |fact: &Fact| (fact.contribution.time_ms, fact.contribution.fingerprint);
        (self.copy_keys).append(&mut find_surplus_events(&facts, get_key));
        let (mut report, events) = (self.report, self.events);
        let last_key = events
            .keys()
            .rev()
            .take(limit)
            .next_back()
            .filter(|_| events.len() > limit);
        report.next = last_key.map(|key| format!("{}_{}", key.time_ms, key.fingerprint));
        report.events = (events.into_iter().rev().take(limit))
            .filter(|(key, _)| !self.copy_keys.contains(&(key.time_ms, key.fingerprint)))
            .map(|(_, event)| event)
            .collect();
        self.event_keys.retain(|key| !self.copy_keys.contains(key));
        report.event_count = self.event_keys.len();
        for (key, facts) in self.facts_by_key {
            if let Some(rule) = rules.get_rule(key.rule) {
                let score = rule.compute_scores(&key, &facts, read_clock().0);
                report.scores.push(EntityScore::new(rule, &score));
                self.thinned_periods
                    .extend(find_thinned_periods(&facts, rule.horizon_ms()));
            }
        }
        (report.scores)
            .sort_by(|left, right| (&left.rule, &left.entity).cmp(&(&right.rule, &right.entity)));
        report.lower_bound |= !self.thinned_periods.is_empty();
        let times_ms = Vec::from_iter(self.event_keys.iter().map(|key| key.0));
        report.timeline = Timeline::build(&times_ms, &self.thinned_periods);
        report
    }
}
