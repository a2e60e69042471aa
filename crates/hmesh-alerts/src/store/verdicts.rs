//! Turns checked verdicts into alerts, and reads them back.

use std::collections::BTreeSet;

use hmesh_proto::{Alert, Position, Timestamp, VerdictOutcome};
use rusqlite::{Connection, OptionalExtension, Result, params};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::coverage;
use super::database::{Json, Postcard, get_json};
use super::incidents::merge_incident;
use super::quarantine::quarantine_verdict;
use crate::incident::Incident;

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
    }
    let final_verdicts = verdicts.iter().filter(|verdict| verdict.outcome.is_final());
    coverage::insert_positions(transaction, final_verdicts.map(|verdict| verdict.position))?;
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
