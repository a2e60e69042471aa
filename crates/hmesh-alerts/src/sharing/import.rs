//! Stores the annotations of a vessel's response logs, as far as their signers may make them.

use hmesh_api::SharedAnnotation;
use hmesh_identity::{Identity, Role};
use rusqlite::{Connection, OptionalExtension, Result};

use super::derived_state::parse_inherited_state;
use super::vessel_alerts::has_evidence_from;
use crate::annotation::{Action, Annotation};
use crate::api::{MAX_NOTE_CHARACTERS, UserName};
use crate::incident::{Incident, IncidentState};
use crate::store::alerts::find_alert;
use crate::store::annotations::compute_id;
use crate::store::columns::{Json, get_document};
use crate::store::connection::Transaction;
use crate::store::{annotation_signers, annotation_updates, reports, requeue};

/// The year 3000. An analyst's action is dated after all others, which needs room below the last valid time.
const MAX_TIME_MS: i64 = 32_503_680_000_000;

/// Returns the annotation in `shared`, if its signer may take that action.
fn parse_annotation(shared: &SharedAnnotation) -> Option<Annotation> {
    let annotation: Annotation = serde_json::from_slice(&shared.payload).ok()?;
    let is_permitted = match annotation.action {
        Action::SetState { .. }
        | Action::Assign { .. }
        | Action::AddNote { .. }
        | Action::Mute { .. } => true,
        Action::MarkSingleSource { .. }
        | Action::ClearSingleSource
        | Action::GroupAlerts { .. } => shared.signer.role == Role::Console,
        Action::Deliver { .. }
        | Action::Attempt { .. }
        | Action::Reopen { .. }
        | Action::InheritState { .. }
        | Action::Unknown => false,
    };
    (is_permitted && (0..MAX_TIME_MS).contains(&annotation.time.0)).then_some(annotation)
}

/// Whether the incident of `annotation` has the same action under the id of another of its alerts.
fn has_other_copy(transaction: &Connection, annotation: &Annotation) -> Result<bool> {
    let mut select = transaction.prepare_cached(
        "SELECT document FROM annotations
         WHERE incident = (SELECT incident FROM alerts WHERE id = ?1) AND alert_id != ?1 AND time_ms = ?2",
    )?;
    let parameters = (&annotation.alert_id, annotation.time.0);
    let mut others = select.query_map(parameters, get_document::<Annotation>)?;
    Ok(others.any(|other| {
        other.is_ok_and(|other| {
            (&other.user, &other.action) == (&annotation.user, &annotation.action)
        })
    }))
}

/// Stores `shared` on a node of its vessel.
pub fn import_on_board(transaction: &Transaction, shared: &SharedAnnotation) -> Result<()> {
    let Some(annotation) = parse_annotation(shared) else {
        return Ok(());
    };
    let inherited_state =
        parse_inherited_state(&shared.payload).filter(|_| shared.signer.role == Role::Console);
    let payload = match inherited_state {
        Some(state) => Json(state).encode()?.into_bytes(),
        None if has_other_copy(transaction, &annotation)? => return Ok(()),
        None => shared.payload.clone(),
    };
    let id = compute_id(&payload);
    let keys = [Some(shared.signer.public_key), shared.signer.issuer_key];
    let keys = Vec::from_iter(keys.into_iter().flatten());
    annotation_signers::insert_signer(transaction, id, &keys)?;
    annotation_updates::insert_annotation(transaction, &payload, false)?;
    let Action::Mute { entity, .. } = &annotation.action else {
        return Ok(());
    };
    // Every vessel gets a console's mutes, but its outputs report only those of its own entities.
    let mut select = transaction.prepare_cached("SELECT 1 FROM incidents WHERE entity = ?")?;
    if shared.signer.role == Role::Console && !select.exists([Json(entity)])? {
        reports::delete_update(transaction, id)?;
    }
    requeue::apply_mutes(transaction, entity)
}

fn truncate_text(text: &str, max_characters: usize) -> String {
    text.chars().take(max_characters).collect()
}

/// Returns what the shore records for an action on board. A close or a mute becomes a note, or a compromised
/// node could hide its own intrusion from the analysts.
fn translate_annotation(annotation: Annotation, signer: &Identity) -> Annotation {
    let build_note = |text: &str| Action::AddNote {
        text: truncate_text(text, MAX_NOTE_CHARACTERS),
    };
    let action = match annotation.action {
        Action::SetState {
            state: IncidentState::Closed,
            reason,
            ..
        } => match reason {
            Some(reason) => build_note(&format!("Closed on board: {reason}")),
            None => build_note("Closed on board"),
        },
        Action::SetState { state, .. } => Action::SetState {
            state,
            reason: None,
            scope: None,
        },
        Action::Mute { rule, until, .. } => match until {
            Some(until) => build_note(&format!("Muted {rule} on board until {until}")),
            None => build_note(&format!("Unmuted {rule} on board")),
        },
        Action::Assign { assignee } => Action::Assign {
            assignee: assignee.map(|name| truncate_text(&name, UserName::MAX_CHARACTERS)),
        },
        Action::AddNote { text } => build_note(&text),
        _ => Action::Unknown,
    };
    let user = truncate_text(&annotation.user, UserName::MAX_CHARACTERS);
    Annotation {
        user: format!("{user} at {}", signer.name),
        vessel: Some(signer.site_name.clone()),
        action,
        ..annotation
    }
}

/// Stores a crew's annotation on a console, which then logs it like its own. Returns false if no stored
/// incident of that vessel has its alert.
pub fn import_ashore(transaction: &Transaction, shared: &SharedAnnotation) -> Result<bool> {
    let Some(annotation) = parse_annotation(shared) else {
        return Ok(true);
    };
    let incident = transaction
        .prepare_cached(
            "SELECT document FROM incidents WHERE id = (SELECT incident FROM alerts WHERE id = ?)",
        )?
        .query_row([&annotation.alert_id], get_document::<Incident>)
        .optional()?;
    let vessel_name = &shared.signer.site_name;
    // `incident.sites` is bounded.
    if !incident.is_some_and(|incident| incident.sites.contains(vessel_name))
        && !find_alert(transaction, &annotation.alert_id)?
            .is_some_and(|stored| has_evidence_from(&stored.alert, vessel_name))
    {
        return Ok(false);
    }
    let payload = Json(translate_annotation(annotation, &shared.signer)).encode()?;
    annotation_updates::insert_annotation(transaction, payload.as_bytes(), false)?;
    Ok(true)
}
