//! Keeps incidents up to date with the events that their alerts do not list.
//!
//! An alert holds only the events that first met its condition. In each round the follower asks
//! every site which of the recent incidents' keys have changed, and fetches summaries of only those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use hmesh_api::{EvidenceLookup, Lookup, LookupAnswer};
use hmesh_correlate::RuleSet;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::incident::Incident;
use crate::mesh_view::{MeshView, SITE_FIELD, build_keys, fetch_evidence};
use crate::store::incident_updates;
use crate::store::incidents::{self, RecentIncident};
use crate::{AlertStore, StoreError};

const ROUND_INTERVAL: Duration = Duration::from_secs(8);
/// The most incidents that one round updates, and the most minor ones besides. The others wait.
const INCIDENTS_PER_ROUND: [usize; 2] = [512, 128];
/// The incidents whose lookups share each site's packets, and whose answers share a transaction. New alerts
/// wait for one such transaction.
const INCIDENTS_PER_BATCH: usize = 8;
const MAX_FACTS_PER_KEY: usize = 8192;
/// The newest events supply the values that no rule of the entity counts, which the samples may lack.
const MAX_DESCRIBED_EVENTS: usize = 16;

/// What the follower knows of one site.
struct SiteProgress {
    asked_at: Instant,
    /// Incidents with a higher `last_sequence` have not been queued for this site.
    last_sequence: i64,
    /// The ids of the incidents that may lack some of its events, and since when.
    outdated: BTreeMap<i64, Instant>,
}

/// Follows the incidents of `store`. It never completes.
pub async fn run_follower(store: AlertStore, mesh: Arc<dyn MeshView>) {
    let mut progress_by_site = BTreeMap::new();
    loop {
        tokio::time::sleep(ROUND_INTERVAL).await;
        store.wait_for_reader().await;
        if let Err(error) = run_round(&store, &*mesh, &mut progress_by_site).await {
            tracing::warn!(%error, "cannot update the incidents");
        }
    }
}

async fn run_round(
    store: &AlertStore,
    mesh: &dyn MeshView,
    progress_by_site: &mut BTreeMap<String, SiteProgress>,
) -> Result<(), StoreError> {
    let recent = store.read(incidents::list_recent).await?;
    let sites = mesh.get_fleet().await;
    progress_by_site.retain(|site, _| sites.iter().any(|report| report.site == *site));
    for report in sites {
        progress_by_site.entry(report.site).or_insert(SiteProgress {
            asked_at: Instant::now(),
            last_sequence: 0,
            outdated: BTreeMap::new(),
        });
    }
    let (rules, incidents) = (mesh.get_rules(), recent.clone());
    let keys = tokio::task::spawn_blocking(move || hash_keys(&rules, &incidents));
    let keys = keys.await.map_err(std::io::Error::from)?;
    let queries = (progress_by_site.iter_mut())
        .map(|(site, progress)| progress.fetch_changes(mesh, site, &recent, &keys));
    let has_answered = join_all(queries).await;

    let mut queues = [Vec::new(), Vec::new()];
    for incident in recent.iter() {
        let (times, sites): (Vec<Instant>, Vec<String>) = (progress_by_site.iter())
            .zip(&has_answered)
            .filter(|(_, has_answered)| **has_answered)
            .filter_map(|((site, progress), _)| {
                Some((*progress.outdated.get(&incident.id)?, site.clone()))
            })
            .unzip();
        if let Some(since) = times.into_iter().min() {
            queues[usize::from(incident.is_minor)].push((since, incident.id, sites));
        }
    }
    let due = store.read(move |connection| {
        let mut due = Vec::new();
        for (mut queue, limit) in queues.into_iter().zip(INCIDENTS_PER_ROUND) {
            queue.sort();
            for (_, id, sites) in queue.into_iter().take(limit) {
                due.extend(
                    incidents::find_incident(connection, id)?.map(|incident| (incident, sites)),
                );
            }
        }
        Ok(due)
    });
    let due = due.await?;
    // Whatever stays unanswered returns to the end of the queue.
    for (site, progress) in progress_by_site.iter_mut() {
        for (incident, _) in due
            .iter()
            .filter(|(_, sites)| sites.binary_search(site).is_ok())
        {
            progress.outdated.insert(incident.id, Instant::now());
        }
    }
    for (id, site) in update_incidents(store, mesh, due).await? {
        if let Some(progress) = progress_by_site.get_mut(&site) {
            progress.outdated.remove(&id);
        }
    }
    Ok(())
}

/// Returns the hashes of the keys of each of `incidents`.
fn hash_keys(rules: &RuleSet, incidents: &[RecentIncident]) -> Vec<Vec<u32>> {
    let hash_entity_keys = |RecentIncident { entity, .. }: &RecentIncident| {
        let site = entity.get(SITE_FIELD).map_or("", String::as_str);
        (build_keys(rules, entity, site).iter())
            .map(|key| key.get_hash() as u32)
            .collect()
    };
    incidents.iter().map(hash_entity_keys).collect()
}

impl SiteProgress {
    /// Adds the new and the changed incidents to `outdated`. Returns whether `site` answered.
    async fn fetch_changes(
        &mut self,
        mesh: &dyn MeshView,
        site: &str,
        recent: &[RecentIncident],
        key_hashes: &[Vec<u32>],
    ) -> bool {
        let relevant = Vec::from_iter(recent.iter().zip(key_hashes).filter(|(incident, _)| {
            (incident.entity.get(SITE_FIELD)).is_none_or(|name| name.eq_ignore_ascii_case(site))
        }));
        if relevant.is_empty() {
            return false;
        }
        let asked_at = Instant::now();
        let lookup = Lookup::Changes {
            key_hashes: relevant
                .iter()
                .flat_map(|(_, hashes)| *hashes)
                .copied()
                .collect(),
            age_ms: (asked_at - self.asked_at).as_millis() as i64,
        };
        let Some(LookupAnswer::Changes(changed)) = mesh.send_lookup(site, None, lookup).await
        else {
            return false;
        };
        self.asked_at = asked_at;
        let changed = BTreeSet::from_iter(changed);
        let outdated = relevant.into_iter().filter_map(|(incident, hashes)| {
            let is_outdated = incident.last_sequence > self.last_sequence
                || hashes.iter().any(|hash| changed.contains(hash));
            let since = self.outdated.get(&incident.id).copied();
            Some((incident.id, since.or(is_outdated.then_some(asked_at))?))
        });
        self.outdated = outdated.collect();
        let sequences = recent.iter().map(|incident| incident.last_sequence);
        self.last_sequence = sequences.fold(self.last_sequence, i64::max);
        true
    }
}

/// Adds to each incident the events of its sites. Returns the ids and sites that were answered.
pub async fn update_incidents(
    store: &AlertStore,
    mesh: &dyn MeshView,
    outdated: Vec<(Incident, Vec<String>)>,
) -> Result<Vec<(i64, String)>, StoreError> {
    let rules = &mesh.get_rules();
    // Skipping a site after its first failure keeps it from prolonging the round.
    let silent_sites = &Mutex::new(BTreeSet::new());
    let mut requests = outdated
        .into_iter()
        .map(|(incident, mut sites)| async move {
            sites.retain(|site| !silent_sites.lock().contains(site));
            let lookups = sites.iter().map(|site| {
                let lookup = EvidenceLookup {
                    keys: build_keys(rules, &incident.entity, site),
                    times: incident.evidence_window.start.0 + 1..incident.evidence_window.end.0,
                    max_facts: MAX_FACTS_PER_KEY,
                    returns_facts: false,
                    before: None,
                    max_events: MAX_DESCRIBED_EVENTS,
                };
                fetch_evidence(mesh, site, lookup)
            });
            let replies = join_all(lookups).await;
            let mut answers = Vec::new();
            for (site, reply) in sites.into_iter().zip(replies) {
                match reply {
                    Some(evidence) => answers.push((site, evidence)),
                    None => drop(silent_sites.lock().insert(site)),
                }
            }
            (incident.id, answers)
        });
    let mut answered = Vec::new();
    while requests.len() > 0 {
        let mut batch = join_all(requests.by_ref().take(INCIDENTS_PER_BATCH)).await;
        batch.retain_mut(|(id, answers)| {
            answered.extend(answers.iter().map(|(site, _)| (*id, site.clone())));
            answers.retain(|(_, evidence)| evidence.event_count > 0);
            !answers.is_empty()
        });
        if batch.is_empty() {
            continue;
        }
        let rules = rules.clone();
        let update = store.write(move |transaction| {
            let mut ids = Vec::new();
            for (id, answers) in batch {
                if let Some(incident) = incidents::find_incident(transaction, id)? {
                    ids.push(incident.id);
                    incident_updates::add_site_evidence(transaction, &incident, answers, &rules)?;
                }
            }
            Ok(ids)
        });
        store.record_followed_incidents(update.await?);
    }
    Ok(answered)
}
