//! Keeps the `incidents` table in step with the alerts and the annotations.

use std::collections::BTreeSet;

use hmesh_api::SiteEvidence;
use hmesh_correlate::RuleSet;
use rusqlite::{Connection, Result, params};

use super::columns::{Document, Json};
use super::connection::Transaction;
use super::incidents::{ID_DIGIT_COUNT, find_incident_by_sequence};
use super::{closed_alerts, listings, read_clock, requeue, search, triage};
use crate::StoredAlert;
use crate::incident::{Incident, IncidentState, get_level_rank};

/// Returns the id of the incident that results from adding `stored` to its `neighbors`: that of the
/// neighbor that was stored first, or else a new one.
pub fn choose_incident_id(
    connection: &Connection,
    stored: &StoredAlert,
    neighbors: &[Incident],
) -> Result<i64> {
    let mut select =
        connection.prepare_cached("SELECT min(sequence) FROM alerts WHERE incident = ?")?;
    let mut find_first_sequence =
        |id: i64| select.query_row([id], |row| row.get::<_, Option<i64>>(0));
    let first_sequences = (neighbors.iter())
        .map(|neighbor| Ok((find_first_sequence(neighbor.id)?, neighbor.id)))
        .collect::<Result<Vec<_>>>()?;
    if let Some((_, id)) = first_sequences.into_iter().min() {
        return Ok(id);
    }
    let sql = "SELECT 1 FROM metadata WHERE ? <= max_sequence_id";
    if connection.prepare_cached(sql)?.exists([stored.sequence])? {
        return Ok(stored.sequence);
    }
    let digits = stored.alert.id.get(..ID_DIGIT_COUNT).unwrap_or_default();
    let mut id = i64::from_str_radix(digits, 16)
        .unwrap_or(0)
        .max(search::SEQUENCE_MASK + 1);
    // An attacker who chooses entities can find two whose ids share these digits.
    while find_first_sequence(id)?.is_some() {
        id += 1;
    }
    Ok(id)
}

/// Stores `incident` under its id, merged with its `neighbors`. The caller derives its triage state.
pub fn merge_incident(
    connection: &Transaction,
    mut incident: Incident,
    neighbors: Vec<Incident>,
) -> Result<()> {
    let (id, mut merged_ids) = (incident.id, Vec::new());
    for mut neighbor in neighbors {
        delete_row(connection, &neighbor)?;
        merged_ids.push(neighbor.id);
        neighbor.merge(incident);
        incident = Incident { id, ..neighbor };
    }
    for merged_id in merged_ids.into_iter().filter(|merged_id| *merged_id != id) {
        for sql in [
            "UPDATE alerts SET incident = ? WHERE incident = ?",
            "UPDATE annotations SET incident = ? WHERE incident = ?",
        ] {
            connection
                .prepare_cached(sql)?
                .execute([incident.id, merged_id])?;
        }
    }
    connection
        .prepare_cached(
            "INSERT INTO incidents VALUES (?, ?, ?, ?, ?, ?, (SELECT uptime_ms FROM metadata), ?)",
        )?
        .execute(params![
            incident.id,
            incident.last_sequence,
            search::compute_sort_key(incident.last_event_time, incident.last_sequence),
            Json(&incident.entity),
            incident.window.end.0,
            get_level_rank(&incident.level) < get_level_rank("medium"),
            Document(&incident),
        ])?;
    search::add_to_index(connection, &incident)
}

/// Derives the triage state of `incident`, and tells the outputs if it has been reopened.
fn update_triage(connection: &Connection, incident: &mut Incident) -> Result<()> {
    let was_reopened = incident.reopen_reason.is_some();
    let was_closed = incident.state == IncidentState::Closed;
    triage::apply_annotations(connection, incident)?;
    if was_closed && incident.reopen_reason.is_some() {
        let now = read_clock();
        incident.reopened_at = Some(now);
        incident.last_event_time = incident.last_event_time.max(now);
    } else if incident.state == IncidentState::Closed && incident.reopened_at.take().is_some() {
        incident.last_event_time = triage::find_last_alert_time(connection, incident)?;
    }
    if incident.reopen_reason.is_some()
        && !was_reopened
        && let Some(close) = triage::find_last_close(connection, incident)?
    {
        requeue::requeue_alert(connection, close.main_sequence)?;
    }
    Ok(())
}

/// Applies `change` and the current annotations to `stored`. `change` must keep the fields that
/// come from its alerts' sequences and times.
pub fn update_incident(
    connection: &Transaction,
    stored: &Incident,
    change: impl FnOnce(&mut Incident),
) -> Result<()> {
    let mut incident = stored.clone();
    change(&mut incident);
    update_triage(connection, &mut incident)?;
    if incident == *stored {
        return Ok(());
    }
    connection
        .prepare_cached("UPDATE incidents SET document = ?, sort_key = ? WHERE id = ?")?
        .execute(params![
            Document(&incident),
            search::compute_sort_key(incident.last_event_time, incident.last_sequence),
            incident.id
        ])?;
    search::remove_from_index(connection, stored)?;
    search::add_to_index(connection, &incident)
}

/// Adds to `stored` what each site of `answers` holds in its evidence window.
pub fn add_site_evidence(
    connection: &Transaction,
    stored: &Incident,
    answers: impl IntoIterator<Item = (String, SiteEvidence)>,
    rules: &RuleSet,
) -> Result<()> {
    let mut updated = stored.clone();
    for (site, evidence) in answers {
        updated.add_successes(&site, &evidence, rules);
        updated.add_evidence(&site, evidence);
    }
    if updated.successes != stored.successes {
        let shown = triage::backdate_successes(connection, &mut updated, rules)?;
        let has_grown = (updated.successes.keys())
            .any(|target| !stored.successes.contains_key(target) && !shown.contains(target));
        updated.scope_revision += u64::from(has_grown);
    }
    for rule in rules.rules() {
        updated.add_original_names(rule.definition());
    }
    update_incident(connection, stored, |incident| *incident = updated)
}

/// Derives the triage state of the incidents that hold the alerts with `sequences`, once each. That reads
/// all alerts of an incident, so a transaction does it after its last alert.
pub fn derive_triage(
    connection: &Transaction,
    sequences: impl IntoIterator<Item = i64>,
) -> Result<()> {
    let mut select = connection.prepare_cached("SELECT incident FROM alerts WHERE sequence = ?")?;
    let mut ids = BTreeSet::new();
    for sequence in sequences {
        if ids.insert(select.query_row([sequence], |row| row.get::<_, i64>(0))?)
            && let Some(incident) = find_incident_by_sequence(connection, sequence)?
        {
            update_incident(connection, &incident, |_| ())?;
        }
    }
    Ok(())
}

/// Deletes `incident` with its alerts, and with its annotations other than mutes. The alerts leave tombstones.
pub fn delete_incident(connection: &Transaction, incident: &Incident) -> Result<()> {
    listings::insert_tombstones(connection, incident.id)?;
    let groups = closed_alerts::list_groups(connection, incident.id)?;
    for sql in [
        "DELETE FROM alert_links WHERE sequence IN (SELECT sequence FROM alerts WHERE incident = ?)",
        "DELETE FROM alerts WHERE incident = ?",
    ] {
        connection.prepare_cached(sql)?.execute([incident.id])?;
    }
    for group in groups {
        closed_alerts::release_group(connection, &group, incident.id)?;
    }
    connection
        .prepare_cached("DELETE FROM annotations WHERE incident = ? AND muted_entity IS NULL")?
        .execute([incident.id])?;
    delete_row(connection, incident)
}

fn delete_row(connection: &Transaction, incident: &Incident) -> Result<()> {
    connection
        .prepare_cached("DELETE FROM incidents WHERE id = ?")?
        .execute([incident.id])?;
    search::remove_from_index(connection, incident)
}
