//! Turns checked verdicts into alerts, quarantine entries and coverage, and reads them back.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_proto::{Alert, Coverage, LogId, Position, Timestamp, VerdictOutcome};
use rusqlite::{Connection, OptionalExtension, Result, params};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::database::{Json, Postcard, get_json, get_postcard};
use super::incidents::merge_incident;
use crate::incident::Incident;

/// The most quarantine entries kept. A compromised node can write any number.
const MAX_QUARANTINE_ENTRIES: i64 = 10_000;

/// An alert as the API serves it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredAlert {
    /// The alert's number in this store, from 1.
    pub sequence: i64,
    /// The episode and its evidence.
    #[serde(flatten)]
    pub alert: Alert,
    /// When this server first held the alert durably.
    pub received_at: Timestamp,
    /// Whether the alert's verdict failed its check after it was listed as unverified.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub withdrawn: bool,
}

impl StoredAlert {
    /// Returns the sites that supplied evidence, sorted.
    pub fn list_sites(&self) -> Vec<String> {
        let sites: BTreeSet<_> = self.alert.evidence.iter().map(|item| &item.site).collect();
        sites.into_iter().cloned().collect()
    }
}

/// A verdict that waits for its commit.
pub struct PendingVerdict {
    pub position: Position,
    pub outcome: Box<VerdictOutcome>,
    pub received_at: Timestamp,
}

/// Stores the outcome of each verdict and adds the final ones to the coverage.
pub fn store_verdicts(transaction: &Connection, verdicts: &[PendingVerdict]) -> Result<()> {
    let mut final_positions = BTreeMap::<LogId, Vec<Position>>::new();
    let mut last_sequence = get_last_sequence(transaction)?;
    for verdict in verdicts {
        match &*verdict.outcome {
            VerdictOutcome::Accepted { alert, proof } => {
                store_alert(transaction, verdict, alert, proof, &mut last_sequence)?;
            }
            VerdictOutcome::Quarantined { origin, reason } => {
                quarantine_verdict(transaction, verdict, origin, reason)?;
            }
        }
        if verdict.outcome.is_final() {
            let positions = final_positions.entry(verdict.position.log).or_default();
            positions.push(verdict.position);
        }
    }
    for (log, positions) in final_positions {
        let mut coverage: Coverage = transaction
            .prepare_cached("SELECT ranges FROM coverage WHERE log = ?")?
            .query_row([Postcard(log)], get_postcard)
            .optional()?
            .unwrap_or_default();
        for position in positions {
            coverage.insert_position(position);
        }
        transaction
            .prepare_cached("REPLACE INTO coverage VALUES (?, ?, unixepoch())")?
            .execute(params![Postcard(log), Postcard(coverage)])?;
    }
    transaction
        .prepare_cached("UPDATE metadata SET last_sequence = ?")?
        .execute([last_sequence])?;
    Ok(())
}

fn store_alert(
    transaction: &Connection,
    verdict: &PendingVerdict,
    alert: &Alert,
    proof: &[u8],
    last_sequence: &mut i64,
) -> Result<()> {
    let existing = find_alert(transaction, &alert.id)?;
    let (sequence, received_at) = match &existing {
        Some(existing) if existing.alert.verified || !alert.verified => return Ok(()),
        Some(existing) => (existing.sequence, existing.received_at),
        None => {
            *last_sequence += 1;
            (*last_sequence, verdict.received_at)
        }
    };
    let stored = StoredAlert {
        sequence,
        alert: clamp_values(alert.clone()),
        received_at,
        withdrawn: false,
    };
    let mut incident = Incident::from_alert(&stored);
    if existing.is_some() {
        incident.alert_count = 0;
        transaction.execute(
            "UPDATE alerts SET unverified_position = NULL, document = ?, proof = ?
             WHERE sequence = ?",
            params![Json(&stored), proof, sequence],
        )?;
    } else {
        let unverified_position = (!alert.verified).then_some(Postcard(verdict.position));
        transaction
            .prepare_cached("INSERT INTO alerts VALUES (?1, ?2, ?1, ?3, ?4, ?5)")?
            .execute(params![
                sequence,
                alert.id,
                unverified_position,
                Json(&stored),
                proof
            ])?;
    }
    merge_incident(transaction, incident)
}

/// Limits the values that a peer chooses to those that JSON and RFC 3339 can hold. One document
/// that does not parse would block every alert after it.
fn clamp_values(mut alert: Alert) -> Alert {
    for number in (alert.evidence.iter_mut().map(|item| &mut item.weight))
        .chain([&mut alert.score, &mut alert.threshold])
    {
        *number = if number.is_nan() {
            0.0
        } else {
            number.clamp(f64::MIN, f64::MAX)
        };
    }
    const YEAR_9999_MS: i64 = 253_370_764_800_000;
    for time in (alert.evidence.iter_mut().map(|item| &mut item.time)).chain([
        &mut alert.window.start,
        &mut alert.window.end,
        &mut alert.event_time,
        &mut alert.detected_at,
    ]) {
        time.0 = time.0.clamp(0, YEAR_9999_MS);
    }
    alert
}

fn quarantine_verdict(
    transaction: &Connection,
    verdict: &PendingVerdict,
    origin: &str,
    reason: &str,
) -> Result<()> {
    let position = Postcard(verdict.position);
    let entry =
        serde_json::json!({"origin": origin, "reason": reason, "received_at": verdict.received_at});
    transaction.execute(
        "INSERT OR IGNORE INTO quarantine (position, document) VALUES (?, ?)",
        params![position, Json(entry)],
    )?;
    transaction.execute(
        "DELETE FROM quarantine WHERE id <= (SELECT max(id) FROM quarantine) - ?",
        [MAX_QUARANTINE_ENTRIES],
    )?;
    let unverified = transaction
        .query_row(
            "SELECT document FROM alerts WHERE unverified_position = ?",
            [position],
            get_json::<StoredAlert>,
        )
        .optional()?;
    if let Some(mut stored) = unverified {
        stored.withdrawn = true;
        stored.alert.unverified_reason = Some(reason.to_owned());
        // The id becomes free, so a genuine verdict for the episode reaches followers as a new alert.
        transaction.execute(
            "UPDATE alerts SET id = NULL, unverified_position = NULL, document = ?
             WHERE sequence = ?",
            params![Json(&stored), stored.sequence],
        )?;
    }
    Ok(())
}

/// Returns the positions of all verdicts whose final outcome is stored.
pub fn load_coverage(connection: &Connection) -> Result<Coverage> {
    let mut coverage = Coverage::default();
    let mut select = connection.prepare("SELECT ranges FROM coverage")?;
    for log_coverage in select.query_map([], get_postcard::<Coverage>)? {
        for (log, range) in log_coverage?.iter() {
            coverage.insert(log, range);
        }
    }
    Ok(coverage)
}

/// Forgets the logs that have long been inactive; every restart of a node begins a new one. If the
/// mesh still holds such a log, its verdicts are reported again and deduplicated.
pub fn delete_inactive_coverage(connection: &Connection) -> Result<usize> {
    connection.execute(
        "DELETE FROM coverage WHERE updated_at < unixepoch('now', '-90 days')",
        [],
    )
}

/// Returns the highest sequence ever assigned.
pub fn get_last_sequence(connection: &Connection) -> Result<i64> {
    connection
        .prepare_cached("SELECT last_sequence FROM metadata")?
        .query_row([], |row| row.get(0))
}

/// Returns the JSON of the alerts with a sequence above `after`, in order.
pub fn list_alerts(connection: &Connection, after: i64, limit: u32) -> Result<Vec<Box<RawValue>>> {
    connection
        .prepare_cached(
            "SELECT document FROM alerts NOT INDEXED WHERE sequence > ? AND id NOT NULL
             ORDER BY sequence LIMIT ?",
        )?
        .query_map(params![after, limit], get_json)?
        .collect()
}

/// Returns the alert of the episode `id`.
pub fn find_alert(connection: &Connection, id: &str) -> Result<Option<StoredAlert>> {
    connection
        .prepare_cached("SELECT document FROM alerts WHERE id = ?")?
        .query_row([id], get_json)
        .optional()
}

/// Returns the signed verdict of the episode `id`.
pub fn find_proof(connection: &Connection, id: &str) -> Result<Option<Vec<u8>>> {
    connection
        .query_row("SELECT proof FROM alerts WHERE id = ?", [id], |row| {
            row.get(0)
        })
        .optional()
}

/// Returns the number of verdicts ever quarantined.
pub fn count_quarantined(connection: &Connection) -> Result<i64> {
    connection
        .prepare_cached("SELECT ifnull(max(id), 0) FROM quarantine")?
        .query_row([], |row| row.get(0))
}

/// Returns the JSON of the last `limit` quarantine entries, the newest first.
pub fn list_quarantined(connection: &Connection, limit: u32) -> Result<Vec<Box<RawValue>>> {
    connection
        .prepare("SELECT document FROM quarantine ORDER BY id DESC LIMIT ?")?
        .query_map([limit], get_json)?
        .collect()
}
