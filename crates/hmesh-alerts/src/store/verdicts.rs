//! Turns checked verdicts into alerts, and reads them back.

use std::collections::BTreeSet;

use hmesh_proto::{Alert, Coverage, Position, Timestamp, VerdictOutcome};
use rusqlite::{Connection, OptionalExtension, Result, params};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::annotations::list_entity_mutes;
use super::columns::{
    Document, Postcard, compress_bytes, decompress_bytes, get_document, parse_postcard,
};
use super::incidents::{find_neighbors, merge_incident, update_incident};
use super::quarantine::{mark_accepted, mark_listed, may_be_unlisted, quarantine_verdict};
use super::{AlertStoreOptions, coverage, outbox, triage, unverified_verdicts};
use crate::incident::{AlertFlag, Incident, clamp_time};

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

/// Where the signed verdict of an alert is.
#[derive(Serialize, Deserialize)]
pub enum ProofLocation {
    /// In the store, which on a console outlives the verdict logs.
    Stored(Vec<u8>),
    /// In this node's copy of a verdict log.
    Logged(Position),
}

impl ProofLocation {
    fn encode(&self) -> Result<Vec<u8>> {
        compress_bytes(&Postcard(self).encode()?)
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self> {
        parse_postcard(&decompress_bytes(bytes)?)
    }
}

/// The columns of `alerts` from which the others derive.
pub struct AlertRow {
    pub stored: StoredAlert,
    pub proof: ProofLocation,
    pub unverified_position: Option<Position>,
}

/// Stores the outcome of each verdict and adds the final ones to the coverage.
pub fn store_verdicts(
    transaction: &Connection,
    verdicts: &[PendingVerdict],
    options: &AlertStoreOptions,
) -> Result<()> {
    let positions = verdicts.iter().map(|verdict| verdict.position);
    // Only a store with limits deletes alerts.
    let covered = match options.limits {
        Some(_) => coverage::select_covered(transaction, positions)?,
        None => Coverage::default(),
    };
    for verdict in verdicts {
        let was_listed =
            covered.contains(verdict.position) && !may_be_unlisted(transaction, verdict.position)?;
        match &*verdict.outcome {
            VerdictOutcome::Accepted { alert, proof } => {
                let proof = match options.stores_proofs {
                    true => ProofLocation::Stored(proof.clone()),
                    false => ProofLocation::Logged(verdict.position),
                };
                store_alert(transaction, verdict, alert, proof, was_listed)?;
                if verdict.outcome.is_final() {
                    mark_accepted(transaction, verdict.position)?;
                } else if options.limits.is_some() {
                    unverified_verdicts::insert_position(transaction, &alert.id, verdict.position)?;
                }
            }
            VerdictOutcome::Quarantined {
                origin,
                reason,
                voided_alert_id,
            } => {
                if let Some(id) = voided_alert_id
                    && let Some(stored) = find_alert(transaction, id)?
                    && stored.alert.detected_by == *origin
                {
                    mark_revoked(transaction, stored)?;
                }
                quarantine_verdict(transaction, verdict, origin, reason)?;
                if was_listed {
                    mark_listed(transaction, verdict.position)?;
                }
            }
            VerdictOutcome::RevocationsApplied => {}
        }
    }
    let final_verdicts = verdicts.iter().filter(|verdict| verdict.outcome.is_final());
    coverage::insert_positions(transaction, final_verdicts.map(|verdict| verdict.position))
}

/// Inserts or updates `alert`. With `was_listed`, a missing alert has been deleted, and is not inserted.
fn store_alert(
    transaction: &Connection,
    verdict: &PendingVerdict,
    alert: &Alert,
    proof: ProofLocation,
    was_listed: bool,
) -> Result<()> {
    let existing = find_alert(transaction, &alert.id)?;
    let (sequence, received_at) = match &existing {
        Some(existing) if existing.alert.verified || !alert.verified => {
            let is_same_verdict = (&alert.detected_by, clamp_time(alert.detected_at.0))
                == (&existing.alert.detected_by, existing.alert.detected_at);
            let mut stored = existing.clone();
            // The alert may have been listed before the pack of its rule or of its events arrived.
            if is_same_verdict && stored.alert.retroactive && !alert.retroactive {
                stored.alert.retroactive = false;
                update_document(transaction, &stored)?;
                undo_retroactivity(transaction, &stored)?;
            }
            if alert.revoked && is_same_verdict {
                mark_revoked(transaction, stored)?;
            }
            return Ok(());
        }
        Some(existing) => (existing.sequence, existing.received_at),
        None if was_listed => return Ok(()),
        None => (get_last_sequence(transaction)? + 1, verdict.received_at),
    };
    let stored = StoredAlert {
        sequence,
        alert: clamp_values(alert.clone()),
        received_at,
        withdrawn: false,
    };
    if existing.is_none() {
        let unverified_position = (!alert.verified).then_some(verdict.position);
        return insert_alert(
            transaction,
            &AlertRow {
                stored,
                proof,
                unverified_position,
            },
        )
        .map(drop);
    }
    transaction.execute(
        "UPDATE alerts SET unverified_position = NULL, document = ?, proof = ? WHERE sequence = ?",
        params![Document(&stored), proof.encode()?, sequence],
    )?;
    super::muted_attempts::take_outputs(transaction, sequence)?;
    outbox::requeue_alert(transaction, sequence)?;
    merge_changed_alert(transaction, &stored)?;
    if !alert.retroactive && existing.is_some_and(|existing| existing.alert.retroactive) {
        undo_retroactivity(transaction, &stored)?;
    }
    Ok(())
}

/// Gives the outputs the alert `stored`, which is no longer retroactive, unless it is muted or they have it.
/// Its incident loses the flag if no other alert has it.
fn undo_retroactivity(transaction: &Connection, stored: &StoredAlert) -> Result<()> {
    let mutes = list_entity_mutes(transaction, &stored.alert.entity)?;
    let sql = "UPDATE alerts SET is_forwarded = 1 WHERE sequence = ? AND NOT is_forwarded";
    if !triage::is_muted(&mutes, &stored.alert) && transaction.execute(sql, [stored.sequence])? > 0
    {
        outbox::requeue_alert(transaction, stored.sequence)?;
    }
    for incident in find_neighbors(transaction, &Incident::from_alert(stored))? {
        if !triage::has_retroactive_alert(transaction, &incident)? {
            update_incident(transaction, &incident, |incident| {
                incident.flags.remove(&AlertFlag::Retroactive);
            })?;
        }
    }
    Ok(())
}

/// Records that the decider or a source of the listed alert `stored` has been revoked since.
fn mark_revoked(transaction: &Connection, mut stored: StoredAlert) -> Result<()> {
    if std::mem::replace(&mut stored.alert.revoked, true) {
        return Ok(());
    }
    update_document(transaction, &stored)
}

/// Replaces the document of the listed alert `stored`, and updates its incident.
fn update_document(transaction: &Connection, stored: &StoredAlert) -> Result<()> {
    transaction.execute(
        "UPDATE alerts SET document = ? WHERE sequence = ?",
        params![Document(stored), stored.sequence],
    )?;
    merge_changed_alert(transaction, stored)
}

/// Updates the incident that already holds `stored`.
fn merge_changed_alert(transaction: &Connection, stored: &StoredAlert) -> Result<()> {
    let incident = Incident {
        alert_count: 0,
        ..Incident::from_alert(stored)
    };
    let neighbors = find_neighbors(transaction, &incident)?;
    merge_incident(transaction, incident, neighbors)
}

/// Adds `row` to the alerts and to its incident. Returns false if its sequence or id is in use.
pub fn insert_alert(transaction: &Connection, row: &AlertRow) -> Result<bool> {
    let StoredAlert {
        sequence,
        alert,
        withdrawn,
        ..
    } = &row.stored;
    let incident = Incident::from_alert(&row.stored);
    let neighbors = find_neighbors(transaction, &incident)?;
    let is_forwarded = (!alert.retroactive || neighbors.is_empty())
        && !triage::is_muted(&list_entity_mutes(transaction, &alert.entity)?, alert);
    let row_count = transaction
        .prepare_cached(
            "INSERT OR IGNORE INTO alerts VALUES (?1, ?2, ?1 * ?3, ?1, ?4, ?5, ?6, ?7)",
        )?
        .execute(params![
            sequence,
            alert.id,
            withdrawn,
            is_forwarded,
            row.unverified_position.map(Postcard),
            Document(&row.stored),
            row.proof.encode()?,
        ])?;
    if row_count == 0 {
        return Ok(false);
    }
    transaction
        .prepare_cached("UPDATE metadata SET last_sequence = max(last_sequence, ?)")?
        .execute([sequence])?;
    transaction
        .prepare_cached(
            "UPDATE annotations SET incident = ? WHERE incident IS NULL AND alert_id = ?",
        )?
        .execute(params![sequence, alert.id])?;
    merge_incident(transaction, incident, neighbors)?;
    Ok(true)
}

/// Limits the values that a peer chooses to those that JSON and RFC 3339 can hold. One document
/// that does not parse would block every alert after it.
fn clamp_values(mut alert: Alert) -> Alert {
    let weights = alert.evidence.iter_mut().flat_map(|item| {
        (item.matches.iter_mut().map(|item| &mut item.weight)).chain([&mut item.weight])
    });
    for number in weights.chain([&mut alert.score, &mut alert.threshold]) {
        *number = if number.is_nan() {
            0.0
        } else {
            number.clamp(f64::MIN, f64::MAX)
        };
    }
    for time in (alert.evidence.iter_mut().map(|item| &mut item.time)).chain([
        &mut alert.window.start,
        &mut alert.window.end,
        &mut alert.event_time,
        &mut alert.detected_at,
    ]) {
        *time = clamp_time(time.0);
    }
    alert
}

/// Returns the identifier of the store's numbering.
pub fn get_store_id(connection: &Connection) -> Result<String> {
    connection
        .prepare_cached("SELECT store_id FROM metadata")?
        .query_row([], |row| row.get(0))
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
            "SELECT document FROM alerts NOT INDEXED WHERE sequence > ? AND withdrawn_sequence = 0
             ORDER BY sequence LIMIT ?",
        )?
        .query_map(params![after, limit], get_document)?
        .collect()
}

/// Returns the alert of the episode `id`.
pub fn find_alert(connection: &Connection, id: &str) -> Result<Option<StoredAlert>> {
    connection
        .prepare_cached("SELECT document FROM alerts WHERE id = ? AND withdrawn_sequence = 0")?
        .query_row([id], get_document)
        .optional()
}

/// Returns the location of the signed verdict of the episode `id`.
pub fn find_proof(connection: &Connection, id: &str) -> Result<Option<ProofLocation>> {
    connection
        .prepare_cached("SELECT proof FROM alerts WHERE id = ? AND withdrawn_sequence = 0")?
        .query_row([id], |row| {
            ProofLocation::decode(row.get_ref(0)?.as_bytes()?)
        })
        .optional()
}
