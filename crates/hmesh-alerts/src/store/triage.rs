//! Derives an incident's state and assignee from its alerts, its activity and its annotations.

use std::collections::BTreeSet;

use hmesh_verdict::alert::{Alert, Timestamp};
use rusqlite::{Connection, Result};

use super::StoredAlert;
use super::annotations::{list_annotations, list_entity_mutes};
use super::columns::get_document;
use crate::annotation::{Action, Annotation, CloseScope};
use crate::incident::{AlertFlag, Incident, IncidentState, get_level_rank, list_alert_flags};

/// Bounds the size of an annotation, which must fit one log entry.
const MAX_SCOPE_LIST_LENGTH: usize = 32;

/// Whether the latest of `mutes` that precedes the decision of `alert` covers it.
pub fn is_muted(mutes: &[Annotation], alert: &Alert) -> bool {
    let alert_rule = alert.original_rule.as_ref().unwrap_or(&alert.rule);
    let period = mutes.iter().rev().find_map(|mute| match &mute.action {
        Action::Mute {
            rule,
            original_rule,
            since,
            until,
            ..
        } if original_rule.as_ref().unwrap_or(rule) == alert_rule => {
            let start = since.unwrap_or(mute.time);
            (start <= alert.detected_at).then(|| until.map(|until| start..until))
        }
        _ => None,
    });
    period.flatten().is_some_and(|period| {
        alert.event_time < period.end
            && (period.contains(&alert.detected_at) || period.contains(&alert.event_time))
    })
}

/// Returns the latest open or acknowledged state that no later close has ended. A close ends the
/// states of its alerts, and of those that earlier closes had together with them, but not the state of
/// an incident that has joined since.
fn find_unclosed_state(annotations: &[Annotation]) -> Option<IncidentState> {
    let mut states = Vec::<(&String, _)>::new();
    // Disjoint sets of alerts that were in one incident.
    let mut groups = Vec::<BTreeSet<&String>>::new();
    for annotation in annotations {
        if let Action::SetState { state, scope, .. } = &annotation.action {
            let mut group = BTreeSet::from([&annotation.alert_id]);
            group.extend(scope.iter().flat_map(|scope| &scope.alert_ids));
            let overlapping =
                Vec::from_iter(groups.extract_if(.., |other| !other.is_disjoint(&group)));
            for mut other in overlapping {
                if other.len() > group.len() {
                    std::mem::swap(&mut other, &mut group);
                }
                group.extend(other);
            }
            states.retain(|(alert_id, _)| !group.contains(alert_id));
            groups.push(group);
            if *state != IncidentState::Closed {
                states.push((&annotation.alert_id, *state));
            }
        }
    }
    states.pop().map(|(_, state)| state)
}

/// Returns the union of the scopes of `annotations`, with the `since` of the last.
fn merge_scopes(annotations: &[Annotation]) -> CloseScope {
    let mut merged = CloseScope::default();
    for annotation in annotations {
        if let Action::SetState {
            scope: Some(scope), ..
        } = annotation.action.clone()
        {
            merged.alert_ids.extend(scope.alert_ids);
            merged.sites.extend(scope.sites);
            merged.detection_rules.extend(scope.detection_rules);
            merged.since = scope.since;
        }
    }
    merged
}

/// Sets the fields of `incident` that depend on annotations.
pub fn apply_annotations(connection: &Connection, incident: &mut Incident) -> Result<()> {
    let annotations = list_annotations(connection, incident.id)?;
    let mut scope = merge_scopes(&annotations);
    let (mut chosen_state, mut close_reason) = (None, None);
    incident.assignee = None;
    let unclosed_state = find_unclosed_state(&annotations);
    for annotation in annotations {
        match annotation.action {
            Action::SetState { state, reason, .. } => {
                (chosen_state, close_reason) = (Some(state), reason)
            }
            Action::Assign { assignee } => incident.assignee = assignee,
            _ => {}
        }
    }
    let previous_reason = incident.reopen_reason.take();
    incident.muted = false;
    incident.state = match unclosed_state.or(chosen_state) {
        Some(IncidentState::Closed) => {
            incident.reopen_reason =
                find_reopen_reason(connection, incident, previous_reason, &mut scope)?;
            match incident.reopen_reason {
                Some(_) => IncidentState::Open,
                None => IncidentState::Closed,
            }
        }
        Some(state) => state,
        None if are_all_alerts_muted(connection, incident)? => {
            incident.muted = true;
            IncidentState::Closed
        }
        None => IncidentState::Open,
    };
    incident.close_reason = close_reason.filter(|_| incident.state == IncidentState::Closed);
    Ok(())
}

const SELECT_ALERTS: &str = "SELECT document, id FROM alerts
    WHERE incident = ? AND withdrawn_sequence = 0 ORDER BY sequence";

/// Whether any listed alert of `incident` has `flag`.
pub fn has_flagged_alert(
    connection: &Connection,
    incident: &Incident,
    flag: AlertFlag,
) -> Result<bool> {
    let mut select = connection.prepare_cached(SELECT_ALERTS)?;
    for stored in select.query_map([incident.id], get_document::<StoredAlert>)? {
        if list_alert_flags(&stored?).contains(&flag) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// An incident's last close, with its unmuted alerts.
pub struct Close {
    pub time: Timestamp,
    /// The latest closed alert of the highest level. It represents the incident in a message.
    pub main_sequence: i64,
    /// The alerts that have joined since.
    pub later_alerts: Vec<Alert>,
}

/// Returns `None` if `incident` has never been closed, or if all its closed alerts are muted.
pub fn find_last_close(connection: &Connection, incident: &Incident) -> Result<Option<Close>> {
    let annotations = list_annotations(connection, incident.id)?;
    let scope = merge_scopes(&annotations);
    let is_close = |annotation: &&Annotation| {
        matches!(annotation.action, Action::SetState { scope: Some(_), .. })
    };
    let time = annotations.iter().rfind(is_close).map(|close| close.time);
    let (mut main, mut later_alerts) = (None, Vec::new());
    let mut select = connection.prepare_cached("SELECT document FROM alerts WHERE incident = ? AND withdrawn_sequence = 0 AND is_forwarded")?;
    for stored in select.query_map([incident.id], get_document)? {
        let StoredAlert {
            sequence, alert, ..
        } = stored?;
        if scope.alert_ids.contains(&alert.id) {
            let rank = get_level_rank(&alert.level);
            main = main.max(Some((rank, alert.event_time, alert.id, sequence)));
        } else {
            later_alerts.push(alert);
        }
    }
    Ok(time.zip(main).map(|(time, (.., main_sequence))| Close {
        time,
        main_sequence,
        later_alerts,
    }))
}

fn are_all_alerts_muted(connection: &Connection, incident: &Incident) -> Result<bool> {
    let mutes = list_entity_mutes(connection, &incident.entity)?;
    if mutes.is_empty() {
        return Ok(false);
    }
    let mut select = connection.prepare_cached(SELECT_ALERTS)?;
    for stored in select.query_map([incident.id], get_document::<StoredAlert>)? {
        if !is_muted(&mutes, &stored?.alert) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Names an alert, site or detection rule of `incident` that is outside `scope`. A muted or
/// retroactive alert is no reason, and neither is its evidence, unless that is `previous_reason`.
fn find_reopen_reason(
    connection: &Connection,
    incident: &Incident,
    previous_reason: Option<String>,
    scope: &mut CloseScope,
) -> Result<Option<String>> {
    let previous_reason = previous_reason
        .filter(|previous| iter_new_activity(incident, scope).any(|reason| reason == *previous));
    let mutes = list_entity_mutes(connection, &incident.entity)?;
    let mut select = connection.prepare_cached(SELECT_ALERTS)?;
    let mut rows = select.query([incident.id])?;
    while let Some(row) = rows.next()? {
        if scope.alert_ids.contains(row.get_ref(1)?.as_str()?) {
            continue;
        }
        let alert = get_document::<StoredAlert>(row)?.alert;
        if !alert.retroactive && !is_muted(&mutes, &alert) {
            return Ok(Some(format!("new alert of rule {}", alert.rule)));
        }
        for item in alert.evidence {
            let rules = item.list_matches().into_iter().map(|item| item.rule);
            scope.detection_rules.extend(rules);
            scope.sites.insert(item.site);
        }
    }
    Ok(previous_reason.or_else(|| iter_new_activity(incident, scope).next()))
}

/// Describes each site and detection rule of the events of `incident` that is outside `scope`.
fn iter_new_activity(incident: &Incident, scope: &CloseScope) -> impl Iterator<Item = String> {
    incident.activity.iter().flat_map(move |(site, activity)| {
        let recent = (activity.last_event_times.iter()).filter(|(_, time)| **time >= scope.since);
        recent.filter_map(move |(rule, _)| {
            if !scope.sites.contains(site) {
                return Some(format!("new site {site}"));
            }
            let original = incident.original_detection_rules.get(rule).unwrap_or(rule);
            (!scope.detection_rules.contains(rule) && !scope.detection_rules.contains(original))
                .then(|| format!("new detection rule {rule} in {site}"))
        })
    })
}

/// Returns the actions that set the state of `incident`. Closing a large one takes several.
pub fn build_state_actions(
    connection: &Connection,
    incident: &Incident,
    state: IncidentState,
    reason: Option<String>,
    since: Timestamp,
) -> Result<Vec<Action>> {
    let build_action = |scope| Action::SetState {
        state,
        reason: reason.clone(),
        scope,
    };
    if state != IncidentState::Closed {
        return Ok(vec![build_action(None)]);
    }
    let annotations = list_annotations(connection, incident.id)?;
    let mut alert_ids: BTreeSet<String> = connection
        .prepare_cached(SELECT_ALERTS)?
        .query_map([incident.id], |row| row.get(1))?
        .collect::<Result<_>>()?;
    for annotation in annotations {
        if matches!(annotation.action, Action::SetState { .. }) {
            alert_ids.insert(annotation.alert_id);
        }
    }
    let mut detection_rules = incident.detection_rules.clone();
    detection_rules.extend(incident.original_detection_rules.values().cloned());
    // Earlier closes expire with their alerts, so each close repeats the alerts, sites and rules.
    let mut lists =
        [&alert_ids, &incident.sites, &detection_rules].map(|list| list.iter().cloned().peekable());
    let mut actions = Vec::new();
    while actions.is_empty() || lists.iter_mut().any(|list| list.peek().is_some()) {
        let [alert_ids, sites, detection_rules] =
            (lists.each_mut()).map(|list| list.take(MAX_SCOPE_LIST_LENGTH).collect());
        actions.push(build_action(Some(CloseScope {
            alert_ids,
            sites,
            detection_rules,
            since,
            event_count: Some(incident.event_count),
        })));
    }
    Ok(actions)
}

/// Returns [`Alert::original_rule`] of the last alert of `incident` whose rule is called `rule`.
pub fn find_original_rule(
    connection: &Connection,
    incident: &Incident,
    rule: &str,
) -> Result<Option<String>> {
    let mut select = connection.prepare_cached(SELECT_ALERTS)?;
    let mut original_rule = None;
    for stored in select.query_map([incident.id], get_document::<StoredAlert>)? {
        let alert = stored?.alert;
        if alert.rule == rule {
            original_rule = alert.original_rule;
        }
    }
    Ok(original_rule)
}
