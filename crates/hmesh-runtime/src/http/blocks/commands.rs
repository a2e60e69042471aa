//! The commands behind the blocks: which sites have each, and an analyst's new one.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use axum::extract::State;
use axum::extract::rejection::JsonRejection;
use axum::{Extension, Json};
use hmesh_alerts::{ApiError, Suppressions, UserName};
use hmesh_proto::{
    BlockList, BlockRecord, ControlCommand, LogId, ReportedRecords, SharedAnnotation, SiteReport,
    Timestamp, Unblocks, canonicalize_block_field, canonicalize_block_value, parse_network,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{BlockView, BlocksState, build_table, run_blocking};
use crate::http::parameters::Parameters;
use crate::http::routes::wait_for_fleet_records;

/// The path of both requests.
pub const PATH: &str = "/v1/blocks/commands";
const MAX_LISTED_COMMANDS: usize = 1000;
const MAX_LISTED_VALUES: usize = 10;

/// The records that a site has reported.
struct SiteRecords<'a> {
    report: &'a SiteReport,
    records: ReportedRecords<'a>,
    /// `None` if no node of the site has made an annotation.
    suppressions: Option<Suppressions>,
}

impl<'a> SiteRecords<'a> {
    fn new(
        report: &'a SiteReport,
        log_ends: &HashMap<u32, (LogId, u64)>,
        annotations: &[Arc<SharedAnnotation>],
    ) -> Self {
        Self {
            report,
            records: ReportedRecords::new(&report.health.block_ids, log_ends),
            suppressions: (annotations
                .iter()
                .any(|shared| shared.signer.site_name == report.site))
            .then(|| Suppressions::new(annotations, &report.site)),
        }
    }
}

/// The sites in the scope of a record, by whether they have it.
#[derive(Default)]
struct Delivery<'a> {
    applied: Vec<&'a str>,
    /// These have it, but a node that their root cannot reach may not.
    unconfirmed: Vec<&'a str>,
    lacking: Vec<&'a str>,
    /// A mute that was set there suppresses this automatic block.
    muted: Vec<&'a str>,
}

impl<'a> Delivery<'a> {
    fn new(sites: impl Iterator<Item = &'a SiteRecords<'a>>, record: &BlockRecord) -> Self {
        let mut delivery = Self::default();
        for site in sites.filter(|site| record.applies_to(&site.report.site)) {
            let has_node_down = site.report.health.problem_counts.get("node_down") > Some(&0);
            let is_muted = (site.suppressions.as_ref().zip(record.alert.as_ref()))
                .is_some_and(|(suppressions, alert)| suppressions.covers_alert(alert));
            let names = match (site.records.has_record(record), has_node_down) {
                _ if is_muted => &mut delivery.muted,
                (true, false) => &mut delivery.applied,
                (true, true) => &mut delivery.unconfirmed,
                (false, _) => &mut delivery.lacking,
            };
            names.push(&site.report.site);
        }
        delivery
    }
}

/// The field and the value whose commands are requested.
struct Selection {
    field: String,
    value: String,
    /// The networks that contain `value`.
    supernets: HashSet<String>,
}

impl Selection {
    fn new(field: &str, value: &str) -> Result<Self, String> {
        let field = canonicalize_block_field(field)?;
        let value = canonicalize_block_value(&field, value)?;
        let network = parse_network(&value).filter(|_| field.ends_with(".ip"));
        let networks = std::iter::successors(network, |network| network.supernet());
        let supernets = networks
            .skip(1)
            .map(|network| network.to_string())
            .collect();
        Ok(Self {
            field,
            value,
            supernets,
        })
    }

    fn is_affected_by(&self, field: &str, value: &str) -> bool {
        self.field == field && (self.value == value || self.supernets.contains(value))
    }
}

/// Lists the unexpired blocks that have no unblock, and the unblocks that a node may lack, newest first.
fn describe_commands(
    BlockView { table, unix_ms }: &BlockView,
    sites: &[SiteReport],
    rule_version: &str,
    selection: Option<Selection>,
) -> Vec<Value> {
    let (unblocks, mut commands) = (Unblocks::new(&table.records), Vec::new());
    let log_ends = table.index_log_ends();
    let sites = &Vec::from_iter(
        sites
            .iter()
            .map(|report| SiteRecords::new(report, &log_ends, &table.annotations)),
    );
    let get_creation_ms =
        |record: &BlockRecord| record.get_event_time_ms().unwrap_or(record.issued_at_ms);
    let mut records = Vec::from_iter(table.records.iter().rev());
    records.retain(|record| record.alert.is_none() || !table.suppressed_ids.contains(&record.id));
    records.sort_by_key(|record| Reverse(get_creation_ms(record)));
    let is_selected = |record: &BlockRecord, value: &str| {
        (selection.as_ref())
            .is_none_or(|selection| selection.is_affected_by(&record.list.field, value))
    };
    // Only for these does it matter whether an unreachable node has the unblock.
    let mut ended_values = HashSet::new();
    for record in (records.iter()).filter(|record| record.expires_at_ms > Some(*unix_ms)) {
        let values = (record.list.values.iter())
            .filter(|value| is_selected(record, value) && unblocks.has_ended(record, value));
        ended_values.extend(values.map(|value| (&record.list.field, value)));
    }
    for record in records {
        let (field, delivery) = (&record.list.field, Delivery::new(sites.iter(), record));
        let is_current = |value: &String| match record.expires_at_ms {
            Some(end_ms) => end_ms > *unix_ms && !unblocks.has_ended(record, value),
            None => {
                !delivery.lacking.is_empty()
                    || !delivery.unconfirmed.is_empty() && ended_values.contains(&(field, value))
            }
        };
        let (exempt_values, values): (Vec<_>, Vec<_>) = (record.list.values.iter())
            .filter(|value| is_selected(record, value) && is_current(value))
            .partition(|value| {
                record.expires_at_ms.is_some() && table.find_exemption(value).is_some()
            });
        let describe = |values: &[&String], delivery: &Delivery, exemption: Option<String>| {
            json!({
                "action": if record.expires_at_ms.is_some() { "block" } else { "unblock" },
                "field": field,
                "values": values[..values.len().min(MAX_LISTED_VALUES)],
                "value_count": values.len(),
                "created_at": Timestamp(get_creation_ms(record)),
                "expires_at": record.expires_at_ms.map(Timestamp),
                "created_by": record.created_by,
                "reason": record.list.reason,
                "alert_id": record.alert.as_ref().map(|alert| &alert.id),
                "sites": record.site_names,
                "applied_sites": delivery.applied,
                "unconfirmed_sites": delivery.unconfirmed,
                "lacking_sites": delivery.lacking,
                "muted_sites": delivery.muted,
                "exemption": exemption,
            })
        };
        if !values.is_empty() {
            commands.push(describe(&values, &delivery, None));
        }
        if let Some(value) = exempt_values.first() {
            // The pack lifts the block, so it can remain in force only under another pack.
            let other_sites = sites.iter().filter(|site| {
                site.records.has_record(record)
                    && site.report.rule_version.as_deref() != Some(rule_version)
            });
            let delivery = Delivery::new(other_sites, record);
            commands.push(describe(
                &exempt_values,
                &delivery,
                table.find_exemption(value),
            ));
        }
        if commands.len() >= MAX_LISTED_COMMANDS {
            break;
        }
    }
    commands.truncate(MAX_LISTED_COMMANDS);
    commands
}

pub async fn list_commands(
    State(blocks): BlocksState,
    parameters: Parameters,
) -> Result<Json<Value>, ApiError> {
    let selection = match parameters.get_optional("value") {
        Some(value) => Some(
            Selection::new(parameters.get_required("field")?, value)
                .map_err(ApiError::bad_request)?,
        ),
        None => None,
    };
    let view = blocks.load_view().await?;
    let (sites, status) = blocks
        .mesh
        .run_query(|mesh| (mesh.get_fleet(), mesh.get_status()));
    let commands =
        run_blocking(move || describe_commands(&view, &sites, &status.rule_version, selection))
            .await?;
    Ok(Json(json!({ "commands": commands })))
}

/// Answers with the lowest issue time of a command with the values of `list`, and with the blocked networks
/// that contain them. It also works while the server may lack blocks.
pub async fn find_conflicts(
    State(blocks): BlocksState,
    list: Result<Json<BlockList>, JsonRejection>,
) -> Result<Json<Value>, ApiError> {
    let (Json(list), unix_ms) = (list?, blocks.get_unix_ms());
    let snapshot = blocks.mesh.run_query(|mesh| mesh.read_blocks());
    let snapshot =
        snapshot.ok_or_else(|| ApiError::unavailable("a block cannot be read from the disk"))?;
    run_blocking(move || {
        Json(json!({
            "min_issue_ms": snapshot.find_min_issue_ms(&list),
            "covering_networks": build_table(snapshot).list_covering_networks(&list, unix_ms),
        }))
    })
    .await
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
