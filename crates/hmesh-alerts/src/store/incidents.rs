//! Keeps the `incidents` table in step with the alerts.

use hmesh_proto::Timestamp;
use rusqlite::{Connection, OptionalExtension, Result, params};

use super::database::{Json, get_json};
use super::search;
use crate::StoredAlert;
use crate::incident::{Incident, IncidentState};

/// The result of a request to change an incident's state.
#[derive(Debug, PartialEq)]
pub enum StateChange {
    /// The incident with its new state.
    Applied(Box<Incident>),
    /// The incident has an alert that the analyst has not seen, so nothing changed.
    Outdated,
    /// No such incident exists.
    NotFound,
}

/// Stores `incident`, merged with each incident of its entity that it overlaps or touches.
pub fn merge_incident(connection: &Connection, mut incident: Incident) -> Result<()> {
    // An entity's incidents are disjoint, so ordering them by end also orders them by start.
    let mut select = connection.prepare_cached(
        "SELECT document FROM incidents WHERE entity = ? AND end_ms >= ? ORDER BY end_ms",
    )?;
    let neighbors = select
        .query_map(
            params![Json(&incident.entity), incident.window.start.0],
            get_json::<Incident>,
        )?
        .take_while(|row| !matches!(row, Ok(other) if other.window.start > incident.window.end))
        .collect::<Result<Vec<_>>>()?;
    let active_states = neighbors
        .iter()
        .map(|neighbor| neighbor.state)
        .filter(|state| *state != IncidentState::Closed);
    incident.state = active_states.min().unwrap_or(IncidentState::Open);
    let mut merged_ids = vec![incident.id];
    for neighbor in neighbors {
        delete_row(connection, &neighbor)?;
        merged_ids.push(neighbor.id);
        incident.merge(neighbor);
    }
    for merged_id in merged_ids.into_iter().filter(|id| *id != incident.id) {
        connection
            .prepare_cached("UPDATE alerts SET incident = ? WHERE incident = ?")?
            .execute([incident.id, merged_id])?;
    }
    insert_row(connection, &incident)
}

/// Returns the incident that holds the alert with `sequence`. An incident's id is such a sequence,
/// so an id stays valid after a merge.
pub fn find_incident(connection: &Connection, sequence: i64) -> Result<Option<Incident>> {
    connection
        .prepare_cached(
            "SELECT document FROM incidents
             WHERE id = (SELECT incident FROM alerts WHERE sequence = ?)",
        )?
        .query_row([sequence], get_json)
        .optional()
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
        .query_map(params![id, before, limit], get_json)?
        .collect()
}

/// Sets the state of incident `id`, unless it has an alert after `seen_sequence`.
pub fn set_state(
    connection: &Connection,
    id: i64,
    state: IncidentState,
    seen_sequence: Option<i64>,
) -> Result<StateChange> {
    let Some(mut incident) = find_incident(connection, id)? else {
        return Ok(StateChange::NotFound);
    };
    if seen_sequence.is_some_and(|seen| seen < incident.last_sequence) {
        return Ok(StateChange::Outdated);
    }
    delete_row(connection, &incident)?;
    incident.state = state;
    insert_row(connection, &incident)?;
    Ok(StateChange::Applied(Box::new(incident)))
}

/// Deletes up to `limit` incidents, with their alerts, that ended and last grew before `cutoff`.
pub fn delete_expired(connection: &Connection, cutoff: Timestamp, limit: usize) -> Result<()> {
    let candidates = connection
        .prepare_cached("SELECT document FROM incidents ORDER BY last_sequence")?
        .query_map([], get_json::<Incident>)?
        .take_while(|row| !matches!(row, Ok(incident) if incident.received_at >= cutoff))
        .filter(|row| !matches!(row, Ok(incident) if incident.window.end >= cutoff))
        .take(limit)
        .collect::<Result<Vec<_>>>()?;
    for incident in candidates {
        delete_row(connection, &incident)?;
        connection.execute("DELETE FROM alerts WHERE incident = ?", [incident.id])?;
    }
    Ok(())
}

fn insert_row(connection: &Connection, incident: &Incident) -> Result<()> {
    connection
        .prepare_cached("INSERT INTO incidents VALUES (?, ?, ?, ?, ?)")?
        .execute(params![
            incident.id,
            incident.last_sequence,
            Json(&incident.entity),
            incident.window.end.0,
            Json(incident),
        ])?;
    search::add_to_index(connection, incident)
}

fn delete_row(connection: &Connection, incident: &Incident) -> Result<()> {
    connection
        .prepare_cached("DELETE FROM incidents WHERE id = ?")?
        .execute([incident.id])?;
    search::remove_from_index(connection, incident)
}
