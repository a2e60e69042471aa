//! Chains: the incidents that are linked because an alert of one lists the evidence of an alert of another.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_verdict::alert::{Alert, Timestamp};
use rusqlite::{Connection, Result};
use serde::Serialize;

use super::columns::get_document;
use crate::incident::{Entity, Incident, IncidentState};

/// A longer chain is cut to the incidents that are nearest to the requested one.
const MAX_CHAIN_LENGTH: usize = 64;

/// One incident of a chain.
#[derive(Serialize)]
pub struct ChainItem {
    stable_id: String,
    entity: Entity,
    title: String,
    level: String,
    state: IncidentState,
    first_event_time: Timestamp,
    /// The `stable_id` of each incident of the chain whose evidence it lists.
    follows: Vec<String>,
}

/// Records the alerts whose evidence `alert`, which is stored under `sequence`, lists.
pub fn insert_links(transaction: &Connection, sequence: i64, alert: &Alert) -> Result<()> {
    let followed_ids = alert.evidence.iter().flat_map(|item| &item.evidence_of);
    for followed_id in BTreeSet::from_iter(followed_ids) {
        transaction
            .prepare_cached("INSERT OR IGNORE INTO alert_links VALUES (?, ?)")?
            .execute((sequence, followed_id))?;
    }
    Ok(())
}

/// Returns the links of the incident `id`, each as the ids of the followed incident and of its follower.
fn list_links(connection: &Connection, id: i64) -> Result<Vec<(i64, i64)>> {
    let select = |side| {
        format!(
            "SELECT followed.incident, follower.incident FROM alert_links
             JOIN alerts AS follower USING (sequence) JOIN alerts AS followed ON followed.id = followed_id
             WHERE {side}.incident = ?1 AND followed.incident != follower.incident
                 AND followed.withdrawn_sequence = 0 AND follower.withdrawn_sequence = 0"
        )
    };
    let sql = format!(
        "{} UNION {} LIMIT {MAX_CHAIN_LENGTH}",
        select("follower"),
        select("followed")
    );
    (connection.prepare_cached(&sql)?)
        .query_map([id], |row| Ok((row.get(0)?, row.get(1)?)))?
        .collect()
}

/// Returns the chain of the incident `id`, each incident after those that it follows. It is empty if
/// the incident has no link.
pub fn list_chain(connection: &Connection, id: i64) -> Result<Vec<ChainItem>> {
    let (mut ids, mut links, mut incidents) = (vec![id], BTreeSet::new(), BTreeMap::new());
    while let Some(&id) = ids.get(incidents.len()) {
        for (followed, follower) in list_links(connection, id)? {
            let other = if followed == id { follower } else { followed };
            if ids.len() < MAX_CHAIN_LENGTH && !ids.contains(&other) {
                ids.push(other);
            }
            links.extend(ids.contains(&other).then_some((follower, followed)));
        }
        if links.is_empty() {
            return Ok(Vec::new());
        }
        let mut select =
            connection.prepare_cached("SELECT document FROM incidents WHERE id = ?")?;
        incidents.insert(id, select.query_row([id], get_document::<Incident>)?);
    }
    let iter_followed = |id: i64| (links.range((id, i64::MIN)..=(id, i64::MAX))).map(|link| link.1);
    ids.sort_by_key(|id| (incidents[id].first_event_time, *id));
    let mut chain = Vec::new();
    while !ids.is_empty() {
        // Incidents merge the alerts of several rules, so they can form a cycle.
        let is_next = |id: &i64| iter_followed(*id).all(|followed| !ids.contains(&followed));
        let id = ids.remove(ids.iter().position(is_next).unwrap_or(0));
        let incident = &incidents[&id];
        chain.push(ChainItem {
            stable_id: incident.stable_id.clone(),
            entity: incident.entity.clone(),
            title: incident.title.clone(),
            level: incident.level.clone(),
            state: incident.state,
            first_event_time: incident.first_event_time,
            follows: Vec::from_iter(iter_followed(id).map(|id| incidents[&id].stable_id.clone())),
        });
    }
    Ok(chain)
}
