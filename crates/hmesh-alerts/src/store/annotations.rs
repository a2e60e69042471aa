//! The rows of the `annotations` table.

use hmesh_verdict::alert::Timestamp;
use rusqlite::{CachedStatement, Connection, Result, params};

use super::columns::{Json, compress_bytes, decompress_bytes, get_document};
use super::{StoredAlert, closed_alerts};
use crate::annotation::{Action, Annotation};
use crate::incident::{Entity, Incident};

/// Returns the primary key of the annotation whose JSON is `payload`.
pub fn compute_id(payload: &[u8]) -> [u8; 16] {
    xxhash_rust::xxh3::xxh3_128(payload).to_be_bytes()
}

pub fn get_muted_entity(annotation: &Annotation) -> Option<&Entity> {
    match &annotation.action {
        Action::Mute { entity, .. } => Some(entity),
        _ => None,
    }
}

/// Adds `annotation`, whose JSON is `payload`, without its effects.
pub fn insert_row(
    connection: &Connection,
    annotation: &Annotation,
    payload: &[u8],
    is_logged: bool,
) -> Result<()> {
    connection
        .prepare_cached(
            "INSERT INTO annotations
             VALUES (?1, ?2, (SELECT incident FROM alerts WHERE id = ?2), ?3, ?4, ?5, ?6)",
        )?
        .execute(params![
            compute_id(payload),
            annotation.alert_id,
            get_muted_entity(annotation).map(Json),
            annotation.time.0,
            is_logged,
            compress_bytes(payload)?,
        ])
        .map(drop)
}

/// Returns the id of the alert of `incident` that the mesh keeps longest, so that a refilled console has it.
pub fn find_anchor(connection: &Connection, incident: &Incident) -> Result<String> {
    let mut select = connection.prepare_cached(
        "SELECT document FROM alerts WHERE incident = ? AND withdrawn_sequence = 0",
    )?;
    let mut best = None;
    for stored in select.query_map([incident.id], get_document::<StoredAlert>)? {
        let alert = stored?.alert;
        best = best.max(Some((alert.verified, alert.event_time, alert.id)));
    }
    Ok(best.map_or_else(|| incident.stable_id.clone(), |(_, _, id)| id))
}

/// Sets `single_source` and `single_source_cleared` of `stored` from its annotations. Returns whether
/// either has changed.
pub fn load_source_marks(connection: &Connection, stored: &mut StoredAlert) -> Result<bool> {
    let mut select = connection.prepare_cached(
        "SELECT document FROM annotations WHERE alert_id = ?1 AND incident IS NULL UNION ALL
         SELECT document FROM annotations
         WHERE alert_id = ?1 AND incident = (SELECT incident FROM alerts WHERE id = ?1)",
    )?;
    let (alert, mut is_marked, mut is_cleared) = (&stored.alert, false, false);
    for annotation in select.query_map([&alert.id], get_document::<Annotation>)? {
        match annotation?.action {
            Action::MarkSingleSource {
                detected_by,
                detected_at,
                ..
            } => {
                is_marked |= (&detected_by, detected_at) == (&alert.detected_by, alert.detected_at)
            }
            Action::ClearSingleSource => is_cleared = true,
            _ => {}
        }
    }
    let former = (stored.single_source, stored.single_source_cleared);
    (stored.single_source, stored.single_source_cleared) = (is_marked && !is_cleared, is_cleared);
    Ok(former != (stored.single_source, stored.single_source_cleared))
}

/// Forgets which annotations are logged: a crash may have lost the end of the log.
pub fn mark_all_unlogged(connection: &Connection) -> Result<usize> {
    connection.execute("UPDATE annotations SET is_logged = 0 WHERE is_logged", [])
}

/// Returns the JSON of some annotations that no log is known to hold.
pub fn list_unlogged(connection: &Connection) -> Result<Vec<Vec<u8>>> {
    select_unlogged(connection, "")
}

/// Like [`list_unlogged`], without the annotations that have a recorded signer.
pub fn list_unsigned(connection: &Connection) -> Result<Vec<Vec<u8>>> {
    let condition = "AND NOT EXISTS (SELECT 1 FROM annotation_signers WHERE id = annotations.id)";
    select_unlogged(connection, condition)
}

fn select_unlogged(connection: &Connection, condition: &str) -> Result<Vec<Vec<u8>>> {
    connection
        .prepare_cached(&format!(
            "SELECT document FROM annotations WHERE NOT is_logged {condition}
             ORDER BY time_ms LIMIT 256"
        ))?
        .query_map([], |row| decompress_bytes(row.get_ref(0)?.as_bytes()?))?
        .collect()
}

/// Orders actions with the same `time` by their effect, because a copy on a vessel has another id.
fn get_order_key(annotation: &Annotation) -> (Timestamp, Option<&str>) {
    let effect = match &annotation.action {
        Action::SetState { state, .. } => Some(state.as_str()),
        Action::Assign { assignee } => assignee.as_deref(),
        _ => None,
    };
    (annotation.time, effect)
}

/// Returns the annotations of incident `id`, the oldest first.
pub fn list_annotations(connection: &Connection, id: i64) -> Result<Vec<Annotation>> {
    let mut annotations = (prepare_incident_query(connection)?.query_map([id], get_document)?)
        .collect::<Result<Vec<Annotation>>>()?;
    annotations.sort_by(|left, right| get_order_key(left).cmp(&get_order_key(right)));
    Ok(annotations)
}

/// Returns the JSON of the annotations of incident `id`, the oldest first.
pub fn list_payloads(connection: &Connection, id: i64) -> Result<Vec<Vec<u8>>> {
    prepare_incident_query(connection)?
        .query_map([id], |row| decompress_bytes(row.get_ref(0)?.as_bytes()?))?
        .collect()
}

fn prepare_incident_query(connection: &Connection) -> Result<CachedStatement<'_>> {
    connection.prepare_cached(&format!(
        "SELECT document FROM annotations WHERE incident = ?1 OR rowid IN ({}) ORDER BY time_ms, id",
        closed_alerts::SELECT_LINKED_ANNOTATIONS
    ))
}

/// Returns the annotations of incident `id` as users see them: one for each action, without scopes.
pub fn list_history(connection: &Connection, id: i64) -> Result<Vec<Annotation>> {
    let mut history = list_annotations(connection, id)?;
    history.retain(|annotation| {
        !matches!(
            annotation.action,
            Action::Reopen { .. } | Action::InheritState { .. }
        )
    });
    for annotation in &mut history {
        if let Action::SetState { scope, .. } = &mut annotation.action {
            *scope = None;
        }
    }
    // A vessel can have copies of one action that name different alerts.
    history.dedup_by(|left, right| {
        (left.time, &left.user, &left.action) == (right.time, &right.user, &right.action)
    });
    Ok(history)
}

/// Returns the annotations that mute or unmute `entity`, the oldest first.
pub fn list_entity_mutes(connection: &Connection, entity: &Entity) -> Result<Vec<Annotation>> {
    connection
        .prepare_cached(
            "SELECT document FROM annotations WHERE muted_entity = ? ORDER BY time_ms, id",
        )?
        .query_map([Json(entity)], get_document)?
        .collect()
}

/// Returns the mutes that are in force at `now`, the latest first.
pub fn list_active_mutes(connection: &Connection, now: Timestamp) -> Result<Vec<Annotation>> {
    let mutes = connection
        .prepare_cached(
            "SELECT document FROM annotations WHERE muted_entity NOT NULL
             ORDER BY time_ms, id",
        )?
        .query_map([], get_document)?
        .collect::<Result<Vec<Annotation>>>()?;
    Ok(select_active_mutes(mutes, now))
}

/// Returns those of `mutes`, whose oldest is first, that are in force at `now`, the latest first.
pub fn select_active_mutes(mut mutes: Vec<Annotation>, now: Timestamp) -> Vec<Annotation> {
    mutes.reverse();
    let mut decided = std::collections::BTreeSet::new();
    mutes.retain(|annotation| {
        let Action::Mute {
            entity,
            rule,
            original_rule,
            until,
            ..
        } = &annotation.action
        else {
            return false;
        };
        let rule = original_rule.as_ref().unwrap_or(rule);
        decided.insert((entity.clone(), rule.clone())) && *until > Some(now)
    });
    mutes
}
