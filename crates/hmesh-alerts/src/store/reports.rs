//! The `reports` table: the messages about analysts' actions, the fleet's problems and the audit trail, in order.

use std::collections::BTreeMap;
use std::slice::from_ref;

use hmesh_verdict::alert::Timestamp;
use rusqlite::{Connection, OptionalExtension, Result, params};
use serde_json::{Value, json};

use super::columns::{Document, get_document};
use super::deliveries::is_delivered_anywhere;
use crate::annotation::{Action, Annotation};
use crate::incident::Incident;
use crate::message::{Report, ReportType};

fn insert_report(transaction: &Connection, report: &Report) -> Result<()> {
    transaction
        .prepare_cached("INSERT OR IGNORE INTO reports VALUES (NULL, ?, NULL, ?, ?)")?
        .execute(params![report.id, report.time.0, Document(report)])
        .map(drop)
}

impl super::AlertStore {
    /// Queues `reports` for the outputs. One whose `id` is already stored is ignored.
    pub async fn add_reports(&self, reports: Vec<Report>) -> Result<(), super::StoreError> {
        let insertion = self.write(move |transaction| {
            (reports.iter()).try_for_each(|report| insert_report(transaction, report))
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

/// Returns the report with the message `key`, as it is stored.
pub fn find_report_by_key(connection: &Connection, key: &str) -> Result<Option<Report>> {
    let mut select = connection.prepare_cached("SELECT document FROM reports WHERE key = ?")?;
    select.query_row([key], get_document).optional()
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
        // This part of a close only continues its list of successes.
        Action::SetState {
            scope: Some(scope), ..
        } if scope
            .successes
            .as_ref()
            .is_some_and(|successes| !successes.is_empty())
            && scope.alert_ids.is_empty()
            && scope.sites.is_empty()
            && scope.detection_rules.is_empty() =>
        {
            return Ok(());
        }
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
    insert_report(transaction, &report)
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

/// Returns the problem and the number of the occurrence that the message `key` starts or ends.
fn parse_problem_key(key: &str) -> Option<(&str, u32)> {
    let occurrence = key
        .strip_suffix("-started")
        .or(key.strip_suffix("-ended"))?;
    let (problem, number) = occurrence.split_once('-')?;
    Some((problem, number.parse().ok()?))
}

/// Returns the key of the start of the first occurrence of `problem`, from `number` on, whose end no
/// server has reported. Ends those before it that are stored.
fn find_open_occurrence(transaction: &Connection, problem: &str, number: u32) -> Result<String> {
    for number in u64::from(number).. {
        let [start_key, end_key] =
            ["started", "ended"].map(|state| format!("{problem}-{number}-{state}"));
        if find_report_by_key(transaction, &end_key)?.is_none()
            && !is_delivered_anywhere(transaction, &end_key)?
        {
            return Ok(start_key);
        }
        if let Some(start) = find_report_by_key(transaction, &start_key)? {
            end_problem(transaction, start, super::read_clock())?;
        }
    }
    unreachable!("a store has fewer than 2^64 reports")
}

/// Makes the report with `start_key`, if any, the open one of `problem`, unless it has one.
fn open_occurrence(transaction: &Connection, problem: &str, start_key: &str) -> Result<()> {
    transaction
        .prepare_cached("UPDATE OR IGNORE reports SET open_problem = ? WHERE key = ?")?
        .execute([problem, start_key])
        .map(drop)
}

/// Adds `report`, whose `id` is that of a problem, as the start of its next occurrence. That is the
/// first whose end no server has reported, so all servers give it the same key.
pub fn start_problem(transaction: &Connection, mut report: Report) -> Result<()> {
    let problem = report.id;
    report.id = find_open_occurrence(transaction, &problem, 1)?;
    report.details.insert("state".to_owned(), "started".into());
    insert_report(transaction, &report)?;
    open_occurrence(transaction, &problem, &report.id)
}

/// Adds `problems`, and opens or ends the occurrences of the message `keys`. So a store that has lost its
/// reports still ends each problem whose start a receiver has.
fn restore_problems(transaction: &Connection, keys: &[String], problems: &[Report]) -> Result<()> {
    (problems.iter()).try_for_each(|report| insert_report(transaction, report))?;
    for (problem, number) in keys.iter().filter_map(|key| parse_problem_key(key)) {
        let start_key = find_open_occurrence(transaction, problem, number)?;
        open_occurrence(transaction, problem, &start_key)?;
    }
    Ok(())
}

/// Applies [`restore_problems`] to the delivery `action`, if an output of this store has its receiver.
/// Other receivers' problems may be those of a console that was cut off.
pub fn restore_delivered_problems(transaction: &Connection, action: &Action) -> Result<()> {
    let mut select_output =
        transaction.prepare_cached("SELECT 1 FROM outputs WHERE destination = ?")?;
    match action {
        Action::Deliver {
            destination,
            keys,
            problems,
        } if select_output.exists([destination])? => restore_problems(transaction, keys, problems),
        _ => Ok(()),
    }
}

/// Gives the output of problems `name` its row, unless it has one, and then restores what `destination`
/// has received so far.
pub fn register_problem_output(
    transaction: &Connection,
    name: &str,
    destination: &str,
) -> Result<()> {
    let mut insert =
        transaction.prepare_cached("INSERT OR IGNORE INTO outputs VALUES (?, 0, ?)")?;
    if insert.execute([name, destination])? == 0 {
        return Ok(());
    }
    let deliveries = transaction
        .prepare(
            "SELECT document FROM annotations WHERE id IN (
                 SELECT annotation_id FROM deliveries WHERE destination = ?
                 AND (message_key GLOB '*-started' OR message_key GLOB '*-ended')
             ) ORDER BY time_ms",
        )?
        .query_map([destination], get_document)?
        .collect::<Result<Vec<Annotation>>>()?;
    (deliveries.iter())
        .try_for_each(|annotation| restore_delivered_problems(transaction, &annotation.action))
}

/// Adds `report` from a damaged store. An incident's update follows from its annotation instead.
pub fn restore_report(transaction: &Connection, report: Report) -> Result<()> {
    match report.r#type {
        ReportType::IncidentUpdate => Ok(()),
        ReportType::Audit => insert_report(transaction, &report),
        ReportType::FleetProblem => {
            restore_problems(transaction, from_ref(&report.id), from_ref(&report))
        }
    }
}

/// Adds the end of the problem whose start is `report`.
pub fn end_problem(transaction: &Connection, mut report: Report, time: Timestamp) -> Result<()> {
    transaction
        .prepare_cached("UPDATE reports SET open_problem = NULL WHERE key = ?")?
        .execute([&report.id])?;
    report.id = report.id.replace("-started", "-ended");
    (report.title, report.time) = (format!("Ended: {}", report.title), time);
    report.details.insert("state".to_owned(), "ended".into());
    insert_report(transaction, &report)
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
