//! Finds the stored annotations that a vessel or the automatic blocks need.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_api::Audience;
use hmesh_identity::{Role, SiteId};
use hmesh_verdict::alert::Alert;
use rusqlite::{Connection, Result, params};

use super::SharingContext;
use super::derived_state::find_derived_state;
use super::vessel_alerts::VesselAlerts;
use crate::annotation::{Action, Annotation};
use crate::incident::Incident;
use crate::mesh_view::SITE_FIELD;
use crate::store::annotations::{compute_id, list_entity_mutes, list_payloads};
use crate::store::columns::{Json, decompress_bytes, get_document};
use crate::store::{StoredAlert, annotation_signers};

/// Stands for the `duration` of a rule without `respond`. Once shared, an annotation outlasts any later `duration`.
const PRESUMED_BLOCK_DURATION_MS: i64 = 24 * 3_600_000;

/// An annotation that a response log should hold.
pub struct Export {
    pub audience: Audience,
    pub expires_at_ms: i64,
    pub payload: Vec<u8>,
    /// The ids of `payload` and of its copies with other anchors. One of them is enough. The first is the
    /// same for every choice of the anchor.
    pub ids: Arc<[[u8; 16]]>,
    /// Whether another process made it, and normally shares it.
    pub is_foreign: bool,
}

/// The highest rowid of an annotation and the highest sequence of an alert that a scan has seen.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Cursor(i64, i64);

/// Selects the annotated incidents that have changed since the cursor `?1`, `?2`, or whose ids are in `?3`.
const SELECT_CHANGED_INCIDENTS: &str = "
    WITH added AS (SELECT incident, alert_id, muted_entity FROM annotations WHERE rowid > ?1)
    SELECT document FROM incidents WHERE id IN (
        SELECT incident FROM added UNION
        SELECT alerts.incident FROM added CROSS JOIN closed_alerts ON anchor_id = added.alert_id
        CROSS JOIN alerts ON id = closed_alerts.alert_id UNION
        SELECT id FROM added CROSS JOIN incidents ON entity = muted_entity UNION
        SELECT id FROM incidents WHERE ?1 > 0 AND last_sequence > ?2 UNION
        SELECT value FROM json_each(?3)
    ) AND (
        EXISTS (SELECT 1 FROM annotations WHERE incident = incidents.id)
        OR EXISTS (SELECT 1 FROM annotations WHERE muted_entity = entity)
        OR EXISTS (SELECT 1 FROM alerts CROSS JOIN closed_alerts ON alert_id = alerts.id
                   WHERE incident = incidents.id)
    )";

/// Returns the exports of what has changed since `cursor` and of the incidents with `changed_ids`, and the
/// next cursor.
pub fn list_exports(
    connection: &Connection,
    context: &SharingContext,
    cursor: Cursor,
    changed_ids: BTreeSet<i64>,
) -> Result<(Vec<Export>, Cursor)> {
    let next_cursor = connection
        .prepare_cached(
            "SELECT (SELECT ifnull(max(rowid), 0) FROM annotations),
                    (SELECT ifnull(max(last_sequence), 0) FROM incidents)",
        )?
        .query_row([], |row| Ok(Cursor(row.get(0)?, row.get(1)?)))?;
    let mut scan = Scan {
        connection,
        context,
        exports: Vec::new(),
    };
    let mut select = connection.prepare_cached(SELECT_CHANGED_INCIDENTS)?;
    let parameters = params![cursor.0, cursor.1, Json(changed_ids)];
    for incident in select.query_map(parameters, get_document::<Incident>)? {
        scan.add_incident(&incident?)?;
    }
    // A mute outlasts the alerts of its incident, which a refilled console then lacks.
    let mut select = connection.prepare_cached(
        "SELECT document FROM annotations WHERE rowid > ? AND muted_entity NOT NULL AND incident IS NULL",
    )?;
    let mut rows = select.query([cursor.0])?;
    while let Some(row) = rows.next()? {
        let payload = decompress_bytes(row.get_ref(0)?.as_bytes()?)?;
        scan.add_annotation(&payload, &Scope::default())?;
    }
    scan.exports
        .retain(|export| export.expires_at_ms > context.unix_ms);
    Ok((scan.exports, next_cursor))
}

/// What the exports of an incident's annotations depend on.
#[derive(Default)]
struct Scope<'a> {
    /// The oldest is first.
    alerts: &'a [Alert],
    /// On a console, the vessels that the incident involves, by name.
    vessels: BTreeMap<&'a String, VesselAlerts<'a>>,
    window_end_ms: i64,
}

struct Scan<'a> {
    connection: &'a Connection,
    context: &'a SharingContext,
    exports: Vec<Export>,
}

impl Scan<'_> {
    fn add_incident(&mut self, incident: &Incident) -> Result<()> {
        let (connection, context) = (self.connection, self.context);
        let payloads = list_payloads(connection, incident.id)?;
        let derived_state = find_derived_state(connection, incident)?;
        if payloads.is_empty() && derived_state.is_none() {
            return Ok(());
        }
        let mut alerts = connection
            .prepare_cached(
                "SELECT document FROM alerts WHERE incident = ? AND withdrawn_sequence = 0",
            )?
            .query_map([incident.id], |row| {
                Ok(get_document::<StoredAlert>(row)?.alert)
            })?
            .collect::<Result<Vec<Alert>>>()?;
        alerts
            .sort_by(|left, right| (left.event_time, &left.id).cmp(&(right.event_time, &right.id)));
        let mut scope = Scope {
            alerts: &alerts,
            vessels: BTreeMap::new(),
            window_end_ms: incident.window.end.0,
        };
        if context.identity.role == Role::Console {
            scope.vessels = VesselAlerts::select_by_name(incident, &alerts, &context.vessel_names);
        }
        let mut needs_groups = derived_state.is_some();
        for payload in payloads {
            needs_groups |= matches!(
                self.add_annotation(&payload, &scope)?,
                Some(Action::SetState { .. } | Action::Assign { .. } | Action::AddNote { .. })
            );
        }
        for (name, vessel) in &scope.vessels {
            let mut payloads = Vec::new();
            if needs_groups {
                payloads.extend(vessel.encode_groups()?);
            }
            let mut end_ms = scope.window_end_ms;
            if let Some(state) = &derived_state {
                let anchor_id = vessel.choose_anchor(None);
                payloads.push(state.encode_copy(anchor_id)?);
                end_ms = end_ms.max(state.annotation.time.0);
            }
            self.exports
                .extend(payloads.into_iter().map(|payload| Export {
                    audience: Audience::Vessel(SiteId::from_name(name)),
                    expires_at_ms: end_ms.saturating_add(context.retention_ms),
                    ids: [compute_id(&payload)].into(),
                    payload,
                    is_foreign: false,
                }));
        }
        Ok(())
    }

    /// Adds the exports of the stored annotation `payload`. Returns its action if this process shares it.
    fn add_annotation(&mut self, payload: &[u8], scope: &Scope) -> Result<Option<Action>> {
        let (connection, context) = (self.connection, self.context);
        let (id, is_console) = (compute_id(payload), context.identity.role == Role::Console);
        let is_foreign =
            annotation_signers::is_foreign(connection, id, context.identity.public_key)?;
        // A node's copy would pass for an action of its own users.
        let annotation = serde_json::from_slice::<Annotation>(payload).ok();
        let Some(annotation) = annotation.filter(|_| is_console || !is_foreign) else {
            return Ok(None);
        };
        let end_ms = match &annotation.action {
            // The end of a mute must outlast the mute that it replaces.
            Action::Mute { entity, .. } => (list_entity_mutes(connection, entity)?.iter())
                .filter_map(|mute| match mute.action {
                    Action::Mute { until, .. } => Some(until?.0),
                    _ => None,
                })
                .fold(0, i64::max),
            Action::SetState { .. }
            | Action::Assign { .. }
            | Action::AddNote { .. }
            | Action::MarkSingleSource { .. }
            | Action::ClearSingleSource => scope.window_end_ms,
            Action::Deliver { .. }
            | Action::Attempt { .. }
            | Action::Reopen { .. }
            | Action::GroupAlerts { .. }
            | Action::InheritState { .. }
            | Action::Unknown => return Ok(None),
        };
        let end_ms = end_ms.max(annotation.time.0);
        let mut add_export = |audience, duration_ms: i64, payload, ids| {
            self.exports.push(Export {
                audience,
                expires_at_ms: end_ms.saturating_add(duration_ms),
                payload,
                ids,
                is_foreign,
            });
        };
        if let Some(duration_ms) = find_block_duration_ms(context, scope.alerts, &annotation) {
            add_export(Audience::Fleet, duration_ms, payload.to_vec(), [id].into());
        }
        let encode_copy = |alert_id: &str| -> Result<Vec<u8>> {
            if alert_id == annotation.alert_id {
                return Ok(payload.to_vec());
            }
            let copy = Annotation {
                alert_id: alert_id.to_owned(),
                ..annotation.clone()
            };
            Ok(Json(copy).encode()?.into_bytes())
        };
        // A mark concerns its alert alone.
        let is_mark = matches!(
            annotation.action,
            Action::MarkSingleSource { .. } | Action::ClearSingleSource
        );
        let mut ids = vec![id];
        if !is_mark && !scope.vessels.is_empty() {
            for alert in scope.alerts {
                ids.push(compute_id(&encode_copy(&alert.id)?));
            }
        }
        let ids = Arc::<[_]>::from(ids);
        let anchor = (scope.alerts.iter()).find(|alert| alert.id == annotation.alert_id);
        for name in &context.vessel_names {
            let copy = match (scope.vessels.get(name), &annotation.action) {
                _ if annotation.vessel.as_ref() == Some(name) => continue,
                (Some(vessel), _) if !is_mark => encode_copy(vessel.choose_anchor(anchor))?,
                (Some(_), _) => payload.to_vec(),
                (None, _) if !is_console => payload.to_vec(),
                // A mute covers its entity on every vessel, whichever incident it was made from.
                (None, Action::Mute { entity, .. })
                    if (entity.get(SITE_FIELD))
                        .is_none_or(|site| site.eq_ignore_ascii_case(name)) =>
                {
                    payload.to_vec()
                }
                (None, _) => continue,
            };
            let audience = Audience::Vessel(SiteId::from_name(name));
            add_export(audience, context.retention_ms, copy, ids.clone());
        }
        Ok(Some(annotation.action))
    }
}

/// Returns the duration of the blocks that `annotation` may suppress or restore.
fn find_block_duration_ms(
    context: &SharingContext,
    alerts: &[Alert],
    annotation: &Annotation,
) -> Option<i64> {
    let (name, original_name) = match &annotation.action {
        Action::Mute {
            rule,
            original_rule,
            ..
        } => (rule, original_rule),
        Action::MarkSingleSource { .. } | Action::ClearSingleSource => {
            let alert = alerts
                .iter()
                .find(|alert| alert.id == annotation.alert_id)?;
            (&alert.rule, &alert.original_rule)
        }
        _ => return None,
    };
    let original_name = original_name.as_ref().unwrap_or(name);
    let rule = (context.rules.rules().iter())
        .find(|rule| rule.definition().original_name == *original_name)?;
    let response = context.rules.get_response(rule.id());
    // A later pack may add `respond` while a shore site reaches no console.
    (response.map(|response| response.duration_ms))
        .or((context.identity.role == Role::Console).then_some(PRESUMED_BLOCK_DURATION_MS))
}
