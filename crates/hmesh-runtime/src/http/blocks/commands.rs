//! The commands behind the blocks: which sites have each, and an analyst's new one.

use std::cmp::Reverse;
use std::collections::HashMap;

use axum::extract::State;
use axum::extract::rejection::JsonRejection;
use axum::{Extension, Json};
use hmesh_alerts::{ApiError, UserName};
use hmesh_proto::{
    BlockList, BlockRecord, ControlCommand, REPORTED_BLOCK_COUNT, SiteReport, Timestamp, Unblocks,
    canonicalize_block_field, canonicalize_block_value,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{BlockView, BlocksState, run_blocking};
use crate::http::parameters::Parameters;
use crate::http::routes::wait_for_fleet_records;

/// The path of both requests.
pub const PATH: &str = "/v1/blocks/commands";
const MAX_LISTED_COMMANDS: usize = 1000;
const MAX_LISTED_VALUES: usize = 10;

/// The records that a site has reported.
struct SiteRecords<'a> {
    report: &'a SiteReport,
    /// A site reports only its newest automatic blocks. Those with an earlier event time count as applied.
    applied_before_ms: Option<i64>,
}

impl<'a> SiteRecords<'a> {
    fn new(report: &'a SiteReport, event_times_ms: &HashMap<u32, i64>) -> Self {
        let ids = report.health.block_ids.iter();
        let mut times_ms = Vec::from_iter(ids.filter_map(|id| event_times_ms.get(id).copied()));
        times_ms.sort_unstable();
        // This server may lack some of the reported blocks.
        let applied_before_ms = times_ms.into_iter().nth_back(REPORTED_BLOCK_COUNT / 2);
        Self {
            report,
            applied_before_ms,
        }
    }

    fn has_record(&self, record: &BlockRecord) -> bool {
        self.report
            .health
            .block_ids
            .binary_search(&record.id)
            .is_ok()
            || (record.get_event_time_ms())
                .is_some_and(|time_ms| Some(time_ms) <= self.applied_before_ms)
    }
}

/// Returns the names of the sites in the scope of `record` that have it, or else lack it.
fn list_sites<'a>(
    sites: &[SiteRecords<'a>],
    record: &BlockRecord,
    has_record: bool,
) -> Vec<&'a str> {
    (sites.iter())
        .filter(|site| {
            record.applies_to(&site.report.site) && site.has_record(record) == has_record
        })
        .map(|site| site.report.site.as_str())
        .collect()
}

/// Lists the blocks that have a value in force, and the unblocks that a site lacks, newest first.
fn describe_commands(
    BlockView { table, unix_ms }: &BlockView,
    sites: &[SiteReport],
    selected: Option<(String, String)>,
) -> Vec<Value> {
    let (unblocks, mut commands) = (Unblocks::new(&table.records), Vec::new());
    let event_times_ms = (table.records.iter())
        .filter_map(|record| Some((record.id, record.get_event_time_ms()?)))
        .collect();
    let sites = &Vec::from_iter(
        sites
            .iter()
            .map(|report| SiteRecords::new(report, &event_times_ms)),
    );
    let get_creation_ms =
        |record: &BlockRecord| record.get_event_time_ms().unwrap_or(record.issued_at_ms);
    let mut records = Vec::from_iter(table.records.iter().rev());
    records.retain(|record| record.alert.is_none() || !table.suppressed_ids.contains(&record.id));
    records.sort_by_key(|record| Reverse(get_creation_ms(record)));
    for record in records {
        let (field, lacking) = (&record.list.field, list_sites(sites, record, false));
        let is_current = |value: &str| match record.expires_at_ms {
            Some(end_ms) => end_ms > *unix_ms && !unblocks.has_ended(record, value),
            None => !lacking.is_empty(),
        };
        let values = Vec::from_iter(record.list.values.iter().filter(|value| {
            (selected.as_ref()).is_none_or(|key| (&key.0, &key.1) == (field, value))
                && is_current(value)
        }));
        if !values.is_empty() && commands.len() < MAX_LISTED_COMMANDS {
            commands.push(json!({
                "action": if record.expires_at_ms.is_some() { "block" } else { "unblock" },
                "field": field,
                "values": values[..values.len().min(MAX_LISTED_VALUES)],
                "value_count": values.len(),
                "created_at": Timestamp(get_creation_ms(record)),
                "expires_at": record.expires_at_ms.map(Timestamp),
                "created_by": record.created_by,
                "reason": record.list.reason,
                "alert_id": record.alert.as_ref().map(|alert| &alert.id),
                "applied_sites": list_sites(sites, record, true),
                "lacking_sites": lacking,
            }));
        }
    }
    commands
}

pub async fn list_commands(
    State(blocks): BlocksState,
    parameters: Parameters,
) -> Result<Json<Value>, ApiError> {
    let selected = match parameters.get_optional("value") {
        Some(value) => {
            let field = canonicalize_block_field(parameters.get_required("field")?);
            let key = field.and_then(|field| {
                canonicalize_block_value(&field, value).map(|value| (field, value))
            });
            Some(key.map_err(ApiError::bad_request)?)
        }
        None => None,
    };
    let view = blocks.load_view().await?;
    let sites = blocks.mesh.run_query(|mesh| mesh.get_fleet());
    let commands = run_blocking(move || describe_commands(&view, &sites, selected)).await?;
    Ok(Json(json!({ "commands": commands })))
}

#[derive(Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum CommandRequest {
    Block {
        field: String,
        value: String,
        duration_seconds: u32,
        #[serde(default)]
        sites: Vec<String>,
        #[serde(default)]
        reason: String,
    },
    Unblock {
        field: String,
        value: String,
        #[serde(default)]
        reason: String,
    },
}

pub async fn submit_command(
    State(blocks): BlocksState,
    Extension(UserName(user)): Extension<UserName>,
    request: Result<Json<CommandRequest>, JsonRejection>,
) -> Result<Json<Value>, ApiError> {
    let Json(request) = request?;
    wait_for_fleet_records(&blocks.mesh).await?;
    let (CommandRequest::Block {
        field,
        value,
        reason,
        ..
    }
    | CommandRequest::Unblock {
        field,
        value,
        reason,
    }) = &request;
    let list = BlockList {
        user,
        reason: reason.trim().to_owned(),
        ..BlockList::new(field, [value.as_str()]).map_err(ApiError::bad_request)?
    };
    let command = match request {
        CommandRequest::Block {
            duration_seconds,
            sites,
            ..
        } => ControlCommand::Block {
            list,
            expires_at_ms: blocks.get_unix_ms() + i64::from(duration_seconds) * 1000,
            site_names: sites,
        },
        CommandRequest::Unblock { .. } => ControlCommand::Unblock(list),
    };
    (blocks.mesh.submit_own_command(command))
        .map_err(ApiError::bad_request)?
        .wait_until_durable()
        .await
        .map_err(ApiError::unavailable)?;
    Ok(Json(json!({"accepted": true})))
}
