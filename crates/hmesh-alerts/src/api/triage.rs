//! The requests with which analysts annotate incidents.

use axum::extract::State;
use axum::extract::rejection::JsonRejection;
use axum::http::StatusCode;
use axum::{Extension, Json};
use hmesh_verdict::alert::Timestamp;
use rusqlite::Connection;
use serde::Deserialize;
use serde_json::{Value, json};

use super::incidents::{IdPath, IncidentId};
use super::{ApiError, ApiState, MAX_LIMIT, check_length};
use crate::annotation::Action;
use crate::follower::update_incidents;
use crate::incident::{Incident, IncidentState};
use crate::store::connection::Transaction;
use crate::store::{annotation_updates, annotations, read_clock, triage};

/// The follower has normally updated an incident this long after its last alert.
const FOLLOW_DELAY_MS: i64 = 30_000;
const MAX_REASON_CHARACTERS: usize = 200;
pub(crate) const MAX_NOTE_CHARACTERS: usize = 2000;

/// A request extension with the name of the authenticated user.
#[derive(Clone, Debug)]
pub struct UserName(pub String);

impl UserName {
    /// The longest name of a user.
    pub const MAX_CHARACTERS: usize = 64;
}

type Body<T> = Result<Json<T>, JsonRejection>;
/// The outer error is a failure of the store, and the inner one a refusal of the request.
type TriageOutcome<T> = rusqlite::Result<Result<T, ApiError>>;

/// Stores the actions that `build_actions` returns for incident `id`, and returns it updated.
fn apply_actions(
    transaction: &Transaction,
    id: &IncidentId,
    UserName(user): &UserName,
    build_actions: impl FnOnce(&Connection, &Incident) -> TriageOutcome<Vec<Action>>,
) -> TriageOutcome<Incident> {
    let Some(incident) = id.find_incident(transaction)? else {
        return Ok(Err(id.build_not_found()));
    };
    let actions = match build_actions(transaction, &incident)? {
        Ok(actions) => actions,
        Err(refusal) => return Ok(Err(refusal)),
    };
    annotation_updates::annotate_incident(transaction, &incident, user, read_clock(), actions)?;
    Ok((id.find_incident(transaction)?).ok_or_else(|| id.build_not_found()))
}

async fn annotate_incident(
    state: ApiState,
    id: IncidentId,
    user: UserName,
    build_actions: impl FnOnce(&Connection, &Incident) -> TriageOutcome<Vec<Action>> + Send + 'static,
) -> Result<Json<Value>, ApiError> {
    let update =
        move |transaction: &Transaction| apply_actions(transaction, &id, &user, build_actions);
    let incident = state.store.write(update).await??;
    state.store.record_annotation();
    Ok(Json(incident.into_json()))
}

/// Updates those of the incidents `ids` that the follower may not have reached yet. Otherwise events
/// that preceded a close would reopen the incident seconds later.
async fn follow_new_incidents(
    ApiState { store, mesh }: &ApiState,
    ids: Vec<IncidentId>,
) -> Result<(), ApiError> {
    let incidents = store.read(move |connection| {
        (ids.iter()
            .filter_map(|id| id.find_incident(connection).transpose()))
        .collect()
    });
    let mut incidents: Vec<Incident> = incidents.await?;
    incidents.retain(|incident| {
        incident.activity.is_empty() || read_clock().0 - incident.received_at.0 < FOLLOW_DELAY_MS
    });
    let sites = Vec::from_iter(mesh.get_fleet().await.into_iter().map(|report| report.site));
    let outdated = incidents
        .into_iter()
        .map(|incident| (incident, sites.clone()))
        .collect();
    update_incidents(store, &**mesh, outdated).await?;
    Ok(())
}

/// Trims `text`, and returns `None` if nothing remains.
fn normalize_text(
    name: &str,
    text: Option<String>,
    max_characters: usize,
) -> Result<Option<String>, ApiError> {
    let text = text.as_deref().unwrap_or("").trim();
    check_length(name, text.chars().count(), max_characters, "characters")?;
    Ok((!text.is_empty()).then(|| text.to_owned()))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StateRequest {
    state: IncidentState,
    last_sequence: Option<i64>,
    alert_count: Option<u64>,
    scope_revision: Option<u64>,
    reason: Option<String>,
}

impl StateRequest {
    fn build_actions(
        self,
        connection: &Connection,
        incident: &Incident,
    ) -> TriageOutcome<Vec<Action>> {
        // Both are numbers of one store, so a higher one comes from another server or a former disk.
        let has_other_alerts = (self.last_sequence)
            .is_some_and(|seen| seen != incident.last_sequence)
            || (self.alert_count).is_some_and(|seen| seen != incident.alert_count);
        let has_other_scope = self.state == IncidentState::Closed
            && (self.scope_revision).is_some_and(|seen| seen != incident.scope_revision);
        if has_other_alerts || has_other_scope {
            let message = format!(
                "incident {} has changed since it was read: its last_sequence is {}, its alert_count {} and its scope_revision {}",
                incident.id, incident.last_sequence, incident.alert_count, incident.scope_revision
            );
            return Ok(Err(ApiError::new(StatusCode::CONFLICT, message)));
        }
        if self.state == incident.state
            && (self.reason.is_none() || self.reason == incident.close_reason)
        {
            return Ok(Ok(Vec::new()));
        }
        let since = incident.evidence_window.start;
        triage::build_state_actions(connection, incident, self.state, self.reason, since).map(Ok)
    }
}

pub(super) async fn set_state(
    State(state): State<ApiState>,
    Extension(user): Extension<UserName>,
    id: IdPath,
    request: Body<StateRequest>,
) -> Result<Json<Value>, ApiError> {
    let (id, Json(mut request)) = (IncidentId::from_path(id)?, request?);
    request.reason = normalize_text("reason", request.reason, MAX_REASON_CHARACTERS)?;
    if request.state == IncidentState::Closed {
        follow_new_incidents(&state, vec![id.clone()]).await?;
    }
    annotate_incident(state, id, user, |connection, incident| {
        request.build_actions(connection, incident)
    })
    .await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CloseRequest {
    incidents: Vec<SeenIncident>,
    reason: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SeenIncident {
    id: IncidentId,
    last_sequence: Option<i64>,
    alert_count: Option<u64>,
    scope_revision: Option<u64>,
}

pub(super) async fn close_incidents(
    State(state): State<ApiState>,
    Extension(user): Extension<UserName>,
    request: Body<CloseRequest>,
) -> Result<Json<Value>, ApiError> {
    let Json(CloseRequest { incidents, reason }) = request?;
    check_length("incidents", incidents.len(), MAX_LIMIT as usize, "items")?;
    let reason = normalize_text("reason", reason, MAX_REASON_CHARACTERS)?;
    follow_new_incidents(
        &state,
        incidents.iter().map(|seen| seen.id.clone()).collect(),
    )
    .await?;
    let body = state.store.write(move |transaction| {
        let (mut closed, mut refused) = (Vec::new(), Vec::new());
        for SeenIncident {
            id,
            last_sequence,
            alert_count,
            scope_revision,
        } in incidents
        {
            match apply_actions(transaction, &id, &user, |connection, incident| {
                let request = StateRequest {
                    state: IncidentState::Closed,
                    last_sequence,
                    alert_count,
                    scope_revision,
                    // Another user may have closed it since the list was read.
                    reason: reason
                        .clone()
                        .filter(|_| incident.state != IncidentState::Closed),
                };
                request.build_actions(connection, incident)
            })? {
                Ok(_) => closed.push(id),
                Err(error) => refused.push(json!({"id": id, "error": error.message})),
            }
        }
        Ok(json!({"closed": closed, "refused": refused}))
    });
    let body = body.await?;
    state.store.record_annotation();
    Ok(Json(body))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AssigneeRequest {
    assignee: Option<String>,
}

pub(super) async fn set_assignee(
    State(state): State<ApiState>,
    Extension(user): Extension<UserName>,
    id: IdPath,
    request: Body<AssigneeRequest>,
) -> Result<Json<Value>, ApiError> {
    let assignee = normalize_text("assignee", request?.0.assignee, UserName::MAX_CHARACTERS)?;
    let actions = vec![Action::Assign { assignee }];
    annotate_incident(state, IncidentId::from_path(id)?, user, |_, _| {
        Ok(Ok(actions))
    })
    .await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoteRequest {
    text: String,
}

pub(super) async fn add_note(
    State(state): State<ApiState>,
    Extension(user): Extension<UserName>,
    id: IdPath,
    request: Body<NoteRequest>,
) -> Result<Json<Value>, ApiError> {
    let text = normalize_text("text", Some(request?.0.text), MAX_NOTE_CHARACTERS)?
        .ok_or_else(|| ApiError::bad_request("text is empty"))?;
    let actions = vec![Action::AddNote { text }];
    annotate_incident(state, IncidentId::from_path(id)?, user, |_, _| {
        Ok(Ok(actions))
    })
    .await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MuteRequest {
    rule: String,
    until: Option<Timestamp>,
}

pub(super) async fn set_mute(
    State(state): State<ApiState>,
    Extension(user): Extension<UserName>,
    id: IdPath,
    request: Body<MuteRequest>,
) -> Result<Json<Value>, ApiError> {
    let Json(MuteRequest { rule, until }) = request?;
    if let Some(until) = until.filter(|until| *until <= read_clock()) {
        return Err(ApiError::bad_request(format!(
            "until must be in the future, but is {until}"
        )));
    }
    annotate_incident(
        state,
        IncidentId::from_path(id)?,
        user,
        move |connection, incident| {
            if !incident.rules.contains(&rule) {
                let message = format!("rule must be one of {:?}, but is {rule:?}", incident.rules);
                return Ok(Err(ApiError::bad_request(message)));
            }
            let entity = incident.entity.clone();
            Ok(Ok(vec![Action::Mute {
                entity,
                original_rule: triage::find_original_rule(connection, incident, &rule)?,
                rule,
                since: None,
                until,
            }]))
        },
    )
    .await
}

pub(super) async fn list_mutes(State(state): State<ApiState>) -> Result<Json<Value>, ApiError> {
    let mutes =
        (state.store).read(|connection| annotations::list_active_mutes(connection, read_clock()));
    Ok(Json(json!({"mutes": mutes.await?})))
}
