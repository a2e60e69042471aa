//! Adds and deletes annotations, with their effects on alerts, incidents and outputs.

use hmesh_verdict::alert::Timestamp;
use rusqlite::{Connection, OptionalExtension, Result, params};

use super::annotations::{
    compute_id, find_anchor, get_muted_entity, insert_row, list_annotations, list_entity_mutes,
};
use super::columns::{Json, get_document};
use super::connection::Transaction;
use super::{closed_alerts, deliveries, incident_updates, reports, requeue, verdicts};
use crate::annotation::{Action, Annotation, CONSOLE_USER};
use crate::incident::Incident;

/// A mute whose `time` is further ahead of the clock records its start separately.
const MAX_MUTE_DELAY_MS: i64 = 1000;

/// Adds the annotation whose JSON is `payload`, and updates the incidents that it affects.
/// `is_logged` says whether it comes from the annotation log. A repeat changes nothing else.
pub fn insert_annotation(connection: &Transaction, payload: &[u8], is_logged: bool) -> Result<()> {
    let id = compute_id(payload);
    let mut update = connection
        .prepare_cached("UPDATE annotations SET is_logged = max(is_logged, ?) WHERE id = ?")?;
    if update.execute(params![is_logged, id])? > 0 {
        return Ok(());
    }
    let Ok(annotation) = serde_json::from_slice::<Annotation>(payload)
        .inspect_err(|error| tracing::warn!(%error, "ignoring a malformed annotation"))
    else {
        return Ok(());
    };
    insert_row(connection, &annotation, payload, is_logged)?;
    closed_alerts::insert_links(connection, &annotation)?;
    deliveries::insert_rows(connection, id, &annotation.action)?;
    reports::insert_update(connection, id, &annotation)?;
    match &annotation.action {
        // An action on this server follows the alerts that it has stored.
        Action::Mute { entity, .. } if is_logged => requeue::apply_mutes(connection, entity)?,
        Action::Deliver { .. } => {
            reports::restore_delivered_problems(connection, &annotation.action)?
        }
        Action::Attempt {
            position: Some(position),
            ..
        } => {
            verdicts::restore_withdrawn_alert(connection, *position)?;
        }
        Action::MarkSingleSource { .. } | Action::ClearSingleSource => {
            verdicts::update_single_source(connection, &annotation.alert_id)?;
        }
        _ => {}
    }
    update_incidents(
        connection,
        list_affected_incidents(connection, &annotation)?,
    )
}

/// Stores an `action` that this console takes itself at `time`.
pub fn insert_console_action(
    connection: &Transaction,
    alert_id: &str,
    time: Timestamp,
    action: Action,
) -> Result<()> {
    let annotation = Annotation {
        alert_id: alert_id.to_owned(),
        time,
        user: CONSOLE_USER.to_owned(),
        vessel: None,
        action,
    };
    insert_annotation(connection, Json(annotation).encode()?.as_bytes(), false)
}

/// Deletes and returns the annotation with `id`, and leaves its effects.
pub fn delete_row(connection: &Connection, id: [u8; 16]) -> Result<Option<Annotation>> {
    let mut delete =
        connection.prepare_cached("DELETE FROM annotations WHERE id = ? RETURNING document")?;
    let annotation = delete
        .query_row([id], get_document::<Annotation>)
        .optional()?;
    if let Some(annotation) = &annotation {
        deliveries::delete_rows(connection, id, &annotation.action)?;
        reports::delete_update(connection, id)?;
    }
    Ok(annotation)
}

/// Deletes the annotations with `ids`, and undoes their effects on incidents and outputs.
pub fn delete_annotations(
    connection: &Transaction,
    ids: impl IntoIterator<Item = [u8; 16]>,
) -> Result<()> {
    let mut deleted = Vec::<Annotation>::new();
    for id in ids {
        deleted.extend(delete_row(connection, id)?);
    }
    for annotation in &deleted {
        match &annotation.action {
            Action::Mute { entity, .. } => requeue::apply_mutes(connection, entity)?,
            Action::Deliver { keys, .. } => requeue::requeue_messages(connection, keys)?,
            Action::MarkSingleSource { .. } | Action::ClearSingleSource => {
                verdicts::update_single_source(connection, &annotation.alert_id)?;
            }
            _ => {}
        }
        if annotation.alert_id.is_empty() {
            continue;
        }
        let affected = list_affected_incidents(connection, annotation)?;
        closed_alerts::rebuild_links(connection, &annotation.alert_id)?;
        update_incidents(connection, affected)?;
    }
    Ok(())
}

fn list_affected_incidents(
    connection: &Connection,
    annotation: &Annotation,
) -> Result<Vec<Incident>> {
    let muted_entity = get_muted_entity(annotation).map(Json);
    let mut affected = connection
        .prepare_cached(
            "SELECT document FROM incidents
             WHERE entity = ? OR id = (SELECT incident FROM alerts WHERE id = ?)",
        )?
        .query_map(params![muted_entity, annotation.alert_id], get_document)?
        .collect::<Result<Vec<Incident>>>()?;
    affected.extend(closed_alerts::list_linked_incidents(
        connection,
        &annotation.alert_id,
    )?);
    affected.sort_by_key(|incident| incident.id);
    affected.dedup_by_key(|incident| incident.id);
    Ok(affected)
}

fn update_incidents(connection: &Transaction, affected: Vec<Incident>) -> Result<()> {
    (affected.iter())
        .try_for_each(|incident| incident_updates::update_incident(connection, incident, |_| ()))
}

/// Stores the `actions` that `user` takes at `now`.
pub fn annotate_incident(
    connection: &Transaction,
    incident: &Incident,
    user: &str,
    now: Timestamp,
    actions: Vec<Action>,
) -> Result<()> {
    let mut earlier = list_annotations(connection, incident.id)?;
    earlier.extend(list_entity_mutes(connection, &incident.entity)?);
    let earliest_time_ms = (earlier.iter().map(|annotation| annotation.time.0 + 1))
        .max()
        .unwrap_or(0);
    let alert_id = find_anchor(connection, incident)?;
    for mut action in actions {
        if let Action::Mute { since, .. } = &mut action {
            *since = (earliest_time_ms - now.0 > MAX_MUTE_DELAY_MS).then_some(now);
        }
        let annotation = Annotation {
            alert_id: alert_id.clone(),
            time: now.max(Timestamp(earliest_time_ms)),
            user: user.to_owned(),
            vessel: None,
            action,
        };
        insert_annotation(connection, Json(annotation).encode()?.as_bytes(), false)?;
    }
    Ok(())
}
