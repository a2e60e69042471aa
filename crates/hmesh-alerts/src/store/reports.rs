//! The `reports` table: the messages about analysts' actions, the fleet's problems and the audit trail, in order.

use std::collections::BTreeMap;

use hmesh_verdict::alert::Timestamp;
use rusqlite::{Connection, OptionalExtension, Result, params};
use serde_json::{Value, json};

use super::columns::{Document, get_document};
use crate::annotation::{Action, Annotation};
use crate::incident::Incident;
use crate::message::{Report, ReportType};

fn insert_report(
    transaction: &Connection,
    report: &Report,
    open_problem: Option<&str>,
) -> Result<()> {
    transaction
        .prepare_cached("INSERT OR IGNORE INTO reports VALUES (NULL, ?, ?, ?, ?)")?
        .execute(params![
            report.id,
            open_problem,
            report.time.0,
            Document(report)
        ])
        .map(drop)
}

impl super::AlertStore {
    /// Queues `reports` for the outputs. One whose `id` is already stored is ignored.
    pub async fn add_reports(&self, reports: Vec<Report>) -> Result<(), super::StoreError> {
        let insertion = self.write(move |transaction| {
            (reports.iter()).try_for_each(|report| insert_report(transaction, report, None))
        });
        insertion.await?;
        self.advance_revision();
        Ok(())
    }
}

/// Returns the highest sequence that a report has had.
pub fn get_last_sequence(connection: &Connection) -> Result<i64> {
    connection
        .prepare_cached("SELECT ifnull(max(seq), 0) FROM sqlite_sequence WHERE name = 'reports'")?
        .query_row([], |row| row.get(0))
}

/// Returns the report with `sequence`. An update gets the entity of its incident, if that is stored.
pub fn find_report(connection: &Connection, sequence: i64) -> Result<Option<Report>> {
    let mut select =
        connection.prepare_cached("SELECT document FROM reports WHERE sequence = ?")?;
    let mut report = select
        .query_row([sequence], get_document::<Report>)
        .optional()?;
    if let Some(report) = &mut report
        && let Some(Value::String(alert_id)) = report.details.get("alert_id")
        && let Some(incident) = connection
            .prepare_cached(
                "SELECT document FROM incidents WHERE id = (SELECT incident FROM alerts WHERE id = ?)",
            )?
            .query_row([alert_id], get_document::<Incident>)
            .optional()?
    {
        report.title = format!("{}: {}", report.title, incident.title);
        report.details.insert("entity".to_owned(), json!(incident.entity));
    }
    Ok(report)
}

fn format_update_key(annotation_id: [u8; 16]) -> String {
    format!("{}-update", hex::encode(annotation_id))
}

/// Adds the report of `annotation`, if an analyst made it.
pub fn insert_update(
    transaction: &Connection,
    id: [u8; 16],
    annotation: &Annotation,
) -> Result<()> {
    let title = match &annotation.action {
        Action::SetState { .. } => "State changed",
        Action::Assign { .. } => "Assignee changed",
        Action::AddNote { .. } => "Note added",
        Action::Mute { until: None, .. } => "Mute ended",
        Action::Mute { .. } => "Muted",
        _ => return Ok(()),
    };
    let mut details = json!(annotation).as_object().cloned().unwrap_or_default();
    details.retain(|name, value| !value.is_null() && !["time", "scope"].contains(&&**name));
    let report = Report {
        r#type: ReportType::IncidentUpdate,
        id: format_update_key(id),
        title: title.to_owned(),
        level: "informational".to_owned(),
        time: annotation.time,
        details,
    };
    insert_report(transaction, &report, None)
}

/// Reverses [`insert_update`].
pub fn delete_update(transaction: &Connection, annotation_id: [u8; 16]) -> Result<usize> {
    let mut delete = transaction.prepare_cached("DELETE FROM reports WHERE key = ?")?;
    delete.execute([format_update_key(annotation_id)])
}

/// Returns the report of the start of each problem that has not ended, by the problem's id.
pub fn list_open_problems(connection: &Connection) -> Result<BTreeMap<String, Report>> {
    connection
        .prepare_cached("SELECT document, open_problem FROM reports WHERE open_problem NOT NULL")?
        .query_map([], |row| Ok((row.get(1)?, get_document(row)?)))?
        .collect()
}

/// Adds `report`, whose `id` is that of a problem, as the start of its next occurrence. That is the
/// first whose end no server has reported, so all servers give it the same key.
pub fn start_problem(transaction: &Connection, mut report: Report) -> Result<()> {
    let mut select_end = transaction.prepare_cached(
        "SELECT 1 FROM reports WHERE key = ?1 UNION ALL SELECT 1 FROM deliveries
         WHERE destination IN (SELECT destination FROM outputs) AND message_key = ?1",
    )?;
    let (problem, mut number) = (report.id, 1);
    while select_end.exists([format!("{problem}-{number}-ended")])? {
        number += 1;
    }
    report.id = format!("{problem}-{number}-started");
    report.details.insert("state".to_owned(), "started".into());
    insert_report(transaction, &report, Some(&problem))
}

/// Adds the end of the problem whose start is `report`.
pub fn end_problem(transaction: &Connection, mut report: Report, time: Timestamp) -> Result<()> {
    transaction
        .prepare_cached("UPDATE reports SET open_problem = NULL WHERE key = ?")?
        .execute([&report.id])?;
    report.id = report.id.replace("-started", "-ended");
    (report.title, report.time) = (format!("Ended: {}", report.title), time);
    report.details.insert("state".to_owned(), "ended".into());
    insert_report(transaction, &report, None)
}

/// Deletes a node's records of messages from before `time_ms`, unless an output still has to send them.
pub fn delete_old_records(transaction: &Connection, time_ms: i64) -> Result<()> {
    transaction
        .prepare_cached(
            "DELETE FROM reports WHERE sequence IN (SELECT sequence FROM reports WHERE open_problem IS NULL ORDER BY sequence LIMIT 64)
             AND time_ms < ? AND sequence NOT IN (SELECT sequence FROM outbox)",
        )?
        .execute([time_ms])?;
    let ids = transaction
        .prepare_cached(
            "SELECT id FROM annotations WHERE NOT is_logged AND time_ms < ? AND alert_id = '' LIMIT 64",
        )?
        .query_map([time_ms], |row| row.get(0))?
        .collect::<Result<Vec<_>>>()?;
    (ids.into_iter())
        .try_for_each(|id| super::annotation_updates::delete_row(transaction, id).map(drop))
}
