//! Turns the sites' reports into messages about the start and the end of each problem.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hmesh_api::{Problem, SiteReport};
use serde_json::{Map, Value};
use tokio::time::Instant;

use crate::message::{Report, ReportType};
use crate::store::{read_clock, reports};
use crate::{AlertStore, MeshView, StoreError};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// A problem starts or ends when it has been present or absent this long, which exceeds a restart.
const DEBOUNCE_TIME: Duration = Duration::from_secs(20);
/// After its own start, a server may need this long to hear of a connected site.
const FIRST_CONTACT_TIME: Duration = Duration::from_secs(60);
const SILENT_SITE_KIND: &str = "site_silent";

fn build_report(site: &str, problem: &Problem) -> Report {
    let Problem {
        kind,
        node,
        subject,
        ..
    } = problem;
    let hash = blake3::hash(format!("{:?}", (site, kind, node, subject)).as_bytes());
    let (level, title) = match kind.as_str() {
        SILENT_SITE_KIND => ("high", format!("Site {site} is silent")),
        "node_down" => ("medium", format!("Collector {node} of {site} is down")),
        _ => ("medium", format!("Problem {kind} in {site}")),
    };
    let details = [
        ("site", site),
        ("kind", kind),
        ("node", node),
        ("subject", subject),
    ];
    let details = details.into_iter().filter(|(_, text)| !text.is_empty());
    Report {
        r#type: ReportType::FleetProblem,
        id: hex::encode(&hash.as_bytes()[..8]),
        title,
        level: level.to_owned(),
        time: read_clock(),
        details: Map::from_iter(details.map(|(name, text)| (name.to_owned(), text.into()))),
    }
}

/// Whether `sites` show that the problem of `report` is absent, given that they do not list it.
fn is_known_absent(sites: &[SiteReport], report: &Report) -> bool {
    let get_text = |name| report.details.get(name).and_then(Value::as_str);
    let (name, kind) = (get_text("site"), get_text("kind").unwrap_or_default());
    let site = sites.iter().find(|site| Some(&*site.site) == name);
    site.is_some_and(|site| {
        let listed = site
            .health
            .problems
            .iter()
            .filter(|problem| problem.kind == kind);
        let count = site.health.problem_counts.get(kind).copied().unwrap_or(0);
        site.is_retired || site.connected && listed.count() == count as usize
    })
}

#[derive(Default)]
struct ProblemWatcher {
    /// Since when the state of each problem has differed from the reported one.
    changed_at: BTreeMap<String, Instant>,
    /// The problems that this watcher has ended, and not seen since. If one is open again, another console
    /// sees it, and the two would end and start it in turn.
    ended_ids: BTreeSet<String>,
}

impl ProblemWatcher {
    async fn update_problems(
        &mut self,
        store: &AlertStore,
        sites: &[SiteReport],
        is_starting: bool,
    ) -> Result<(), StoreError> {
        let silence = Problem {
            kind: SILENT_SITE_KIND.to_owned(),
            ..Problem::default()
        };
        let present = (sites.iter().filter(|site| !site.is_retired)).flat_map(|site| {
            let is_silent = !site.connected && (site.last_heard_ms.is_some() || !is_starting);
            (site
                .health
                .problems
                .iter()
                .chain(is_silent.then_some(&silence)))
            .map(|problem| build_report(&site.site, problem))
        });
        let mut started = BTreeMap::from_iter(present.map(|report| (report.id.clone(), report)));
        let mut ended = store.read(reports::list_open_problems).await?;
        self.ended_ids.retain(|id| !started.contains_key(id));
        ended.retain(|id, report| {
            started.remove(id).is_none()
                && is_known_absent(sites, report)
                && !self.ended_ids.contains(id)
        });
        let changed = BTreeSet::from_iter(started.keys().chain(ended.keys()));
        self.changed_at.retain(|id, _| changed.contains(id));
        for changes in [&mut started, &mut ended] {
            changes.retain(|id, _| {
                let since = *self
                    .changed_at
                    .entry(id.clone())
                    .or_insert_with(Instant::now);
                since.elapsed() >= DEBOUNCE_TIME && self.changed_at.remove(id).is_some()
            });
        }
        if started.is_empty() && ended.is_empty() {
            return Ok(());
        }
        let ended_ids = Vec::from_iter(ended.keys().cloned());
        let update = store.write(move |transaction| {
            (started.into_values())
                .try_for_each(|report| reports::start_problem(transaction, report))?;
            (ended.into_values())
                .try_for_each(|report| reports::end_problem(transaction, report, read_clock()))
        });
        update.await?;
        self.ended_ids.extend(ended_ids);
        store.advance_revision();
        Ok(())
    }
}

/// Stores a report when a problem of a site starts or ends. It never completes.
pub async fn watch_fleet_problems(store: AlertStore, mesh: Arc<dyn MeshView>) {
    let (mut watcher, started_at) = (ProblemWatcher::default(), Instant::now());
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let (sites, is_starting) = (
            mesh.get_fleet().await,
            started_at.elapsed() < FIRST_CONTACT_TIME,
        );
        if let Err(error) = watcher.update_problems(&store, &sites, is_starting).await {
            tracing::warn!(%error, "cannot store the fleet's problems; retrying");
        }
    }
}
