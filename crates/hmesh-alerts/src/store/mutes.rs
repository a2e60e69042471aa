//! Which alerts the mutes of an entity cover, and when a mute has ended.

use std::ops::Range;

use hmesh_verdict::alert::{Alert, Timestamp};

use super::StoredAlert;
use crate::annotation::{Action, Annotation};
use crate::incident::Incident;

/// Iterates over the start and `until` of those of `mutes` that concern the rule of `alert`, the oldest first.
fn iter_changes(
    mutes: &[Annotation],
    alert: &Alert,
) -> impl DoubleEndedIterator<Item = (Timestamp, Option<Timestamp>)> {
    let alert_rule = alert.original_rule.as_ref().unwrap_or(&alert.rule);
    mutes.iter().filter_map(move |mute| match &mute.action {
        Action::Mute {
            rule,
            original_rule,
            since,
            until,
            ..
        } if original_rule.as_ref().unwrap_or(rule) == alert_rule => {
            Some((since.unwrap_or(mute.time), *until))
        }
        _ => None,
    })
}

/// Returns the period of the latest of `mutes` that precedes `decided_at`, shortened by a later unmute.
fn find_period(
    mutes: &[Annotation],
    alert: &Alert,
    decided_at: Timestamp,
) -> Option<Range<Timestamp>> {
    let mut unmuted_at = None;
    for (start, until) in iter_changes(mutes, alert).rev() {
        if start <= decided_at {
            return until.map(|until| start..unmuted_at.map_or(until, |time| until.min(time)));
        }
        unmuted_at = until.is_none().then_some(start);
    }
    None
}

fn covers_decision(mutes: &[Annotation], alert: &Alert, decided_at: Timestamp) -> bool {
    find_period(mutes, alert, decided_at).is_some_and(|period| {
        alert.event_time < period.end
            && (period.contains(&decided_at) || period.contains(&alert.event_time))
    })
}

/// Whether the latest of `mutes` that precedes the verdict of `alert` covers it.
pub fn is_muted(mutes: &[Annotation], alert: &Alert) -> bool {
    covers_decision(mutes, alert, alert.detected_at)
}

/// Like [`is_muted`] for the episode's first verdict, so that the order of arrival does not matter.
pub fn is_episode_muted(mutes: &[Annotation], stored: &StoredAlert) -> bool {
    covers_decision(mutes, &stored.alert, stored.get_first_decision())
}

/// Returns the end of the last mute of the rule of `alert`, if `incident` has had an event since, or else the
/// end of the last one after which a success began before the next. The episode raises no second alert, so only
/// the incident can show that event.
pub fn find_outlasted_end(
    mutes: &[Annotation],
    alert: &Alert,
    incident: &Incident,
) -> Option<Timestamp> {
    let (mut end, mut outlasted_end) = (None::<Timestamp>, None);
    for (start, until) in iter_changes(mutes, alert) {
        let has_success = |end: &Timestamp| {
            (incident.successes.values()).any(|time| (*end..start).contains(time))
        };
        outlasted_end = end.filter(has_success).or(outlasted_end);
        end = until.or(end.map(|end| end.min(start)));
    }
    let activities = incident.activity.values();
    let mut times = activities.flat_map(|activity| activity.last_event_times.values());
    (end.filter(|end| times.any(|time| time >= end))).or(outlasted_end)
}
