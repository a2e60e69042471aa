//! Which scores an incident keeps off the watchlist.

use hmesh_verdict::alert::Timestamp;
use rusqlite::{Connection, Result};

use super::annotations::{list_annotations, list_entity_mutes};
use super::columns::{Json, get_document};
use crate::annotation::Action;
use crate::incident::{Entity, Incident, IncidentState, get_level_rank};

/// What the current incidents of one entity already show, or what an analyst has dismissed.
#[derive(Default)]
pub struct KnownScores {
    /// The highest level rank of the incidents that are not closed.
    open_rank: Option<usize>,
    /// The rules of closed incidents that are muted, or whose entity has had no event since the close.
    dismissed_rules: Vec<String>,
    /// The other rules of closed incidents.
    pub continued_rules: Vec<String>,
}

impl KnownScores {
    /// Reads the incidents of `entity` whose evidence window is not over at `now`.
    pub fn load(connection: &Connection, entity: &Entity, now: Timestamp) -> Result<Self> {
        let mut known = Self::default();
        let mut select = connection.prepare_cached(
            "SELECT document FROM incidents WHERE entity = ? ORDER BY end_ms DESC",
        )?;
        for incident in select.query_map([Json(entity)], get_document::<Incident>)? {
            let incident = incident?;
            if incident.evidence_window.end <= now {
                break;
            } else if incident.state != IncidentState::Closed {
                known.open_rank = known.open_rank.max(get_level_rank(&incident.level));
                continue;
            }
            let is_over = !has_events_after_close(connection, &incident)?;
            let mutes = list_entity_mutes(connection, entity)?;
            let is_muted = |name: &String| {
                let until = mutes.iter().rev().find_map(|mute| match &mute.action {
                    Action::Mute { rule, until, .. } if rule == name => Some(*until),
                    _ => None,
                });
                until.flatten() > Some(now)
            };
            for rule in incident.rules {
                match is_over || is_muted(&rule) {
                    true => known.dismissed_rules.push(rule),
                    false => known.continued_rules.push(rule),
                }
            }
        }
        Ok(known)
    }

    /// Whether the score under `rule` is known. An alert of a lower level hides no more serious attack.
    pub fn contains(&self, rule: &str, level: &str) -> bool {
        self.open_rank >= get_level_rank(level)
            || self.dismissed_rules.iter().any(|name| name == rule)
    }
}

/// Whether events have arrived since the last close of `incident`. The count reveals those that are dated
/// earlier, and the times those of an entity whose count has reached its limit.
fn has_events_after_close(connection: &Connection, incident: &Incident) -> Result<bool> {
    let annotations = list_annotations(connection, incident.id)?;
    let close = annotations
        .into_iter()
        .rev()
        .find_map(|annotation| match annotation.action {
            Action::SetState { scope, .. } => Some((annotation.time, scope?.event_count)),
            _ => None,
        });
    let mut times =
        (incident.activity.values()).flat_map(|activity| activity.last_event_times.values());
    Ok(close.is_some_and(|(closed_at, event_count)| {
        event_count.is_some_and(|count| count < incident.event_count)
            || times.any(|time| *time > closed_at.max(incident.last_event_time))
    }))
}
