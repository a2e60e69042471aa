//! The `closed_alerts` table, which links the alerts that a close lists to its *anchor*, the alert that the
//! annotation names. It has only those that were not in the anchor's incident when the close arrived,
//! as in a refill after the anchor has expired.

use rusqlite::{Connection, OptionalExtension, Result};

use super::columns::get_document;
use crate::annotation::{Action, Annotation};
use crate::incident::Incident;

/// Selects the rowids of the annotations whose anchor is linked to an alert of the incident `?1`.
pub const SELECT_LINKED_ANNOTATIONS: &str = "
    SELECT annotations.rowid FROM (
        SELECT DISTINCT anchor_id FROM alerts CROSS JOIN closed_alerts ON alert_id = id
        WHERE incident = ?1 AND withdrawn_sequence = 0
    ) CROSS JOIN annotations
    ON incident IS (SELECT incident FROM alerts WHERE id = anchor_id) AND alert_id = anchor_id";

/// Links the alerts that `annotation` lists.
pub fn insert_links(connection: &Connection, annotation: &Annotation) -> Result<()> {
    let Action::SetState {
        scope: Some(scope), ..
    } = &annotation.action
    else {
        return Ok(());
    };
    let mut select_shared_incident = connection.prepare_cached(
        "SELECT 1 WHERE (SELECT incident FROM alerts WHERE id = ?)
         = (SELECT incident FROM alerts WHERE id = ?)",
    )?;
    for ids in (scope.alert_ids.iter()).map(|alert_id| [alert_id, &annotation.alert_id]) {
        if ids[0] == ids[1] || select_shared_incident.exists(ids)? {
            continue;
        }
        connection
            .prepare_cached("INSERT OR IGNORE INTO closed_alerts VALUES (?, ?)")?
            .execute(ids)?;
    }
    Ok(())
}

/// Replaces the links of `anchor_id` with those of its stored annotations.
pub fn rebuild_links(connection: &Connection, anchor_id: &str) -> Result<()> {
    connection.execute("DELETE FROM closed_alerts WHERE anchor_id = ?", [anchor_id])?;
    connection
        .prepare_cached(
            "SELECT document FROM annotations
             WHERE incident IS (SELECT incident FROM alerts WHERE id = ?1) AND alert_id = ?1",
        )?
        .query_map([anchor_id], get_document)?
        .try_for_each(|annotation| insert_links(connection, &annotation?))
}

/// Returns the incidents of the alerts that are linked to `anchor_id`.
pub fn list_linked_incidents(connection: &Connection, anchor_id: &str) -> Result<Vec<Incident>> {
    connection
        .prepare_cached(
            "SELECT document FROM incidents WHERE id IN (
                 SELECT incident FROM closed_alerts CROSS JOIN alerts ON id = alert_id WHERE anchor_id = ?
             )",
        )?
        .query_map([anchor_id], get_document)?
        .collect()
}

/// Returns the last incident with an alert that was closed together with `alert_id`.
pub fn find_linked_incident(connection: &Connection, alert_id: &str) -> Result<Option<Incident>> {
    connection
        .prepare_cached(
            "WITH anchors (id) AS (
                 SELECT ?1 UNION SELECT anchor_id FROM closed_alerts WHERE alert_id = ?1
             )
             SELECT document FROM incidents WHERE id IN (
                 SELECT incident FROM alerts WHERE id IN (
                     SELECT id FROM anchors UNION SELECT alert_id FROM closed_alerts WHERE anchor_id IN anchors
                 )
             ) ORDER BY end_ms DESC",
        )?
        .query_row([alert_id], get_document)
        .optional()
}
