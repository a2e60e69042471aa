//! Turns checked verdicts into alerts and findings.

use hmesh_log::{Coverage, Position};
use hmesh_verdict::alert::{Alert, Timestamp, VerdictOutcome};
use rusqlite::{Connection, OptionalExtension, Result, params};

use super::alerts::{AlertRow, ProofLocation, find_alert};
use super::annotations::{list_entity_mutes, load_source_marks};
use super::chains::insert_links;
use super::columns::{Document, Postcard, get_document};
use super::connection::Transaction;
use super::deliveries::find_attempted_alert;
use super::incident_updates::{choose_incident_id, derive_triage, merge_incident, update_incident};
use super::incidents::find_neighbors;
use super::metadata::{get_created_ms, get_last_sequence};
use super::mutes::is_episode_muted;
use super::quarantine::{find_reason, insert_entry, mark_accepted, may_be_unlisted};
use super::requeue::requeue_alert;
use super::{AlertStoreOptions, StoredAlert, coverage, findings, listings, requeue, triage};
use crate::incident::{AlertFlag, Incident, LATE_THRESHOLD_MS, clamp_time};

/// A verdict that waits for its commit.
pub struct PendingVerdict {
    pub position: Position,
    pub outcome: Box<VerdictOutcome>,
    pub received_at: Timestamp,
}

/// Stores the outcome of each verdict and adds the final ones to the coverage.
pub fn store_verdicts(
    transaction: &Transaction,
    verdicts: &[PendingVerdict],
    options: &AlertStoreOptions,
) -> Result<()> {
    let positions = verdicts.iter().map(|verdict| verdict.position);
    // Only a store with limits deletes alerts.
    let covered = match options.limits {
        Some(_) => coverage::select_covered(transaction, positions)?,
        None => Coverage::default(),
    };
    let (mut final_positions, mut changed_sequences) = (Vec::new(), Vec::new());
    for verdict in verdicts {
        let mut is_final = verdict.outcome.is_final();
        let locate_proof = |proof: &[u8]| match options.stores_proofs {
            true => ProofLocation::Stored(proof.to_vec()),
            false => ProofLocation::Logged(verdict.position),
        };
        let was_listed = || -> Result<bool> {
            Ok(covered.contains(verdict.position)
                && !may_be_unlisted(transaction, verdict.position)?)
        };
        match &*verdict.outcome {
            VerdictOutcome::Finding { finding, proof } => {
                let existing = findings::find_finding(transaction, &finding.id)?;
                if existing.is_some() || !was_listed()? {
                    store_finding(transaction, verdict, finding, locate_proof(proof), existing)?;
                }
                if is_final {
                    mark_accepted(transaction, verdict.position)?;
                }
            }
            VerdictOutcome::Accepted { alert, proof } => {
                // The log's entry lacks the followed verdicts.
                let proof = match alert.evidence.iter().any(|item| item.attested_by.is_some()) {
                    true => ProofLocation::Stored(proof.clone()),
                    false => locate_proof(proof),
                };
                let existing = find_alert(transaction, &alert.id)?;
                // The coverage stands in for a tombstone that was evicted, or that release 0.2 never wrote.
                if existing.is_none()
                    && (listings::has_tombstone(transaction, &alert.id)? || was_listed()?)
                {
                    is_final = true;
                } else {
                    changed_sequences.extend(store_alert(
                        transaction,
                        verdict,
                        alert,
                        proof,
                        existing,
                    )?);
                }
                if is_final {
                    mark_accepted(transaction, verdict.position)?;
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
                if let Some(id) = voided_alert_id
                    && let Some(stored) = findings::find_finding(transaction, id)?
                    && stored.alert.detected_by == *origin
                {
                    findings::mark_revoked(transaction, stored)?;
                }
                findings::withdraw_finding(transaction, verdict.position)?;
                insert_entry(
                    transaction,
                    verdict.position,
                    verdict.received_at,
                    origin,
                    reason,
                )?;
                withdraw_alert(transaction, verdict.position, reason)?;
            }
            VerdictOutcome::Duplicate => _ = mark_accepted(transaction, verdict.position)?,
            VerdictOutcome::RevocationsApplied => {}
        }
        final_positions.extend(is_final.then_some(verdict.position));
    }
    derive_triage(transaction, changed_sequences)?;
    coverage::insert_positions(transaction, final_positions.into_iter())
}

/// Orders the verdicts of one episode, so that its alert's flags do not depend on which arrives first.
/// A site that was cut off during a rule change signs a live verdict, and the ring a retroactive one.
fn rank_verdict(alert: &Alert) -> (bool, bool) {
    (alert.verified, alert.verified && !alert.retroactive)
}

/// Whether `alert` reports the verdict of `existing` again, after a revocation of one of its signers.
fn is_revoked_since(alert: &Alert, existing: &Alert) -> bool {
    alert.revoked
        && (&alert.detected_by, clamp_time(alert.detected_at.0))
            == (&existing.detected_by, existing.detected_at)
}

/// Inserts `finding`, or updates the `existing` finding of its episode.
fn store_finding(
    transaction: &Connection,
    verdict: &PendingVerdict,
    finding: &Alert,
    proof: ProofLocation,
    existing: Option<StoredAlert>,
) -> Result<()> {
    let build_row = |sequence, received_at| AlertRow {
        stored: StoredAlert::new(sequence, clamp_values(finding.clone()), received_at),
        proof,
        unverified_position: (!finding.verified).then_some(verdict.position),
    };
    match existing {
        None => {
            let sequence = findings::get_last_sequence(transaction)? + 1;
            findings::insert_finding(transaction, &build_row(sequence, verdict.received_at))
        }
        Some(existing) if rank_verdict(&existing.alert) < rank_verdict(finding) => {
            findings::replace_finding(
                transaction,
                &build_row(existing.sequence, existing.received_at),
            )
        }
        Some(existing) if is_revoked_since(finding, &existing.alert) => {
            findings::mark_revoked(transaction, existing)
        }
        Some(_) => Ok(()),
    }
}

/// Inserts `alert`, or updates the `existing` alert of its episode. Returns the alert's sequence if the triage
/// state of its incident must be derived.
fn store_alert(
    transaction: &Transaction,
    verdict: &PendingVerdict,
    alert: &Alert,
    proof: ProofLocation,
    existing: Option<StoredAlert>,
) -> Result<Option<i64>> {
    let (sequence, received_at) = match &existing {
        Some(existing) if rank_verdict(&existing.alert) >= rank_verdict(alert) => {
            if is_revoked_since(alert, &existing.alert) {
                return mark_revoked(transaction, existing.clone()).map(|()| None);
            }
            return record_first_decision(transaction, existing, alert);
        }
        Some(existing) => (existing.sequence, existing.received_at),
        None => (get_last_sequence(transaction)? + 1, verdict.received_at),
    };
    let mut stored = StoredAlert::new(sequence, clamp_values(alert.clone()), received_at);
    load_source_marks(transaction, &mut stored)?;
    let Some(existing) = existing else {
        let row = AlertRow {
            stored,
            proof,
            unverified_position: (!alert.verified).then_some(verdict.position),
        };
        return Ok(
            (insert_alert_row(transaction, &row)? == Insertion::NeedsTriage).then_some(sequence),
        );
    };
    stored.first_detected_at = Some(existing.get_first_decision())
        .filter(|time| existing.alert.verified && *time < stored.alert.detected_at);
    transaction.execute(
        "UPDATE alerts SET unverified_position = NULL, document = ?, proof = ? WHERE sequence = ?",
        params![Document(&stored), proof.encode()?, sequence],
    )?;
    insert_links(transaction, sequence, alert)?;
    requeue::requeue_alert(transaction, sequence)?;
    merge_changed_alert(transaction, &stored)?;
    reapply_mutes(transaction, &existing, &stored)?;
    if !alert.retroactive && existing.alert.retroactive {
        remove_flag(transaction, &stored, AlertFlag::Retroactive)?;
    }
    Ok(Some(sequence))
}

/// Records the date of `alert` if it is the earliest verified verdict of the episode of `existing`. Returns
/// the sequence of `existing` if that changes whether it is muted.
fn record_first_decision(
    transaction: &Connection,
    existing: &StoredAlert,
    alert: &Alert,
) -> Result<Option<i64>> {
    let detected_at = clamp_time(alert.detected_at.0);
    if !alert.verified || detected_at >= existing.get_first_decision() {
        return Ok(None);
    }
    let stored = StoredAlert {
        first_detected_at: Some(detected_at),
        ..existing.clone()
    };
    write_document(transaction, &stored)?;
    Ok(reapply_mutes(transaction, existing, &stored)?.then_some(stored.sequence))
}

/// Updates `is_forwarded` and returns true if the mutes cover only one of two versions of an alert.
fn reapply_mutes(
    transaction: &Connection,
    former: &StoredAlert,
    stored: &StoredAlert,
) -> Result<bool> {
    let mutes = list_entity_mutes(transaction, &stored.alert.entity)?;
    let is_muted = is_episode_muted(&mutes, stored);
    let has_changed = is_muted != is_episode_muted(&mutes, former);
    if has_changed {
        requeue::set_forwarded(transaction, stored.sequence, !is_muted)?;
    }
    Ok(has_changed)
}

/// Returns the incident of `stored` alone. The arrival of an alert that was decided before this store's
/// creation dates only the restore, so such an alert is late only if its decision was.
fn build_incident(connection: &Connection, stored: &StoredAlert) -> Result<Incident> {
    let (mut incident, alert) = (Incident::from_alert(stored), &stored.alert);
    if incident.flags.contains(&AlertFlag::Late)
        && alert.detected_at.0 - alert.event_time.0 <= LATE_THRESHOLD_MS
        && alert.detected_at.0 < get_created_ms(connection)?
    {
        incident.flags.remove(&AlertFlag::Late);
    }
    Ok(incident)
}

/// Removes `flag` from the incident of `stored`, unless one of its alerts has it.
fn remove_flag(transaction: &Transaction, stored: &StoredAlert, flag: AlertFlag) -> Result<()> {
    for incident in find_neighbors(transaction, &Incident::from_alert(stored))? {
        if !triage::has_flagged_alert(transaction, &incident, flag)? {
            update_incident(transaction, &incident, |incident| {
                incident.flags.remove(&flag);
            })?;
        }
    }
    Ok(())
}

/// Sets `single_source` of the alert `id` from its annotations, and tells the outputs of a change.
pub fn update_single_source(transaction: &Transaction, id: &str) -> Result<()> {
    let Some(mut stored) = find_alert(transaction, id)? else {
        return Ok(());
    };
    if !load_source_marks(transaction, &mut stored)? {
        return Ok(());
    }
    update_document(transaction, &stored)?;
    if !stored.single_source {
        remove_flag(transaction, &stored, AlertFlag::SingleSource)?;
    }
    requeue::requeue_alert(transaction, stored.sequence)
}

/// Records that the decider or a source of the listed alert `stored` has been revoked since.
fn mark_revoked(transaction: &Transaction, mut stored: StoredAlert) -> Result<()> {
    if std::mem::replace(&mut stored.alert.revoked, true) {
        return Ok(());
    }
    update_document(transaction, &stored)
}

/// Replaces the document of the listed alert `stored`, and updates its incident.
pub fn update_document(transaction: &Transaction, stored: &StoredAlert) -> Result<()> {
    write_document(transaction, stored)?;
    merge_changed_alert(transaction, stored)?;
    derive_triage(transaction, [stored.sequence])
}

fn write_document(transaction: &Connection, stored: &StoredAlert) -> Result<()> {
    transaction
        .prepare_cached("UPDATE alerts SET document = ? WHERE sequence = ?")?
        .execute(params![Document(stored), stored.sequence])
        .map(drop)
}

/// Updates the incident that already holds `stored`, except for its triage state.
fn merge_changed_alert(transaction: &Transaction, stored: &StoredAlert) -> Result<()> {
    let mut incident = Incident {
        alert_count: 0,
        ..build_incident(transaction, stored)?
    };
    let neighbors = find_neighbors(transaction, &incident)?;
    incident.id = choose_incident_id(transaction, stored, &neighbors)?;
    merge_incident(transaction, incident, neighbors)
}

/// Adds `row` to the alerts and to its incident. Returns false if its sequence or id is in use.
pub fn insert_alert(transaction: &Transaction, row: &AlertRow) -> Result<bool> {
    let insertion = insert_alert_row(transaction, row)?;
    if insertion == Insertion::NeedsTriage {
        derive_triage(transaction, [row.stored.sequence])?;
    }
    Ok(insertion != Insertion::Conflict)
}

#[derive(PartialEq)]
enum Insertion {
    /// The sequence or the id is in use.
    Conflict,
    /// The alert is a new incident that no annotation concerns, so that is open.
    Complete,
    /// The caller must derive the triage state of the alert's incident.
    NeedsTriage,
}

/// Like [`insert_alert`], without deriving the triage state.
fn insert_alert_row(transaction: &Transaction, row: &AlertRow) -> Result<Insertion> {
    let StoredAlert {
        sequence,
        alert,
        withdrawn,
        ..
    } = &row.stored;
    let mut incident = build_incident(transaction, &row.stored)?;
    let neighbors = find_neighbors(transaction, &incident)?;
    incident.id = choose_incident_id(transaction, &row.stored, &neighbors)?;
    let mutes = list_entity_mutes(transaction, &alert.entity)?;
    let is_forwarded = !is_episode_muted(&mutes, &row.stored);
    let row_count = transaction
        .prepare_cached(
            "INSERT OR IGNORE INTO alerts VALUES (?1, ?2, ?1 * ?3, ?7, ?8, ?4, ?5, ?6)",
        )?
        .execute(params![
            sequence,
            alert.id,
            withdrawn,
            row.unverified_position.map(Postcard),
            Document(&row.stored),
            row.proof.encode()?,
            incident.id,
            is_forwarded,
        ])?;
    if row_count == 0 {
        return Ok(Insertion::Conflict);
    }
    insert_links(transaction, *sequence, alert)?;
    listings::insert_listing(transaction, *sequence, &alert.id)?;
    transaction
        .prepare_cached("UPDATE metadata SET last_sequence = max(last_sequence, ?), is_refilled = is_refilled OR ? < created_ms")?
        .execute([*sequence, alert.detected_at.0])?;
    transaction
        .prepare_cached(
            "UPDATE annotations SET incident = ? WHERE incident IS NULL AND alert_id = ?",
        )?
        .execute(params![incident.id, alert.id])?;
    let sql = "SELECT 1 FROM annotations WHERE incident = ?
               UNION ALL SELECT 1 FROM closed_alerts WHERE alert_id = ?";
    let needs_triage = !neighbors.is_empty()
        || !mutes.is_empty()
        || (transaction.prepare_cached(sql)?).exists(params![incident.id, alert.id])?;
    merge_incident(transaction, incident, neighbors)?;
    Ok(match needs_triage {
        true => Insertion::NeedsTriage,
        false => Insertion::Complete,
    })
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

/// Withdraws the unverified alert that came from the verdict at `position`, if any.
fn withdraw_alert(transaction: &Transaction, position: Position, reason: &str) -> Result<()> {
    let unverified = transaction
        .query_row(
            "SELECT document FROM alerts WHERE unverified_position = ?",
            [Postcard(position)],
            get_document::<StoredAlert>,
        )
        .optional()?;
    if let Some(mut stored) = unverified {
        stored.withdrawn = true;
        stored.alert.unverified_reason = Some(reason.to_owned());
        // The id becomes free, so a genuine verdict for the episode reaches followers as a new alert.
        transaction.execute(
            "UPDATE alerts SET withdrawn_sequence = sequence, unverified_position = NULL,
             document = ? WHERE sequence = ?",
            params![Document(&stored), stored.sequence],
        )?;
        requeue_alert(transaction, stored.sequence)?;
    }
    restore_withdrawn_alert(transaction, position)
}

/// Queues the withdrawal of the alert that an output has attempted for the verdict at `position`, if
/// that is quarantined. A console that never listed the alert takes it from the attempt's annotation.
pub fn restore_withdrawn_alert(transaction: &Transaction, position: Position) -> Result<()> {
    let Some(reason) = find_reason(transaction, position)? else {
        return Ok(());
    };
    let Some((mut alert, attempted_at)) = find_attempted_alert(transaction, position)? else {
        return Ok(());
    };
    let withdrawn = transaction
        .prepare_cached("SELECT document FROM alerts WHERE id = ? AND withdrawn_sequence > 0")?
        .query_map([&alert.id], get_document)?
        .collect::<Result<Vec<StoredAlert>>>()?;
    if let Some(stored) =
        (withdrawn.iter()).find(|stored| stored.alert.detected_at == alert.detected_at)
    {
        return requeue_alert(transaction, stored.sequence);
    }
    // Its verification has superseded the unverified alert.
    if find_alert(transaction, &alert.id)?.is_some_and(|listed| listed.alert.verified) {
        return Ok(());
    }
    (alert.verified, alert.unverified_reason) = (false, Some(reason));
    let stored = StoredAlert {
        withdrawn: true,
        ..StoredAlert::new(get_last_sequence(transaction)? + 1, alert, attempted_at)
    };
    let row = AlertRow {
        stored,
        proof: ProofLocation::Stored(Vec::new()),
        unverified_position: None,
    };
    insert_alert(transaction, &row).map(drop)
}
