//! Reads the `incidents` table.

use std::sync::Arc;

use rusqlite::{Connection, OptionalExtension, Result, params};

use super::closed_alerts;
use super::columns::{Json, get_document, parse_json};
use crate::StoredAlert;
use crate::incident::{Entity, Incident};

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
pub const ID_DIGIT_COUNT: usize = 13;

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
