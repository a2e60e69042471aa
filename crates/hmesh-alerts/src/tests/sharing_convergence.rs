//! A console and its vessels agree on each incident, whatever the history and the order of arrival.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_api::{Audience, SharedAnnotation, SiteEvidence};
use hmesh_identity::{Identity, Role, SiteId};
use hmesh_verdict::alert::{Alert, Timestamp};
use parking_lot::Mutex;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::sharing::{build_context, issue_identity};
use crate::annotation::Action;
use crate::incident::{Incident, IncidentState};
use crate::sharing::SharingProgress;
use crate::store::columns::get_document;
use crate::store::{annotation_updates, annotations, incident_updates, incidents, triage};
use crate::testing::{TIMESPAN_MS, build_alert, submit_alert};
use crate::{AlertStore, AlertStoreOptions, ResponseLogs, SharingContext};

/// By server index. The port has no server here.
const SITES: [&str; 4] = ["office", "vessel-01", "vessel-02", "port-01"];
const CONSOLE: usize = 0;
const VESSEL: usize = 1;
const PORT: usize = 3;
/// The year 2286. A store dates its `Reopen` annotations by the real clock, which must not date any other.
const START_MS: i64 = 10_000_000_000_000;

/// The entries of the response logs that one server has.
struct ServerLogs {
    identity: Arc<Identity>,
    entries: Mutex<Vec<Arc<SharedAnnotation>>>,
}

impl ResponseLogs for ServerLogs {
    fn get_sharing_context(&self) -> Option<SharingContext> {
        None
    }

    fn list_annotations(&self) -> Vec<Arc<SharedAnnotation>> {
        self.entries.lock().clone()
    }

    fn share_annotation(&self, audience: Audience, expires_at_ms: i64, payload: Vec<u8>) -> bool {
        self.entries.lock().push(Arc::new(SharedAnnotation {
            audience,
            signer: self.identity.clone(),
            expires_at_ms,
            payload,
        }));
        true
    }
}

struct Server {
    store: AlertStore,
    logs: ServerLogs,
    progress: SharingProgress,
    _directory: tempfile::TempDir,
}

struct Fleet {
    servers: Vec<Server>,
    /// Increases at each step. It also numbers verdicts and versions.
    clock_ms: i64,
    /// Added to the time of an action. Those that follow it are then 1 ms apart, so concurrent ones tie.
    clock_error_ms: i64,
    /// Whether the vessels get the entries as release 0.3.3 reads them.
    has_old_vessels: bool,
}

/// Returns the verdict of the episode of `user_name` and `window_index`, with evidence of `site_index` alone.
fn build_verdict(user_name: &str, window_index: i64, site_index: usize, time_ms: i64) -> Alert {
    let mut alert = build_alert(user_name, window_index);
    (alert.evidence.iter_mut()).for_each(|item| item.site = SITES[site_index].to_owned());
    alert.detected_at = Timestamp(time_ms);
    alert
}

fn build_note(text: &str) -> Action {
    let text = text.to_owned();
    Action::AddNote { text }
}

fn build_state(state: IncidentState) -> Action {
    let (reason, scope) = (None, None);
    Action::SetState {
        state,
        reason,
        scope,
    }
}

fn build_mute(incident: &Incident, until_ms: Option<i64>) -> Action {
    Action::Mute {
        entity: incident.entity.clone(),
        rule: "login_count".to_owned(),
        original_rule: None,
        since: None,
        until: until_ms.map(Timestamp),
    }
}

impl Fleet {
    fn new() -> Self {
        let open_server = |index: usize| {
            let directory = tempfile::tempdir().unwrap();
            let (role, options) = match index {
                CONSOLE => (Role::Console, AlertStoreOptions::for_console()),
                _ => (
                    Role::Node,
                    AlertStoreOptions::for_node(i64::MAX / 2, u64::MAX),
                ),
            };
            Server {
                store: AlertStore::open(directory.path(), options).unwrap(),
                logs: ServerLogs {
                    identity: issue_identity(SITES[index], role),
                    entries: Mutex::default(),
                },
                progress: SharingProgress::default(),
                _directory: directory,
            }
        };
        Self {
            servers: (0..PORT).map(open_server).collect(),
            clock_ms: START_MS,
            clock_error_ms: 0,
            has_old_vessels: false,
        }
    }

    fn advance_clock(&mut self) -> i64 {
        self.clock_ms += 10_000;
        self.clock_ms
    }

    async fn list_incidents(&self, index: usize) -> Vec<Incident> {
        let incidents = self.servers[index].store.read(|connection| {
            (connection.prepare("SELECT document FROM incidents ORDER BY entity, end_ms")?)
                .query_map([], get_document)?
                .collect()
        });
        incidents.await.unwrap()
    }

    async fn find_incident(&self, index: usize, alert_id: &str) -> Incident {
        let (store, alert_id) = (&self.servers[index].store, alert_id.to_owned());
        let incident =
            store.read(move |connection| incidents::find_incident_by_alert(connection, &alert_id));
        incident.await.unwrap().unwrap()
    }

    /// Stores `alert` on the server `index`. A console also learns of its site's events.
    async fn store_verdict(&mut self, index: usize, alert: Alert) {
        let sequence = self.advance_clock() as u64;
        submit_alert(&self.servers[index].store, sequence, alert.clone());
        let incident = self.find_incident(index, &alert.id).await;
        if index == CONSOLE {
            (self.add_event(incident, &alert.evidence[0].site, alert.event_time.0)).await;
        }
    }

    /// Stores a verdict of `site_index` on the console, and on that site if it is a vessel.
    async fn add_alert(&mut self, window_index: i64, site_index: usize) {
        let alert = build_verdict("ops", window_index, site_index, self.advance_clock());
        if site_index != PORT {
            self.store_verdict(site_index, alert.clone()).await;
        }
        self.store_verdict(CONSOLE, alert).await;
    }

    /// Gives the console's `incident` an event, as the follower does.
    async fn add_event(&self, incident: Incident, site: &str, time_ms: i64) {
        let evidence = SiteEvidence {
            event_count: 1,
            last_times_ms: [("login_failure".to_owned(), time_ms)].into(),
            ..SiteEvidence::default()
        };
        let (store, id, site) = (&self.servers[CONSOLE].store, incident.id, site.to_owned());
        let update = store.write(move |transaction| {
            incident_updates::update_incident(transaction, &incident, |incident| {
                incident.add_evidence(&site, evidence)
            })
        });
        update.await.unwrap();
        store.record_followed_incidents(vec![id]);
    }

    async fn annotate_incident(&mut self, index: usize, incident: Incident, action: Action) {
        let now = Timestamp(self.advance_clock() + self.clock_error_ms);
        let update = self.servers[index].store.write(move |transaction| {
            let since = incident.evidence_window.start;
            let actions = match action {
                Action::SetState { state, .. } => {
                    triage::build_state_actions(transaction, &incident, state, None, since)?
                }
                action => vec![action],
            };
            annotation_updates::annotate_incident(transaction, &incident, "kim", now, actions)
        });
        update.await.unwrap();
    }

    /// Takes `action` on the console's last incident.
    async fn annotate_ashore(&mut self, action: Action) {
        let incident = self.list_incidents(CONSOLE).await.pop().unwrap();
        self.annotate_incident(CONSOLE, incident, action).await;
    }

    /// Gives the server `index` those of its missing entries that `is_delivered` accepts, and runs its sharing.
    async fn share_annotations(&mut self, index: usize, mut is_delivered: impl FnMut() -> bool) {
        let audience = Audience::Vessel(SiteId::from_name(SITES[index]));
        let servers = self.servers.iter();
        let entries = Vec::from_iter(servers.flat_map(|server| server.logs.list_annotations()));
        let version = self.advance_clock() as u64;
        let server = &mut self.servers[index];
        for mut entry in entries {
            if self.has_old_vessels && index != CONSOLE {
                let text = String::from_utf8(entry.payload.clone()).unwrap();
                let text = text
                    .replace("group_alerts", "other")
                    .replace("basis", "other");
                entry = Arc::new(SharedAnnotation {
                    payload: text.into_bytes(),
                    signer: entry.signer.clone(),
                    ..*entry
                });
            }
            let mut held = server.logs.entries.lock();
            let is_held = (held.iter())
                .any(|held| (held.audience, &held.payload) == (entry.audience, &entry.payload));
            if (index == CONSOLE || entry.audience == audience) && !is_held && is_delivered() {
                held.push(entry);
            }
        }
        let mut context = build_context(server.logs.identity.clone());
        context.annotation_version = version;
        context.vessel_names = match index {
            CONSOLE => Vec::from_iter(SITES[VESSEL..PORT].iter().map(|name| name.to_string())),
            _ => vec![SITES[index].to_owned()],
        };
        if index != CONSOLE {
            // Without its task, a node scans its store only at a start.
            server.progress = SharingProgress::default();
        }
        let sharing = (server.progress).share_annotations(&server.store, &server.logs, context);
        sharing.await.unwrap();
    }

    async fn share_everything(&mut self) {
        for index in [1, 2, CONSOLE, 1, 2] {
            self.share_annotations(index, || true).await;
        }
    }

    async fn list_notes(&self, index: usize, id: i64) -> Vec<String> {
        let store = &self.servers[index].store;
        let history = store.read(move |connection| annotations::list_history(connection, id));
        let history = history.await.unwrap().into_iter();
        let mut notes = Vec::from_iter(history.filter_map(|annotation| match annotation.action {
            Action::AddNote { text } => Some(text),
            _ => None,
        }));
        notes.sort();
        notes
    }

    async fn format_incident(&self, index: usize, incident: &Incident) -> String {
        let id = incident.id;
        let text = self.servers[index].store.read(move |connection| {
            let alerts = incidents::list_incident_alerts(connection, id, i64::MAX, 100)?;
            let alerts = alerts
                .iter()
                .map(|stored| (&stored.alert.id, stored.alert.window.start.0 / TIMESPAN_MS));
            let annotations = annotations::list_payloads(connection, id)?.join(&b'\n');
            Ok(format!(
                "{:?}\n{}",
                Vec::from_iter(alerts),
                String::from_utf8_lossy(&annotations)
            ))
        });
        format!("{}: {}", SITES[index], text.await.unwrap())
    }

    async fn list_strings(&self, index: usize, sql: &'static str) -> BTreeSet<String> {
        let strings = (self.servers[index].store).read(move |connection| {
            connection
                .prepare(sql)?
                .query_map([], |row| row.get(0))?
                .collect()
        });
        strings.await.unwrap()
    }

    async fn list_states(&self, index: usize) -> Vec<IncidentState> {
        let incidents = self.list_incidents(index).await;
        incidents.iter().map(|incident| incident.state).collect()
    }

    async fn assert_convergence(&mut self, label: &str) {
        self.share_everything().await;
        let select_muted = "SELECT id FROM alerts WHERE NOT is_forwarded";
        let muted_ids = self.list_strings(CONSOLE, select_muted).await;
        for index in VESSEL..PORT {
            let ids = self.list_strings(index, "SELECT id FROM alerts").await;
            assert_eq!(
                self.list_strings(index, select_muted).await,
                &ids & &muted_ids,
                "{label}"
            );
            for on_board in self.list_incidents(index).await {
                let ashore = self.find_incident(CONSOLE, &on_board.stable_id).await;
                assert_eq!(
                    (
                        self.list_notes(index, on_board.id).await,
                        &on_board.assignee
                    ),
                    (self.list_notes(CONSOLE, ashore.id).await, &ashore.assignee),
                    "{label}"
                );
                // Muted alerts open no incident on board, even if an unmuted one has opened it ashore.
                let is_only_open_ashore = on_board.muted
                    && (ashore.state, &ashore.reopen_reason) == (IncidentState::Open, &None);
                assert!(
                    on_board.state == ashore.state || is_only_open_ashore,
                    "{label}: the state on board is {:?} ({:?}), and ashore {:?} ({:?})\n{}\n{}",
                    on_board.state,
                    on_board.reopen_reason,
                    ashore.state,
                    ashore.reopen_reason,
                    self.format_incident(index, &on_board).await,
                    self.format_incident(CONSOLE, &ashore).await
                );
            }
        }
        let entry_count = self.servers[CONSOLE].logs.list_annotations().len();
        self.servers[CONSOLE].progress = SharingProgress::default();
        self.share_annotations(CONSOLE, || true).await;
        let entries = self.servers[CONSOLE].logs.list_annotations();
        assert_eq!(
            entries.len(),
            entry_count,
            "{label}: a restart shared entries"
        );
    }
}

async fn run_random_history(seed: u64) {
    let (mut fleet, mut random) = (Fleet::new(), ChaCha8Rng::seed_from_u64(seed));
    let (mut episodes, mut undelivered) = (BTreeSet::new(), Vec::<(usize, Alert)>::new());
    for step in 0..70 {
        let (index, now_ms) = (random.random_range(0..PORT), fleet.advance_clock());
        let incident = fleet
            .list_incidents(CONSOLE)
            .await
            .choose(&mut random)
            .cloned();
        fleet.clock_error_ms = i64::from(random.random_bool(0.1)) * TIMESPAN_MS;
        let states = [IncidentState::Open, IncidentState::Acknowledged];
        let mut action = match random.random_range(0..3) {
            0 => build_note(&format!("note {step}")),
            1 => build_state(*states.choose(&mut random).unwrap()),
            _ => Action::Assign {
                assignee: Some(format!("analyst {step}")),
            },
        };
        match (random.random_range(0..20), incident) {
            (0..=3, _) => {
                let episode = (["ops", "ops", "root"][index], random.random_range(0..7));
                // Each site that decides the episode has its own verdict.
                let is_new = episodes.insert(episode);
                for site_index in (VESSEL..=PORT).filter(|_| is_new && random.random_bool(0.45)) {
                    let alert = build_verdict(episode.0, episode.1, site_index, now_ms);
                    undelivered.extend((site_index != PORT).then(|| (site_index, alert.clone())));
                    undelivered.push((CONSOLE, alert));
                }
            }
            (4..=9, _) if !undelivered.is_empty() => {
                let (index, alert) = undelivered.remove(random.random_range(0..undelivered.len()));
                fleet.store_verdict(index, alert).await;
            }
            (10..=13, Some(incident)) => {
                match random.random_range(0..8) {
                    0..=2 => action = build_state(IncidentState::Closed),
                    3 => {
                        action =
                            build_mute(&incident, Some(now_ms + random.random_range(1..400_000)))
                    }
                    4 => action = build_mute(&incident, None),
                    _ => {}
                }
                fleet.annotate_incident(CONSOLE, incident, action).await;
            }
            (14, Some(incident)) => fleet.add_event(incident, SITES[PORT], now_ms).await,
            // A crew's closes and mutes apply only on board, so they are left out.
            (15, _) if index != CONSOLE => {
                if let Some(incident) = fleet.list_incidents(index).await.choose(&mut random) {
                    fleet
                        .annotate_incident(index, incident.clone(), action)
                        .await;
                }
            }
            _ => {
                fleet
                    .share_annotations(index, || random.random_bool(0.6))
                    .await
            }
        }
    }
    undelivered.shuffle(&mut random);
    for (index, alert) in undelivered {
        fleet.store_verdict(index, alert).await;
    }
    fleet.assert_convergence(&format!("seed {seed}")).await;
}

#[tokio::test]
async fn a_console_and_its_vessels_converge_over_random_histories() {
    let first_seed = std::env::var("HMESH_SHARING_SEED").map_or(0, |text| text.parse().unwrap());
    for seed in first_seed..first_seed + 30 {
        run_random_history(seed).await;
    }
}

/// Returns a fleet whose console has one incident with a note, and whose first vessel has `count` incidents.
async fn start_split_incident(count: i64, has_old_vessels: bool) -> Fleet {
    let mut fleet = Fleet::new();
    fleet.has_old_vessels = has_old_vessels;
    for window_index in 0..2 * count {
        fleet
            .add_alert(window_index, [VESSEL, PORT][window_index as usize % 2])
            .await;
    }
    fleet.annotate_ashore(build_note("seen")).await;
    fleet
}

#[tokio::test]
async fn a_note_reaches_each_incident_on_board_is_reported_once_and_expires_with_the_last() {
    let mut fleet = start_split_incident(18, false).await;
    fleet.share_everything().await;
    assert_eq!(
        fleet
            .list_strings(VESSEL, "SELECT key FROM reports")
            .await
            .len(),
        1
    );
    // The last one has the alert that the note names.
    for incident in fleet.list_incidents(VESSEL).await.into_iter().rev() {
        assert_eq!(fleet.list_notes(VESSEL, incident.id).await, ["seen"]);
        let deletion = (fleet.servers[VESSEL].store)
            .write(move |transaction| incident_updates::delete_incident(transaction, &incident));
        deletion.await.unwrap();
    }
    let sql = "SELECT alert_id FROM annotations UNION SELECT alert_id FROM closed_alerts";
    assert_eq!(fleet.list_strings(VESSEL, sql).await, BTreeSet::new());
}

#[tokio::test]
async fn a_vessel_of_release_0_3_3_gets_a_note_once_on_its_newest_incident() {
    let mut fleet = start_split_incident(2, true).await;
    fleet.share_everything().await;
    let incidents = fleet.list_incidents(VESSEL).await;
    assert_eq!(fleet.list_notes(VESSEL, incidents[1].id).await, ["seen"]);
    assert_eq!(
        fleet
            .list_strings(VESSEL, "SELECT key FROM reports")
            .await
            .len(),
        1
    );
}

#[tokio::test]
async fn a_reopening_ashore_reaches_the_vessel_until_the_next_close() {
    for (has_old_vessels, is_alert) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut fleet = Fleet::new();
        fleet.has_old_vessels = has_old_vessels;
        fleet.add_alert(0, VESSEL).await;
        fleet
            .annotate_ashore(build_state(IncidentState::Closed))
            .await;
        fleet.share_everything().await;
        assert_eq!(fleet.list_states(VESSEL).await, [IncidentState::Closed]);
        let incident = fleet.list_incidents(CONSOLE).await.remove(0);
        match is_alert {
            true => fleet.add_alert(1, PORT).await,
            false => fleet.add_event(incident, SITES[PORT], 5000).await,
        }
        fleet.share_everything().await;
        assert_eq!(fleet.list_states(VESSEL).await, [IncidentState::Open]);
        fleet
            .annotate_ashore(build_state(IncidentState::Closed))
            .await;
        fleet.share_everything().await;
        assert_eq!(fleet.list_states(VESSEL).await, [IncidentState::Closed]);
    }
}

#[tokio::test]
async fn a_crew_s_close_outlasts_the_reopening_ashore_and_a_later_mute() {
    let mut fleet = Fleet::new();
    fleet.add_alert(0, VESSEL).await;
    fleet
        .annotate_ashore(build_state(IncidentState::Closed))
        .await;
    fleet.add_alert(1, PORT).await;
    fleet.share_everything().await;
    let incident = fleet.list_incidents(VESSEL).await.remove(0);
    assert_eq!(
        incident.reopen_reason.as_deref(),
        Some("new alert of rule login_count")
    );
    let mute = build_mute(&incident, Some(START_MS + TIMESPAN_MS));
    (fleet.annotate_incident(VESSEL, incident, build_state(IncidentState::Closed))).await;
    fleet.annotate_ashore(mute).await;
    fleet.share_everything().await;
    assert_eq!(fleet.list_states(CONSOLE).await, [IncidentState::Open]);
    assert_eq!(fleet.list_states(VESSEL).await, [IncidentState::Closed]);
}

#[tokio::test]
async fn a_mute_without_an_incident_reaches_each_vessel_but_not_its_outputs() {
    let mut fleet = Fleet::new();
    let payload = serde_json::json!({
        "alert_id": "expired", "time": Timestamp(0), "user": "kim", "action": "mute",
        "entity": {"user.name": "ops"}, "rule": "login_count", "until": Timestamp(START_MS + TIMESPAN_MS),
    });
    let insertion = fleet.servers[CONSOLE].store.write(move |transaction| {
        annotation_updates::insert_annotation(transaction, payload.to_string().as_bytes(), true)
    });
    insertion.await.unwrap();
    fleet.share_everything().await;
    fleet.add_alert(0, VESSEL).await;
    assert!(fleet.list_incidents(VESSEL).await[0].muted);
    assert_eq!(
        fleet.list_strings(VESSEL, "SELECT key FROM reports").await,
        BTreeSet::new()
    );
}

/// V110, open: see journal/bugs/console/V110-reopening-is-not-withdrawn.md.
#[tokio::test]
#[should_panic(expected = "the reopening is not withdrawn on board")]
async fn a_reopening_ends_on_board_when_an_earlier_verdict_mutes_its_alert_ashore() {
    let mut fleet = Fleet::new();
    fleet.add_alert(0, VESSEL).await;
    let incident = fleet.list_incidents(CONSOLE).await.remove(0);
    let until_ms = fleet.clock_ms + 60_000;
    fleet
        .annotate_ashore(build_state(IncidentState::Closed))
        .await;
    fleet
        .annotate_ashore(build_mute(&incident, Some(until_ms)))
        .await;
    for (time_ms, expected) in [
        (until_ms + 1, IncidentState::Open),
        (until_ms - 1, IncidentState::Closed),
    ] {
        fleet
            .store_verdict(CONSOLE, build_verdict("ops", 1, VESSEL, time_ms))
            .await;
        fleet.share_everything().await;
        assert_eq!(fleet.list_states(CONSOLE).await, [expected]);
    }
    assert_eq!(
        fleet.list_states(VESSEL).await,
        [IncidentState::Closed],
        "the reopening is not withdrawn on board"
    );
}

#[tokio::test]
async fn a_crew_s_mute_prevents_a_reopening_on_board_only_if_it_covers_an_alert() {
    for (duration_ms, site_index, expected) in [
        (20_000, PORT, IncidentState::Open),
        (TIMESPAN_MS, VESSEL, IncidentState::Closed),
    ] {
        let mut fleet = Fleet::new();
        fleet.add_alert(0, VESSEL).await;
        let incident = fleet.list_incidents(VESSEL).await.remove(0);
        let mute = build_mute(&incident, Some(fleet.clock_ms + duration_ms));
        fleet.annotate_incident(VESSEL, incident, mute).await;
        fleet
            .annotate_ashore(build_state(IncidentState::Closed))
            .await;
        fleet.add_alert(1, site_index).await;
        fleet.share_everything().await;
        assert_eq!(fleet.list_states(CONSOLE).await, [IncidentState::Open]);
        assert_eq!(fleet.list_states(VESSEL).await, [expected]);
        let incident = fleet.list_incidents(VESSEL).await.remove(0);
        let unmute = build_mute(&incident, None);
        fleet.annotate_incident(VESSEL, incident, unmute).await;
        assert_eq!(fleet.list_states(VESSEL).await, [expected]);
    }
}
