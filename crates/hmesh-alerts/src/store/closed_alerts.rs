//! The `closed_alerts` table, which links the alerts that a close lists to its *anchor*, the alert that the
//! annotation names. It has only those that were not in the anchor's incident when the close arrived,
//! as in a refill after the anchor has expired.
//!
//! On a vessel, it also links the alerts of one incident ashore to a *group*. Each of them is then an anchor of
//! the others.

use rusqlite::{Connection, OptionalExtension, Result};

use super::columns::get_document;
use crate::annotation::{Action, Annotation};
use crate::incident::Incident;

/// Begins the `anchor_id` of a group. The queries below repeat it.
pub const GROUP_PREFIX: &str = "group-";

/// Selects the rowids of the annotations whose anchor is linked to an alert of the incident `?1`.
pub const SELECT_LINKED_ANNOTATIONS: &str = "
    SELECT annotations.rowid FROM (
        WITH links AS (
            SELECT DISTINCT anchor_id FROM alerts CROSS JOIN closed_alerts ON alert_id = id
            WHERE incident = ?1 AND withdrawn_sequence = 0
        )
        SELECT anchor_id FROM links WHERE anchor_id NOT GLOB 'group-*' UNION
        SELECT alert_id FROM links CROSS JOIN closed_alerts USING (anchor_id)
        WHERE links.anchor_id GLOB 'group-*'
    ) CROSS JOIN annotations
    ON incident IS (SELECT incident FROM alerts WHERE id = anchor_id) AND alert_id = anchor_id";

/// Links the alerts that `annotation` lists.
pub fn insert_links(connection: &Connection, annotation: &Annotation) -> Result<()> {
    let alert_ids = match &annotation.action {
        Action::SetState {
            scope: Some(scope), ..
        } => &scope.alert_ids,
        Action::GroupAlerts { alert_ids } => alert_ids,
        _ => return Ok(()),
    };
    let mut select_shared_incident = connection.prepare_cached(
        "SELECT 1 WHERE (SELECT incident FROM alerts WHERE id = ?)
         = (SELECT incident FROM alerts WHERE id = ?)",
    )?;
    for ids in (alert_ids.iter()).map(|alert_id| [alert_id, &annotation.alert_id]) {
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

/// Returns the incidents of the alerts that are linked to `anchor_id` or to one of its groups.
pub fn list_linked_incidents(connection: &Connection, anchor_id: &str) -> Result<Vec<Incident>> {
    connection
        .prepare_cached(
            "SELECT document FROM incidents WHERE id IN (
                 SELECT incident FROM closed_alerts CROSS JOIN alerts ON id = alert_id WHERE anchor_id IN (
                     SELECT ?1 UNION
                     SELECT anchor_id FROM closed_alerts WHERE alert_id = ?1 AND anchor_id GLOB 'group-*'
                 )
             )",
        )?
        .query_map([anchor_id], get_document)?
        .collect()
}

/// Returns the groups of the alerts of incident `id`.
pub fn list_groups(connection: &Connection, id: i64) -> Result<Vec<String>> {
    connection
        .prepare_cached(
            "SELECT DISTINCT anchor_id FROM alerts CROSS JOIN closed_alerts ON alert_id = id
             WHERE incident = ? AND anchor_id GLOB 'group-*'",
        )?
        .query_map([id], |row| row.get(0))?
        .collect()
}

/// Keeps the annotations of the deleted incident `id` for the other incidents of `group`. If it has none,
/// deletes `group` with the annotations that only it has used.
pub fn release_group(connection: &Connection, group: &str, id: i64) -> Result<()> {
    if !list_linked_incidents(connection, group)?.is_empty() {
        let sql = "UPDATE annotations SET incident = NULL WHERE incident = ?";
        return connection.execute(sql, [id]).map(drop);
    }
    connection.execute(
        "DELETE FROM annotations WHERE incident IS NULL AND muted_entity IS NULL
         AND alert_id IN (SELECT ?1 UNION SELECT alert_id FROM closed_alerts WHERE anchor_id = ?1)
         AND NOT EXISTS (
             SELECT 1 FROM closed_alerts AS own CROSS JOIN closed_alerts AS other USING (anchor_id)
             CROSS JOIN alerts ON alerts.id = other.alert_id WHERE own.alert_id = annotations.alert_id
         )",
        [group],
    )?;
    (connection.execute("DELETE FROM closed_alerts WHERE anchor_id = ?", [group])).map(drop)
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
