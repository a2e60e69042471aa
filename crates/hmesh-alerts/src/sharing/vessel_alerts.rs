//! Which alerts of a console's incident a vessel has. They can form several incidents on board.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_verdict::alert::{Alert, Timestamp};
use rusqlite::Result;

use crate::annotation::{Action, Annotation, CONSOLE_USER};
use crate::incident::Incident;
use crate::store::closed_alerts::GROUP_PREFIX;
use crate::store::columns::Json;

/// The alerts in one [`Action::GroupAlerts`]. The remainder has one annotation each, so that a new alert
/// changes no annotation that has been sent.
const GROUP_CHUNK_LENGTH: usize = 16;

/// Both lists have the oldest alert first, and neither is empty.
pub struct VesselAlerts<'a> {
    /// Every alert that the vessel may have. The console stores one verdict of an episode, so the vessel can
    /// have its own verdict of an alert whose evidence does not name it.
    possible: Vec<&'a Alert>,
    /// Those of `possible` that it is most likely to have.
    anchors: Vec<&'a Alert>,
}

/// Whether the stored evidence of `alert` has an event of the site `site_name`.
pub fn has_evidence_from(alert: &Alert, site_name: &str) -> bool {
    alert.evidence.iter().any(|item| item.site == site_name)
}

impl<'a> VesselAlerts<'a> {
    /// Selects from the sorted `alerts` of `incident`, for each of `vessel_names` that it involves.
    pub fn select_by_name(
        incident: &Incident,
        alerts: &'a [Alert],
        vessel_names: &'a [String],
    ) -> BTreeMap<&'a String, Self> {
        // `incident.sites` is bounded.
        let evidence = alerts.iter().flat_map(|alert| &alert.evidence);
        let sites = BTreeSet::from_iter(evidence.map(|item| &item.site).chain(&incident.sites));
        (vessel_names.iter())
            .filter(|name| !alerts.is_empty() && sites.contains(name))
            .map(|name| (name, Self::select_alerts(incident, alerts, name)))
            .collect()
    }

    fn select_alerts(incident: &Incident, alerts: &'a [Alert], vessel_name: &str) -> Self {
        let activity = incident.activity.get(vessel_name);
        let last_time = activity.and_then(|activity| activity.last_event_times.values().max());
        let has_event_since = |time_ms| last_time.is_some_and(|time| time_ms <= time.0);
        // An alert's evidence begins up to one timespan before its window.
        let mut possible = Vec::from_iter(alerts.iter().filter(|alert| {
            has_evidence_from(alert, vessel_name)
                || has_event_since(2 * alert.window.start.0 - alert.window.end.0)
        }));
        if possible.is_empty() {
            possible.push(&alerts[0]);
        }
        let mut anchors = possible.clone();
        anchors.retain(|alert| has_evidence_from(alert, vessel_name));
        if anchors.is_empty() {
            let last = (possible.iter()).rfind(|alert| has_event_since(alert.window.start.0));
            anchors.push(last.unwrap_or(&possible[0]));
        }
        Self { possible, anchors }
    }

    /// Returns the id of the alert that the copy of an annotation on `original` names: the latest that does
    /// not follow `original`, or else the earliest. Release 0.3.3 applies the copy only to that alert's incident.
    pub fn choose_anchor(&self, original: Option<&Alert>) -> &'a str {
        let anchor = self.anchors.iter().rfind(|alert| {
            original.is_none_or(|last| (alert.event_time, &alert.id) <= (last.event_time, &last.id))
        });
        &anchor.unwrap_or(&self.anchors[0]).id
    }

    /// Returns the annotations that tell the vessel that its alerts are one incident ashore.
    pub fn encode_groups(&self) -> Result<Vec<Vec<u8>>> {
        let [first, _, ..] = self.possible[..] else {
            return Ok(Vec::new());
        };
        let chunks = self.possible.chunks_exact(GROUP_CHUNK_LENGTH);
        let remainder = chunks.remainder().chunks(1);
        let encode_chunk = |alerts: &[&Alert]| {
            let annotation = Annotation {
                alert_id: format!("{GROUP_PREFIX}{}", first.id),
                time: Timestamp(0),
                user: CONSOLE_USER.to_owned(),
                vessel: None,
                action: Action::GroupAlerts {
                    alert_ids: alerts.iter().map(|alert| alert.id.clone()).collect(),
                },
            };
            Ok(Json(annotation).encode()?.into_bytes())
        };
        chunks.chain(remainder).map(encode_chunk).collect()
    }
}
