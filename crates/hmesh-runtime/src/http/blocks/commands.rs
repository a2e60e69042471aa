//! The commands behind the blocks: which sites have each, and an analyst's new one.

use axum::extract::State;
use axum::extract::rejection::JsonRejection;
use axum::{Extension, Json};
use hmesh_alerts::{ApiError, UserName};
use hmesh_proto::{
    BlockList, BlockRecord, ControlCommand, SiteReport, Timestamp, Unblocks,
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

/// Returns the names of the sites in the scope of `record` that have reported it, or else have not.
fn list_sites<'a>(sites: &'a [SiteReport], record: &BlockRecord, has_record: bool) -> Vec<&'a str> {
    (sites.iter())
        .filter(|site| record.applies_to(&site.site))
        .filter(|site| site.health.block_ids.binary_search(&record.id).is_ok() == has_record)
        .map(|site| site.site.as_str())
        .collect()
}

/// Lists the blocks that have a value in force, and the unblocks that a site lacks, newest first.
fn describe_commands(
    BlockView { table, unix_ms }: &BlockView,
    sites: &[SiteReport],
    selected: Option<(String, String)>,
) -> Vec<Value> {
    let (unblocks, mut commands) = (Unblocks::new(&table.records), Vec::new());
    for record in table.records.iter().rev() {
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
                "created_at": Timestamp(record.issued_at_ms),
                "expires_at": record.expires_at_ms.map(Timestamp),
                "created_by": record.created_by,
                "reason": record.list.reason,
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
