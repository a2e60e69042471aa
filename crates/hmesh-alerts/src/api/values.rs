//! `/v1/entity/values`: asks one holder of each site which of many values occur in its events.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::extract::rejection::JsonRejection;
use axum::{Extension, Json};
use futures_util::future::join_all;
use hmesh_api::{Lookup, LookupAnswer, SiteValues, ValuesLookup};
use hmesh_verdict::alert::Timestamp;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::entity::{EntityEvent, resolve_times};
use super::{ApiError, ApiState, check_length};
use crate::Indicator;
use crate::incident::clamp_time;
use crate::mesh_view::{MissingSite, list_missing_sites};

/// The path of the one route that takes a POST, and changes nothing.
pub const VALUES_PATH: &str = "/v1/entity/values";
/// Fits [`ValuesRequest::MAX_VALUES`] of the greatest length.
pub(super) const MAX_BODY_BYTES: usize = 4 << 20;
/// Each check occupies a holder of every site.
const MAX_CONCURRENT_CHECKS: usize = 2;
/// An answer is lost with its link, which a busy holder's pause can close.
const MAX_ATTEMPTS: u32 = 6;
const RETRY_DELAY: Duration = Duration::from_secs(1);
const SITE_TIMEOUT: Duration = Duration::from_secs(55);

/// The body of a request.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValuesRequest {
    /// The indicators, in any form that [`Indicator::recognise_text`] accepts.
    pub values: Vec<String>,
    /// The earliest event time.
    pub since: Option<Timestamp>,
    /// The end of the event times.
    pub until: Option<Timestamp>,
}

impl ValuesRequest {
    /// The most values of one request. Each can have two spellings.
    pub const MAX_VALUES: usize = ValuesLookup::MAX_VALUES / 2;
    /// The greatest length of a recognised value.
    pub const MAX_VALUE_BYTES: usize = 255;
}

/// The body of a reply.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ValuesReport {
    /// The values that have an event, the most recent first.
    pub matches: Vec<ValueMatch>,
    /// The sites that were asked: all on a console, and its own on a node.
    pub searched_sites: Vec<String>,
    /// Those of them that did not answer, so that nothing is known of their events.
    pub unanswered_sites: BTreeSet<String>,
    /// Those, and the sites whose newest events may be missing.
    pub missing_sites: Vec<MissingSite>,
    /// For each site whose logs took too long to read, the event time from which they were read.
    pub scanned_since: BTreeMap<String, Timestamp>,
    /// The fields whose indexes were searched for all times.
    pub indexed_fields: BTreeSet<String>,
}

/// A value that has an event.
#[derive(Debug, Serialize, Deserialize)]
pub struct ValueMatch {
    /// Its spelling in the events.
    pub value: String,
    /// The sites that have one.
    pub sites: BTreeSet<String>,
    /// The newest.
    pub last_event: EntityEvent,
}

/// Limits the checks of one server.
#[derive(Clone)]
pub(super) struct CheckSlots(Arc<Semaphore>);

impl Default for CheckSlots {
    fn default() -> Self {
        Self(Semaphore::new(MAX_CONCURRENT_CHECKS).into())
    }
}

/// Returns the distinct spellings of `texts`.
fn recognise_values(texts: &[String]) -> Result<Vec<String>, ApiError> {
    check_length("values", texts.len(), ValuesRequest::MAX_VALUES, "items")?;
    let mut values = BTreeSet::new();
    for (index, text) in texts.iter().enumerate() {
        let name = format!("values[{index}]");
        let indicator = Indicator::recognise_text(text)
            .map_err(|error| ApiError::bad_request(format!("{name}: {error}")))?;
        let length = indicator.value.len();
        check_length(&name, length, ValuesRequest::MAX_VALUE_BYTES, "bytes")?;
        values.extend(indicator.list_spellings());
    }
    Ok(Vec::from_iter(values))
}

/// Calls `send_lookup` with a `scan_ms` until it answers. Each further attempt reads the logs for less
/// time, so that at least the index's answer arrives.
async fn ask_with_retries<F: Future<Output = Option<LookupAnswer>>>(
    send_lookup: impl Fn(i64) -> F,
) -> Option<SiteValues> {
    let started = Instant::now();
    for attempt in 0..MAX_ATTEMPTS {
        sleep(RETRY_DELAY * attempt.min(1)).await;
        let remaining_ms = ValuesLookup::MAX_SCAN_MS - started.elapsed().as_millis() as i64;
        if let Some(LookupAnswer::Values(values)) =
            send_lookup(remaining_ms.max(0) >> attempt).await
        {
            return Some(values);
        }
    }
    None
}

pub(super) async fn check_values(
    State(ApiState { mesh, .. }): State<ApiState>,
    Extension(slots): Extension<CheckSlots>,
    request: Result<Json<ValuesRequest>, JsonRejection>,
) -> Result<Json<ValuesReport>, ApiError> {
    let Json(request) = request?;
    let _slot = slots.0.try_acquire().map_err(|_| {
        ApiError::unavailable(format!(
            "this server is running {MAX_CONCURRENT_CHECKS} other checks of values; try again in a minute"
        ))
    })?;
    let times = resolve_times(request.since, request.until);
    let values = tokio::task::spawn_blocking(move || recognise_values(&request.values));
    let values = values.await.map_err(ApiError::unavailable)??;
    let sites = mesh.get_fleet().await;
    let answers = join_all(sites.iter().map(async |report| {
        let send_lookup = |scan_ms| {
            let lookup = ValuesLookup {
                values: values.clone(),
                site_name: report.site.clone(),
                times: times.clone(),
                scan_ms,
            };
            mesh.send_lookup(&report.site, None, Lookup::Values(lookup))
        };
        timeout(SITE_TIMEOUT, ask_with_retries(send_lookup))
            .await
            .ok()?
    }))
    .await;
    let are_complete =
        (answers.iter()).map(|answer| answer.as_ref().is_some_and(|answer| !answer.is_partial));
    let mut report = ValuesReport {
        searched_sites: sites.iter().map(|report| report.site.clone()).collect(),
        missing_sites: list_missing_sites(&*mesh, &sites, are_complete),
        indexed_fields: (mesh.get_rules().rules().iter())
            .filter_map(|rule| Some(rule.get_sole_group_field()?.to_owned()))
            .collect(),
        ..ValuesReport::default()
    };
    let mut matches = BTreeMap::<&String, ValueMatch>::new();
    for (site, answer) in report.searched_sites.iter().zip(answers) {
        let Some(answer) = answer else {
            report.unanswered_sites.insert(site.clone());
            continue;
        };
        let since = answer.complete_since_ms.map(clamp_time);
        (report.scanned_since).extend(since.map(|time| (site.clone(), time)));
        for (index, event) in answer.events {
            let Some(value) = values.get(index as usize) else {
                continue;
            };
            let event = EntityEvent::new(site, event);
            let found = matches.entry(value).or_insert_with(|| ValueMatch {
                value: value.clone(),
                sites: BTreeSet::new(),
                last_event: event.clone(),
            });
            found.sites.insert(site.clone());
            if event.time > found.last_event.time {
                found.last_event = event;
            }
        }
    }
    report.matches = matches.into_values().collect();
    (report.matches).sort_by_key(|found| std::cmp::Reverse(found.last_event.time));
    Ok(Json(report))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_holder_whose_long_requests_are_lost_is_asked_for_a_shorter_scan() {
        let send_lookup = |scan_ms| {
            let answer = LookupAnswer::Values(SiteValues::default());
            std::future::ready((scan_ms < 10_000).then_some(answer))
        };
        assert!(ask_with_retries(send_lookup).await.is_some());
    }
}
