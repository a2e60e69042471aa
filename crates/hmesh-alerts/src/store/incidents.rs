//! Keeps the `incidents` table in step with the alerts.

use std::sync::Arc;

use rusqlite::{Connection, OptionalExtension, Result, params};

use super::columns::{Document, Json, get_document, parse_json};
use super::{closed_alerts, listings, outbox, search, triage};
use crate::StoredAlert;
use crate::incident::{Entity, Incident, get_level_rank};

/// Returns the stored incidents of the entity of `incident` that it overlaps or touches.
pub fn find_neighbors(connection: &Connection, incident: &Incident) -> Result<Vec<Incident>> {
    // An entity's incidents are disjoint, so ordering them by end also orders them by start.
    connection
        .prepare_cached(
            "SELECT document FROM incidents WHERE entity = ? AND end_ms >= ? ORDER BY end_ms",
        )?
        .query_map(
            params![Json(&incident.entity), incident.window.start.0],
            get_document::<Incident>,
        )?
        .take_while(|row| !matches!(row, Ok(other) if other.window.start > incident.window.end))
        .collect()
}

/// The hexadecimal digits of an alert's id that make an incident's id. JavaScript's numbers hold 53 bits.
const ID_DIGIT_COUNT: usize = 13;

/// Returns the id of the incident that results from adding `stored` to its `neighbors`: that of the
/// neighbor that was stored first, or else a new one.
pub fn choose_incident_id(
    connection: &Connection,
    stored: &StoredAlert,
    neighbors: &[Incident],
) -> Result<i64> {
    let mut select =
        connection.prepare_cached("SELECT min(sequence) FROM alerts WHERE incident = ?")?;
    let mut find_first_sequence =
        |id: i64| select.query_row([id], |row| row.get::<_, Option<i64>>(0));
    let first_sequences = (neighbors.iter())
        .map(|neighbor| Ok((find_first_sequence(neighbor.id)?, neighbor.id)))
        .collect::<Result<Vec<_>>>()?;
    if let Some((_, id)) = first_sequences.into_iter().min() {
        return Ok(id);
    }
    let sql = "SELECT 1 FROM metadata WHERE ? <= max_sequence_id";
    if connection.prepare_cached(sql)?.exists([stored.sequence])? {
        return Ok(stored.sequence);
    }
    let digits = stored.alert.id.get(..ID_DIGIT_COUNT).unwrap_or_default();
    let mut id = i64::from_str_radix(digits, 16)
        .unwrap_or(0)
        .max(search::SEQUENCE_MASK + 1);
    // An attacker who chooses entities can find two whose ids share these digits.
    while find_first_sequence(id)?.is_some() {
        id += 1;
    }
    Ok(id)
}

/// Stores `incident` under its id, merged with its `neighbors`.
pub fn merge_incident(
    connection: &Connection,
    mut incident: Incident,
    neighbors: Vec<Incident>,
) -> Result<()> {
    let (id, mut merged_ids) = (incident.id, Vec::new());
    for mut neighbor in neighbors {
        delete_row(connection, &neighbor)?;
        merged_ids.push(neighbor.id);
        neighbor.merge(incident);
        incident = Incident { id, ..neighbor };
    }
    for merged_id in merged_ids.into_iter().filter(|merged_id| *merged_id != id) {
        for sql in [
            "UPDATE alerts SET incident = ? WHERE incident = ?",
            "UPDATE annotations SET incident = ? WHERE incident = ?",
        ] {
            connection
                .prepare_cached(sql)?
                .execute([incident.id, merged_id])?;
        }
    }
    update_triage(connection, &mut incident)?;
    connection
        .prepare_cached(
            "INSERT INTO incidents VALUES (?, ?, ?, ?, ?, ?, (SELECT uptime_ms FROM metadata), ?)",
        )?
        .execute(params![
            incident.id,
            incident.last_sequence,
            search::compute_sort_key(incident.last_event_time, incident.last_sequence),
            Json(&incident.entity),
            incident.window.end.0,
            get_level_rank(&incident.level) < get_level_rank("medium"),
            Document(&incident),
        ])?;
    search::add_to_index(connection, &incident)
}

/// Derives the triage state of `incident`, and tells the outputs if it has been reopened.
fn update_triage(connection: &Connection, incident: &mut Incident) -> Result<()> {
    let was_reopened = incident.reopen_reason.is_some();
    triage::apply_annotations(connection, incident)?;
    if incident.reopen_reason.is_some()
        && !was_reopened
        && let Some(close) = triage::find_last_close(connection, incident)?
    {
        outbox::requeue_alert(connection, close.main_sequence)?;
    }
    Ok(())
}

/// Applies `change` and the current annotations to `stored`. `change` must keep the fields that
/// come from its alerts' sequences and times.
pub fn update_incident(
    connection: &Connection,
    stored: &Incident,
    change: impl FnOnce(&mut Incident),
) -> Result<()> {
    let mut incident = stored.clone();
    change(&mut incident);
    update_triage(connection, &mut incident)?;
    if incident == *stored {
        return Ok(());
    }
    connection
        .prepare_cached("UPDATE incidents SET document = ? WHERE id = ?")?
        .execute(params![Document(&incident), incident.id])?;
    search::remove_from_index(connection, stored)?;
    search::add_to_index(connection, &incident)
}

/// Returns the incident that holds the alert with `alert_id`, or held it at a close.
pub fn find_incident_by_alert(connection: &Connection, alert_id: &str) -> Result<Option<Incident>> {
    let incident = connection
        .prepare_cached(
            "SELECT document FROM incidents
             WHERE id = (SELECT incident FROM alerts WHERE id = lower(?))",
        )?
        .query_row([alert_id], get_document)
        .optional()?;
    match incident {
        None => closed_alerts::find_linked_incident(connection, &alert_id.to_ascii_lowercase()),
        incident => Ok(incident),
    }
}

/// Returns the incident with the numeric `id`. Each alert's id gives such a number, so an id stays
/// valid after a merge, and on a server that received the alerts in another order. An alert's sequence
/// works too, except in a refilled store, where a client may mean the store's predecessor.
pub fn find_incident(connection: &Connection, id: i64) -> Result<Option<Incident>> {
    let sql = "SELECT 1 FROM metadata WHERE ? <= iif(is_refilled, max_sequence_id, last_sequence)";
    if connection.prepare_cached(sql)?.exists([id])? {
        return find_incident_by_sequence(connection, id);
    }
    connection
        .prepare_cached(
            "SELECT document FROM incidents WHERE id = coalesce(
                 (SELECT id FROM incidents WHERE id = ?1),
                 (SELECT incident FROM alerts WHERE id BETWEEN ?2 AND ?2 || 'g' AND length(?2) = ?3)
             )",
        )?
        .query_row(
            params![id, format!("{id:0ID_DIGIT_COUNT$x}"), ID_DIGIT_COUNT as i64],
            get_document,
        )
        .optional()
}

/// Returns the incident that holds the alert with `sequence`.
pub fn find_incident_by_sequence(
    connection: &Connection,
    sequence: i64,
) -> Result<Option<Incident>> {
    connection
        .prepare_cached(
            "SELECT document FROM incidents
             WHERE id = (SELECT incident FROM alerts WHERE sequence = ?)",
        )?
        .query_row([sequence], get_document)
        .optional()
}

/// The columns of an incident that the follower needs in every round.
pub struct RecentIncident {
    pub id: i64,
    pub last_sequence: i64,
    pub is_minor: bool,
    pub entity: Entity,
}

/// Returns the incidents that are followed. Minor ones have their own limit, so they displace no others.
pub fn list_recent(connection: &Connection) -> Result<Arc<[RecentIncident]>> {
    let mut select = connection.prepare_cached(
        "SELECT id, last_sequence, entity FROM incidents WHERE is_minor = ?
         ORDER BY last_sequence DESC LIMIT ?",
    )?;
    let mut recent = Vec::new();
    for (is_minor, limit) in [(false, 2048), (true, 512)] {
        let mut rows = select.query(params![is_minor, limit])?;
        while let Some(row) = rows.next()? {
            let entity = parse_json(row.get_ref(2)?.as_bytes()?)?;
            recent.push(RecentIncident {
                id: row.get(0)?,
                last_sequence: row.get(1)?,
                is_minor,
                entity,
            });
        }
    }
    Ok(recent.into())
}

/// Returns the alerts of incident `id` with a sequence below `before`, the last first.
pub fn list_incident_alerts(
    connection: &Connection,
    id: i64,
    before: i64,
    limit: u32,
) -> Result<Vec<StoredAlert>> {
    connection
        .prepare_cached(
            "SELECT document FROM alerts WHERE incident = ? AND sequence < ?
             ORDER BY sequence DESC LIMIT ?",
        )?
        .query_map(params![id, before, limit], get_document)?
        .collect()
}

/// Deletes `incident` with its alerts, and with its annotations other than mutes. The alerts leave tombstones.
pub fn delete_incident(connection: &Connection, incident: &Incident) -> Result<()> {
    listings::insert_tombstones(connection, incident.id)?;
    for sql in [
        "DELETE FROM alerts WHERE incident = ?",
        "DELETE FROM annotations WHERE incident = ? AND muted_entity IS NULL",
    ] {
        connection.prepare_cached(sql)?.execute([incident.id])?;
    }
    delete_row(connection, incident)
}

fn delete_row(connection: &Connection, incident: &Incident) -> Result<()> {
    connection
        .prepare_cached("DELETE FROM incidents WHERE id = ?")?
        .execute([incident.id])?;
    search::remove_from_index(connection, incident)
}
