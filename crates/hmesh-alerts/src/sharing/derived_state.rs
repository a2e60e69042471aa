//! The state that a console derives from alerts and events that a vessel lacks, such as a reopening.
//!
//! It travels as an [`Action::SetState`] with the extra field `basis`, so that release 0.3.3 applies it too.
//! A later release stores it as an [`Action::InheritState`].

use hmesh_verdict::alert::Timestamp;
use rusqlite::{Connection, Result};
use serde::{Deserialize, Serialize};

use crate::annotation::{Action, Annotation, CONSOLE_USER, StateBasis};
use crate::incident::Incident;
use crate::store::annotations::{list_annotations, list_entity_mutes};
use crate::store::columns::Json;

#[derive(Clone, Serialize, Deserialize)]
pub struct DerivedState {
    #[serde(flatten)]
    pub annotation: Annotation,
    basis: StateBasis,
}

/// Returns the state of `incident` if it has reopened, or differs from the last one that a user has set.
/// The result depends on no clock, so all consoles share the same annotation.
pub fn find_derived_state(
    connection: &Connection,
    incident: &Incident,
) -> Result<Option<DerivedState>> {
    let annotations = list_annotations(connection, incident.id)?;
    let chosen_state = (annotations.iter().rev()).find_map(|annotation| match annotation.action {
        Action::SetState { state, .. } => Some(state),
        _ => None,
    });
    if incident.reopen_reason.is_none() && chosen_state.is_none_or(|state| state == incident.state)
    {
        return Ok(None);
    }
    let mutes = list_entity_mutes(connection, &incident.entity)?;
    let basis = StateBasis::from_annotations(&annotations, &mutes);
    let previous_time = (basis.last_state_time).or(mutes.first().map(|mute| mute.time));
    let annotation = Annotation {
        alert_id: String::new(),
        time: Timestamp(previous_time.map_or(0, |time| time.0 + 1)),
        user: CONSOLE_USER.to_owned(),
        vessel: None,
        action: Action::SetState {
            state: incident.state,
            reason: incident.reopen_reason.clone(),
            scope: None,
        },
    };
    Ok(Some(DerivedState { annotation, basis }))
}

impl DerivedState {
    /// Returns the payload that names the alert `anchor_id`.
    pub fn encode_copy(&self, anchor_id: &str) -> Result<Vec<u8>> {
        let mut copy = self.clone();
        copy.annotation.alert_id = anchor_id.to_owned();
        Ok(Json(copy).encode()?.into_bytes())
    }
}

/// Returns what a vessel stores for `payload`, if that is a derived state.
pub fn parse_inherited_state(payload: &[u8]) -> Option<Annotation> {
    let DerivedState { annotation, basis } = serde_json::from_slice(payload).ok()?;
    let Action::SetState { state, reason, .. } = annotation.action else {
        return None;
    };
    Some(Annotation {
        action: Action::InheritState {
            state,
            reason,
            basis,
        },
        ..annotation
    })
}
