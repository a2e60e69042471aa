//! Finds the stored annotations that a vessel or the automatic blocks need.

use std::collections::BTreeSet;

use hmesh_api::Audience;
use hmesh_identity::{Role, SiteId};
use hmesh_verdict::alert::Alert;
use rusqlite::{Connection, Result};

use super::SharingContext;
use crate::annotation::{Action, Annotation};
use crate::incident::Incident;
use crate::store::annotations::{compute_id, list_entity_mutes};
use crate::store::columns::{Json, decompress_bytes, get_document};
use crate::store::{StoredAlert, annotation_signers};

/// An annotation that a response log should hold.
pub struct Export {
    pub audience: Audience,
    pub expires_at_ms: i64,
    pub payload: Vec<u8>,
    /// The ids of `payload` and of its copies with other anchors. One of them is enough.
    pub ids: Vec<[u8; 16]>,
    /// Whether another process made it, and normally shares it.
    pub is_foreign: bool,
}

/// The highest rowid of an annotation and the highest sequence of an alert that a scan has seen.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Cursor(i64, i64);

/// Returns the exports of the annotations and incidents that have changed since `cursor`, and the next cursor.
pub fn list_exports(
    connection: &Connection,
    context: &SharingContext,
    cursor: Cursor,
) -> Result<(Vec<Export>, Cursor)> {
    let next_cursor = connection
        .prepare_cached(
            "SELECT (SELECT ifnull(max(rowid), 0) FROM annotations),
                    (SELECT ifnull(max(last_sequence), 0) FROM incidents)",
        )?
        .query_row([], |row| Ok(Cursor(row.get(0)?, row.get(1)?)))?;
    let mut select = connection.prepare_cached(
        "SELECT document FROM incidents WHERE id IN (
             SELECT incident FROM annotations WHERE rowid > ?1 UNION
             SELECT incidents.id FROM incidents CROSS JOIN annotations ON incident = incidents.id
             WHERE last_sequence > ?2)",
    )?;
    let mut exports = Vec::new();
    for incident in select.query_map([cursor.0, cursor.1], get_document::<Incident>)? {
        add_incident_exports(connection, context, &incident?, &mut exports)?;
    }
    exports.retain(|export| export.expires_at_ms > context.unix_ms);
    Ok((exports, next_cursor))
}

fn add_incident_exports(
    connection: &Connection,
    context: &SharingContext,
    incident: &Incident,
    exports: &mut Vec<Export>,
) -> Result<()> {
    let is_console = context.identity.role == Role::Console;
    if context.vessel_names.is_empty() && context.rules.pack().get_responses().is_empty() {
        return Ok(());
    }
    let mut alerts = connection
        .prepare_cached(
            "SELECT document FROM alerts WHERE incident = ? AND withdrawn_sequence = 0",
        )?
        .query_map([incident.id], |row| {
            Ok(get_document::<StoredAlert>(row)?.alert)
        })?
        .collect::<Result<Vec<Alert>>>()?;
    alerts.sort_by(|left, right| (left.event_time, &left.id).cmp(&(right.event_time, &right.id)));
    // The end of a mute must outlast the mute that it replaces.
    let mute_end_ms = (list_entity_mutes(connection, &incident.entity)?.iter())
        .filter_map(|mute| match mute.action {
            Action::Mute { until, .. } => Some(until?.0),
            _ => None,
        })
        .max();
    let payloads = connection
        .prepare_cached("SELECT document FROM annotations WHERE incident = ? ORDER BY time_ms, id")?
        .query_map([incident.id], |row| {
            decompress_bytes(row.get_ref(0)?.as_bytes()?)
        })?
        .collect::<Result<Vec<_>>>()?;
    for payload in payloads {
        let (id, key) = (compute_id(&payload), context.identity.public_key);
        let is_foreign = annotation_signers::is_foreign(connection, id, key)?;
        // A node's copy would pass for an action of its own users.
        let annotation = serde_json::from_slice::<Annotation>(&payload).ok();
        let Some(annotation) = annotation.filter(|_| is_console || !is_foreign) else {
            continue;
        };
        let end_ms = match annotation.action {
            Action::Mute { .. } => mute_end_ms.unwrap_or(annotation.time.0),
            Action::SetState { .. }
            | Action::Assign { .. }
            | Action::AddNote { .. }
            | Action::MarkSingleSource { .. }
            | Action::ClearSingleSource => incident.window.end.0,
            Action::Deliver { .. }
            | Action::Attempt { .. }
            | Action::Reopen { .. }
            | Action::Unknown => continue,
        };
        let end_ms = end_ms.max(annotation.time.0);
        let mut add_export = |audience, duration_ms: i64, mut payloads: Vec<Vec<u8>>| {
            let ids = payloads.iter().map(|payload| compute_id(payload)).collect();
            exports.extend(payloads.drain(..).next().map(|payload| Export {
                audience,
                expires_at_ms: end_ms.saturating_add(duration_ms),
                payload,
                ids,
                is_foreign,
            }));
        };
        if let Some(duration_ms) = find_block_duration_ms(context, &alerts, &annotation) {
            add_export(Audience::Fleet, duration_ms, vec![payload.clone()]);
        }
        // A mute covers its entity on every vessel, whichever incident it was made from.
        let is_mute = matches!(annotation.action, Action::Mute { .. });
        let entity_site = incident.entity.get("hmesh.site");
        let vessels = context.vessel_names.iter();
        for name in vessels.filter(|name| annotation.vessel.as_ref() != Some(*name)) {
            let mut payloads = match (is_console, incident.sites.contains(name)) {
                (false, _) => vec![vec![payload.clone()]],
                (true, true) => anchor_annotation(&alerts, incident, name, &annotation, &payload)?,
                (true, false) => Vec::new(),
            };
            if is_mute && entity_site.is_none_or(|site| site == name) {
                payloads.resize(payloads.len().max(1), Vec::new());
                payloads
                    .iter_mut()
                    .for_each(|copies| copies.push(payload.clone()));
            }
            let audience = Audience::Vessel(SiteId::from_name(name));
            for copies in payloads {
                add_export(audience, context.retention_ms, copies);
            }
        }
    }
    Ok(())
}

/// Returns the duration of the blocks that `annotation` may suppress or restore.
fn find_block_duration_ms(
    context: &SharingContext,
    alerts: &[Alert],
    annotation: &Annotation,
) -> Option<i64> {
    let (name, original_name) = match &annotation.action {
        Action::Mute {
            rule,
            original_rule,
            ..
        } => (rule, original_rule),
        Action::MarkSingleSource { .. } | Action::ClearSingleSource => {
            let alert = alerts
                .iter()
                .find(|alert| alert.id == annotation.alert_id)?;
            (&alert.rule, &alert.original_rule)
        }
        _ => return None,
    };
    let original_name = original_name.as_ref().unwrap_or(name);
    let rule = (context.rules.rules().iter())
        .find(|rule| rule.definition().original_name == *original_name)?;
    Some(context.rules.get_response(rule.id())?.duration_ms)
}

/// A vessel has only the alerts that involve it. Returns the copies of `payload` that name those, in groups of
/// which the vessel needs one each.
fn anchor_annotation(
    alerts: &[Alert],
    incident: &Incident,
    vessel_name: &str,
    annotation: &Annotation,
    payload: &[u8],
) -> Result<Vec<Vec<Vec<u8>>>> {
    let mut anchors = Vec::from_iter(
        (alerts.iter()).filter(|alert| alert.evidence.iter().any(|item| item.site == vessel_name)),
    );
    if anchors.iter().any(|alert| alert.id == annotation.alert_id)
        || matches!(
            annotation.action,
            Action::MarkSingleSource { .. } | Action::ClearSingleSource
        )
    {
        return Ok(vec![vec![payload.to_vec()]]);
    }
    let encode_copy = |alert: &Alert| {
        let copy = Annotation {
            alert_id: alert.id.clone(),
            ..annotation.clone()
        };
        match alert.id == annotation.alert_id {
            true => Ok(payload.to_vec()),
            false => Ok(Json(copy).encode()?.into_bytes()),
        }
    };
    if !anchors.is_empty() {
        return Ok(vec![
            anchors
                .into_iter()
                .map(encode_copy)
                .collect::<Result<_>>()?,
        ]);
    }
    // The stored verdicts are other sites'. The vessel may have its own, of each rule's episode at its last event.
    let activity = incident.activity.get(vessel_name);
    let last_time = activity.and_then(|activity| activity.last_event_times.values().max());
    let mut rules = BTreeSet::new();
    anchors.extend(alerts.iter().rev().filter(|alert| {
        last_time.is_none_or(|time| alert.window.start <= *time) && rules.insert(&alert.rule)
    }));
    (anchors
        .into_iter()
        .map(|alert| Ok(vec![encode_copy(alert)?])))
    .collect()
}
