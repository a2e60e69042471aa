//! Derives an incident's state and assignee from its alerts, its activity and its annotations.

use std::collections::BTreeSet;

use hmesh_correlate::RuleSet;
use hmesh_verdict::alert::{Alert, Timestamp};
use rusqlite::{Connection, Result};

use super::annotations::{find_anchor, insert_row, list_annotations, list_entity_mutes};
use super::columns::{Json, get_document};
use super::mutes::{find_outlasted_end, is_episode_muted};
use super::{StoredAlert, read_clock};
use crate::annotation::{Action, Annotation, CONSOLE_USER, CloseScope, StateBasis};
use crate::incident::{
    AlertFlag, Incident, IncidentState, get_level_rank, list_alert_flags, list_targets,
};

/// Bounds the size of an annotation, which must fit one log entry.
const MAX_SCOPE_LIST_LENGTH: usize = 32;
/// The start of the only `reopen_reason` that a later mute can undo.
const ENDED_MUTE_REASON: &str = "events after the end of the mute";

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
            merged.successes = scope.successes.map(|mut successes| {
                successes.append(&mut merged.successes.take().unwrap_or_default());
                successes
            });
            merged.since = scope.since;
        }
    }
    merged
}

/// Whether `mutes` cover an alert of `incident` that is outside `scope`.
fn has_unclosed_muted_alert(
    connection: &Connection,
    incident: &Incident,
    scope: &CloseScope,
    mutes: &[Annotation],
) -> Result<bool> {
    let mut select = connection.prepare_cached(SELECT_ALERTS)?;
    for stored in select.query_map([incident.id], get_document::<StoredAlert>)? {
        let stored = stored?;
        if !scope.alert_ids.contains(&stored.alert.id) && is_episode_muted(mutes, &stored) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the newest state and reason that a console has derived, unless a state follows its basis, or a mute
/// that may affect the reopening. No basis includes a crew's mutes.
fn find_inherited_state(
    connection: &Connection,
    incident: &Incident,
    annotations: &[Annotation],
    scope: &CloseScope,
) -> Result<Option<(IncidentState, Option<String>)>> {
    let inherited = annotations
        .iter()
        .filter_map(|annotation| match &annotation.action {
            Action::InheritState {
                state,
                reason,
                basis,
            } => Some((basis, *state, reason)),
            _ => None,
        });
    let Some((basis, state, reason)) = inherited.max_by_key(|(basis, ..)| *basis) else {
        return Ok(None);
    };
    let mutes = list_entity_mutes(connection, &incident.entity)?;
    let current = StateBasis::from_annotations(annotations, &mutes);
    let is_undone_by_mute = current.last_mute_time > basis.last_mute_time
        && ((reason.as_ref()).is_some_and(|reason| reason.starts_with(ENDED_MUTE_REASON))
            || has_unclosed_muted_alert(connection, incident, scope, &mutes)?);
    let is_current = current.last_state_time <= basis.last_state_time && !is_undone_by_mute;
    Ok(is_current.then(|| (state, reason.clone())))
}

/// Sets the fields of `incident` that depend on annotations.
pub fn apply_annotations(connection: &Connection, incident: &mut Incident) -> Result<()> {
    let annotations = list_annotations(connection, incident.id)?;
    let mut scope = merge_scopes(&annotations);
    if scope.successes.is_none() {
        let closed_at = find_close_time(&annotations);
        let earlier = (incident.successes.iter()).filter(|(_, time)| Some(**time) < closed_at);
        scope.successes = Some(earlier.map(|(target, _)| target.clone()).collect());
    }
    let (mut chosen_state, mut close_reason) = (None, None);
    let mut recorded_reasons = BTreeSet::new();
    incident.assignee = None;
    let unclosed_state = find_unclosed_state(&annotations);
    let inherited_state = find_inherited_state(connection, incident, &annotations, &scope)?;
    for annotation in annotations {
        match annotation.action {
            Action::SetState { state, reason, .. } => {
                (chosen_state, close_reason) = (Some(state), reason)
            }
            Action::Assign { assignee } => incident.assignee = assignee,
            Action::Reopen { reason } => drop(recorded_reasons.insert(reason)),
            _ => {}
        }
    }
    let previous_reason = incident.reopen_reason.take();
    incident.muted = false;
    match unclosed_state.or(chosen_state) {
        Some(IncidentState::Closed) => {
            let earlier_reason = iter_new_activity(incident, &scope).find(|reason| {
                recorded_reasons.contains(reason) || Some(reason) == previous_reason.as_ref()
            });
            incident.reopen_reason = find_new_alert(connection, incident, &mut scope)?;
            if incident.reopen_reason.is_none() {
                incident.reopen_reason =
                    earlier_reason.or_else(|| iter_new_activity(incident, &scope).next());
                record_reopening(connection, incident, &recorded_reasons)?;
            }
            incident.state = match incident.reopen_reason {
                Some(_) => IncidentState::Open,
                None => IncidentState::Closed,
            };
        }
        Some(state) => incident.state = state,
        None => apply_mutes(connection, incident)?,
    }
    if let Some((state, reason)) = inherited_state.filter(|(state, _)| *state != incident.state) {
        (incident.state, incident.reopen_reason, incident.muted) = (state, reason, false);
    }
    incident.close_reason = close_reason.filter(|_| incident.state == IncidentState::Closed);
    Ok(())
}

pub const SELECT_ALERTS: &str = "SELECT document, id FROM alerts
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

/// Lowers the time of each success of `incident` to that in its alerts' evidence. A site may describe only
/// the newest events, and a close of release 0.3.3 covers a success by its time. Returns the targets of the
/// successes in that evidence.
pub fn backdate_successes(
    connection: &Connection,
    incident: &mut Incident,
    rules: &RuleSet,
) -> Result<BTreeSet<String>> {
    let mut targets = BTreeSet::new();
    let mut select = connection.prepare_cached(SELECT_ALERTS)?;
    for stored in select.query_map([incident.id], get_document::<StoredAlert>)? {
        for item in stored?.alert.evidence {
            if !(item.list_matches().iter()).any(|item| rules.pack().is_success_rule(&item.rule)) {
                continue;
            }
            for target in list_targets(&item.site, &item.host, &item.fields) {
                targets.insert(target.clone());
                (incident.successes.entry(target)).and_modify(|time| *time = item.time.min(*time));
            }
        }
    }
    Ok(targets)
}

/// What an incident was last closed by: a user, or a mute that has ended.
pub struct Close {
    pub time: Timestamp,
    /// The latest closed alert of the highest level. It represents the incident in a message.
    pub main_sequence: i64,
    /// The alerts that have joined since, other than muted and retroactive ones.
    pub later_alerts: Vec<Alert>,
}

/// Returns `None` if `incident` has never been closed, or if all its closed alerts are still muted.
pub fn find_last_close(connection: &Connection, incident: &Incident) -> Result<Option<Close>> {
    let annotations = list_annotations(connection, incident.id)?;
    let mutes = list_entity_mutes(connection, &incident.entity)?;
    let scope = merge_scopes(&annotations);
    let mut time = find_close_time(&annotations);
    let (mut main, mut later_alerts) = (None, Vec::new());
    let mut select = connection.prepare_cached(
        "SELECT document, is_forwarded FROM alerts WHERE incident = ? AND withdrawn_sequence = 0",
    )?;
    for row in select.query_map([incident.id], |row| Ok((get_document(row)?, row.get(1)?)))? {
        let (stored, is_forwarded): (StoredAlert, bool) = row?;
        let (alert, is_closed) = (&stored.alert, scope.alert_ids.contains(&stored.alert.id));
        if is_forwarded && !is_closed {
            later_alerts.extend((!stored.alert.retroactive).then_some(stored.alert));
            continue;
        }
        let mute_end = find_outlasted_end(&mutes, alert, incident);
        if is_forwarded || mute_end.is_some() {
            time = time.max(mute_end.filter(|_| !is_closed));
            let rank = get_level_rank(&alert.level);
            main = main.max(Some((
                rank,
                alert.event_time,
                stored.alert.id,
                stored.sequence,
            )));
        }
    }
    Ok(time.zip(main).map(|(time, (.., main_sequence))| Close {
        time,
        main_sequence,
        later_alerts,
    }))
}

fn find_close_time(annotations: &[Annotation]) -> Option<Timestamp> {
    let is_close = |annotation: &&Annotation| {
        matches!(annotation.action, Action::SetState { scope: Some(_), .. })
    };
    annotations.iter().rfind(is_close).map(|close| close.time)
}

/// Returns the latest `event_time` of the alerts of `incident`.
pub fn find_last_alert_time(connection: &Connection, incident: &Incident) -> Result<Timestamp> {
    (connection.prepare_cached("SELECT document FROM alerts WHERE incident = ?")?)
        .query_map([incident.id], get_document::<StoredAlert>)?
        .try_fold(incident.first_event_time, |time, stored| {
            Ok(time.max(stored?.alert.event_time))
        })
}

fn describe_ended_mute(mutes: &[Annotation], alert: &Alert, incident: &Incident) -> Option<String> {
    find_outlasted_end(mutes, alert, incident)
        .map(|_| format!("{ENDED_MUTE_REASON} of rule {}", alert.rule))
}

/// Sets the state of `incident`, which no user has chosen.
fn apply_mutes(connection: &Connection, incident: &mut Incident) -> Result<()> {
    incident.state = IncidentState::Open;
    let mutes = list_entity_mutes(connection, &incident.entity)?;
    if mutes.is_empty() {
        return Ok(());
    }
    let mut reopen_reason = None;
    let mut select = connection.prepare_cached(SELECT_ALERTS)?;
    for stored in select.query_map([incident.id], get_document::<StoredAlert>)? {
        let stored = stored?;
        if !is_episode_muted(&mutes, &stored) {
            return Ok(());
        }
        reopen_reason =
            reopen_reason.or_else(|| describe_ended_mute(&mutes, &stored.alert, incident));
    }
    if reopen_reason.is_none() {
        (incident.state, incident.muted) = (IncidentState::Closed, true);
    }
    incident.reopen_reason = reopen_reason;
    Ok(())
}

/// Stores the `reopen_reason` of `incident` as an annotation, unless it is among `recorded_reasons`.
fn record_reopening(
    connection: &Connection,
    incident: &Incident,
    recorded_reasons: &BTreeSet<String>,
) -> Result<()> {
    let Some(reason) =
        (incident.reopen_reason.clone()).filter(|reason| !recorded_reasons.contains(reason))
    else {
        return Ok(());
    };
    let annotation = Annotation {
        alert_id: find_anchor(connection, incident)?,
        time: read_clock(),
        user: CONSOLE_USER.to_owned(),
        vessel: None,
        action: Action::Reopen { reason },
    };
    insert_row(
        connection,
        &annotation,
        Json(&annotation).encode()?.as_bytes(),
        false,
    )
}

/// Names an alert of `incident` that is outside `scope`. A retroactive alert is no reason, nor a muted one
/// until the mute ends. Their evidence is added to `scope`.
fn find_new_alert(
    connection: &Connection,
    incident: &Incident,
    scope: &mut CloseScope,
) -> Result<Option<String>> {
    let mutes = list_entity_mutes(connection, &incident.entity)?;
    let mut select = connection.prepare_cached(SELECT_ALERTS)?;
    let mut rows = select.query([incident.id])?;
    while let Some(row) = rows.next()? {
        if scope.alert_ids.contains(row.get_ref(1)?.as_str()?) {
            continue;
        }
        let stored = get_document::<StoredAlert>(row)?;
        let reason = match is_episode_muted(&mutes, &stored) {
            true => describe_ended_mute(&mutes, &stored.alert, incident),
            false => Some(format!("new alert of rule {}", stored.alert.rule)),
        };
        if reason.is_some() && !stored.alert.retroactive {
            return Ok(reason);
        }
        for item in stored.alert.evidence {
            let targets = list_targets(&item.site, &item.host, &item.fields).into_iter();
            // A failure against a target does not cover a later success.
            let targets =
                targets.filter(|target| incident.successes.get(target) <= Some(&item.time));
            scope.successes.get_or_insert_default().extend(targets);
            let rules = item.list_matches().into_iter().map(|item| item.rule);
            scope.detection_rules.extend(rules);
            scope.sites.insert(item.site);
        }
    }
    Ok(None)
}

/// Describes each site, detection rule and success of the events of `incident` that is outside `scope`.
fn iter_new_activity(incident: &Incident, scope: &CloseScope) -> impl Iterator<Item = String> {
    let successes = incident.successes.iter().filter(|(target, time)| {
        **time >= scope.since && !scope.successes.iter().any(|known| known.contains(*target))
    });
    let reasons = incident.activity.iter().flat_map(move |(site, activity)| {
        let recent = (activity.last_event_times.iter()).filter(|(_, time)| **time >= scope.since);
        recent.filter_map(move |(rule, _)| {
            if !scope.sites.contains(site) {
                return Some(format!("new site {site}"));
            }
            let original = incident.original_detection_rules.get(rule).unwrap_or(rule);
            (!scope.detection_rules.contains(rule) && !scope.detection_rules.contains(original))
                .then(|| format!("new detection rule {rule} in {site}"))
        })
    });
    reasons.chain(successes.map(|(target, _)| format!("success against new {target}")))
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
    // Earlier closes expire with their alerts, so each close repeats all lists.
    let successes = BTreeSet::from_iter(incident.successes.keys().cloned());
    let mut lists = [&alert_ids, &incident.sites, &detection_rules, &successes]
        .map(|list| list.iter().cloned().peekable());
    let mut actions = Vec::new();
    while actions.is_empty() || lists.iter_mut().any(|list| list.peek().is_some()) {
        let [alert_ids, sites, detection_rules, successes] =
            (lists.each_mut()).map(|list| list.take(MAX_SCOPE_LIST_LENGTH).collect());
        actions.push(build_action(Some(CloseScope {
            alert_ids,
            sites,
            detection_rules,
            successes: Some(successes),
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
