//! What the store and the API make of a mesh's annotation logs and lookup answers.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_api::{LineKey, Lookup, LookupAnswer, SiteEvidence, SiteReport, Status};
use hmesh_correlate::{RuleSet, RuleSource};
use hmesh_identity::{Authority, Certificate, NEVER_EXPIRES_MS, NodeId, PublicKey, Role, Uplink};
use hmesh_log::{Coverage, Position};
use hmesh_verdict::alert::Timestamp;
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::alerts::build_unverified_alert;
use super::triage::annotate;
use super::{DAY_MS, TestServer};
use crate::annotation_sync::SyncProgress;
use crate::mesh_view::{build_keys, build_query_keys};
use crate::store::{annotations, read_clock};
use crate::testing::{MockMesh, TIMESPAN_MS, build_alert, build_position, submit_alert};
use crate::{AlertStoreOptions, MeshFuture, MeshView, Outbox};

const RULES: &str = "
title: Query
name: query
logsource: { product: any }
detection:
  selection: { dns.question.type: TXT }
  condition: selection
---
title: Queries
name: queries
level: high
correlation:
  type: event_count
  rules: [query]
  group-by: [dns.question.name, user.name]
  timespan: 1h
  condition: { gte: 2 }
";

const SIGNER_KEY: PublicKey = PublicKey([1; 32]);
const OTHER_KEY: PublicKey = PublicKey([2; 32]);

/// A mesh with one connected vessel that has no events.
#[derive(Default)]
struct StubMesh {
    /// The annotation log, and whether each entry is voided.
    entries: Mutex<Vec<(Vec<u8>, bool)>>,
    backlog_entries: u64,
    is_partial: bool,
    /// `None` until a peer has sent its revocations.
    voided_keys: Option<BTreeSet<PublicKey>>,
    /// The signer of the log's entries, if it is not `SIGNER_KEY`.
    signer_key: Option<PublicKey>,
}

impl StubMesh {
    fn read_entries(&self, read: &mut Coverage, is_voided: bool) -> Vec<Vec<u8>> {
        let mut payloads = Vec::new();
        for (position, entry) in (0..).map(build_position).zip(&*self.entries.lock()) {
            if entry.1 == is_voided && !read.contains(position) {
                read.insert_position(position);
                payloads.push(entry.0.clone());
            }
        }
        payloads
    }
}

impl MeshView for StubMesh {
    fn get_status(&self) -> Status {
        Status::default()
    }

    fn get_rules(&self) -> Arc<RuleSet> {
        let (path, text) = ("rules.yml".into(), RULES.into());
        Arc::new(RuleSet::compile(&[RuleSource { path, text }]).unwrap())
    }

    fn get_fleet(&self) -> MeshFuture<'_, Vec<SiteReport>> {
        Box::pin(std::future::ready(vec![SiteReport {
            site: "vessel".into(),
            uplink: Uplink::Satellite,
            is_retired: false,
            connected: true,
            last_heard_ms: None,
            members_alive: 1,
            members_enrolled: 1,
            backlog_entries: self.backlog_entries,
            uplink_usage: None,
            rule_version: None,
            health: Default::default(),
        }]))
    }

    fn read_verdict(&self, _: Position) -> Option<Vec<u8>> {
        None
    }

    fn has_annotations(&self) -> bool {
        true
    }

    fn list_voided_keys(&self) -> Option<BTreeSet<PublicKey>> {
        self.voided_keys.clone()
    }

    fn is_history_void(&self, _: &Certificate) -> bool {
        self.voided_keys.is_some()
    }

    fn read_annotations(&self, read: &mut Coverage) -> Vec<(Vec<u8>, Vec<PublicKey>)> {
        let entries = self.read_entries(read, false).into_iter();
        Vec::from_iter(entries.map(|entry| (entry, vec![self.signer_key.unwrap_or(SIGNER_KEY)])))
    }

    fn read_voided_annotations(&self, read: &mut Coverage) -> Vec<Vec<u8>> {
        self.read_entries(read, true)
    }

    fn append_annotations(&self, entries: Vec<Vec<u8>>) {
        (self.entries.lock()).extend(entries.into_iter().map(|entry| (entry, false)));
    }

    fn send_lookup(
        &self,
        _: &str,
        _: Option<NodeId>,
        lookup: Lookup,
    ) -> MeshFuture<'_, Option<LookupAnswer>> {
        Box::pin(std::future::ready(Some(match lookup {
            Lookup::Scan(_) => LookupAnswer::Scan(Default::default()),
            Lookup::Evidence(_) => LookupAnswer::Evidence(SiteEvidence {
                is_partial: self.is_partial,
                ..SiteEvidence::default()
            }),
            _ => LookupAnswer::TopKeys {
                is_partial: false,
                scores: Vec::new(),
                owners: Vec::new(),
            },
        })))
    }

    fn fetch_lines(
        &self,
        site: String,
        node: String,
        keys: Vec<LineKey>,
    ) -> MeshFuture<'_, Option<Vec<Option<String>>>> {
        MockMesh.fetch_lines(site, node, keys)
    }
}

#[tokio::test]
async fn replies_are_marked_as_incomplete_during_a_backlog() {
    for (backlog_entries, is_partial) in [(0, false), (1, false), (0, true)] {
        let mesh = Arc::new(StubMesh {
            backlog_entries,
            is_partial,
            ..StubMesh::default()
        });
        let (directory, options) = (
            tempfile::tempdir().unwrap(),
            AlertStoreOptions::for_console(),
        );
        let server = TestServer::start_with_mesh(directory.path(), options, mesh).await;
        let is_incomplete = backlog_entries > 0 || is_partial;
        let path = "/v1/entity?field=dns.question.name&value=a&field=user.name&value=b";
        assert_eq!(server.get_json(path).await["lower_bound"], is_incomplete);
        let watchlist = server.get_json("/v1/watchlist").await;
        assert_eq!(watchlist["missing_sites"] != json!([]), is_incomplete);
    }
}

#[test]
fn the_entity_of_a_domain_with_two_trailing_dots_has_its_key() {
    let rules = StubMesh::default().get_rules();
    let rule = &rules.rules()[0];
    let [plain_key, key] = ["a.", "a.."].map(|domain| rule.build_key(&[domain, "b."]).unwrap());
    let entity = rule.describe_entity(&key).into_iter().collect();
    assert_eq!(
        build_keys(&rules, &entity, "port"),
        std::slice::from_ref(&key)
    );
    assert_eq!(build_query_keys(&rules, &entity, "port"), [plain_key, key]);
}

/// Returns a console that has received a note, a mute and a close from the log of `mesh`, and then a muted alert.
async fn start_annotated_console(
    mesh: &StubMesh,
    progress: &mut SyncProgress,
) -> (tempfile::TempDir, TestServer) {
    let (_author_directory, author) = TestServer::start_console().await;
    let (directory, server) = TestServer::start_console().await;
    for console in [&author, &server] {
        submit_alert(&console.store, 0, build_alert("a", 1));
    }
    annotate(&author, "1/notes", json!({"text": "note"})).await;
    let until = Timestamp(read_clock().0 + DAY_MS);
    annotate(
        &author,
        "1/mute",
        json!({"rule": "login_count", "until": until}),
    )
    .await;
    assert_eq!(author.put_state(1, "closed", 1).await, 200);
    mesh.append_annotations(author.store.read(annotations::list_unlogged).await.unwrap());
    (progress.copy_annotations(&server.store, mesh, true).await).unwrap();
    let alert = build_alert("a", read_clock().0 / TIMESPAN_MS + 2);
    submit_alert(&server.store, 1, alert);
    assert_eq!(list_queued(&server).await, [1]);
    assert_eq!(list_states(&server).await, ["closed"; 2]);
    (directory, server)
}

/// Delivers nothing, because a delivery is an annotation too.
async fn list_queued(server: &TestServer) -> Vec<i64> {
    let entries = Outbox::new(server.store.clone(), "siem".into())
        .load_entries(8)
        .await;
    Vec::from_iter(entries.unwrap().iter().map(|entry| entry.sequence))
}

async fn list_states(server: &TestServer) -> Vec<Value> {
    server.list_field("incidents", "", "state").await
}

#[tokio::test]
async fn voided_annotations_are_undone_unless_a_valid_entry_repeats_them() {
    for is_restarted in [false, true] {
        let (mesh, mut progress) = (StubMesh::default(), SyncProgress::default());
        let (_directory, server) = start_annotated_console(&mesh, &mut progress).await;
        let note = mesh.entries.lock()[0].0.clone();
        mesh.append_annotations(vec![note]);
        (progress.copy_annotations(&server.store, &mesh, true).await).unwrap();
        (0..3).for_each(|index| mesh.entries.lock()[index].1 = true);
        if is_restarted {
            progress = SyncProgress::default();
        }
        (progress.copy_annotations(&server.store, &mesh, true).await).unwrap();
        assert_eq!(list_states(&server).await, ["open"; 2]);
        assert_eq!(list_queued(&server).await, [1, 2]);
        assert_eq!(mesh.entries.lock().len(), 4);
        assert_eq!(
            server.get_incident(1).await["history"]
                .as_array()
                .unwrap()
                .len(),
            1
        );

        // The revocation is undone.
        (mesh.entries.lock().iter_mut()).for_each(|entry| entry.1 = false);
        (progress.copy_annotations(&server.store, &mesh, true).await).unwrap();
        assert_eq!(list_states(&server).await, ["closed"; 2]);
    }
}

#[tokio::test]
async fn a_backup_from_before_a_revocation_restores_no_voided_annotation() {
    let (_directory, server) =
        start_annotated_console(&StubMesh::default(), &mut SyncProgress::default()).await;
    // No peer sends a revoked entry to a new disk.
    let empty_mesh = StubMesh {
        voided_keys: Some([SIGNER_KEY].into()),
        ..StubMesh::default()
    };
    let mut progress = SyncProgress::default();
    (progress
        .copy_annotations(&server.store, &empty_mesh, true)
        .await)
        .unwrap();
    assert_eq!(
        list_states(&server).await,
        ["open"; 2],
        "a backup without the annotation logs restores voided annotations"
    );
}

#[tokio::test]
async fn a_new_disk_withdraws_an_attempted_alert_whose_voided_verdict_it_never_receives() {
    let authority = Authority::from_seed([0; 32], "fleet");
    let credentials = authority.issue_credentials(
        "a",
        "port",
        Role::Node,
        Uplink::Terrestrial,
        [1; 32],
        NEVER_EXPIRES_MS,
    );
    let (_first_directory, first) = TestServer::start_console().await;
    submit_alert(&first.store, 0, build_unverified_alert("forged"));
    let outbox = Outbox::new(first.store.clone(), "siem".into());
    outbox
        .record_attempts(outbox.load_entries(1).await.unwrap())
        .await
        .unwrap();
    // The proof of a synthetic alert has no certificate.
    let payloads = first.store.read(annotations::list_unlogged).await.unwrap();
    let mut attempt: Value = serde_json::from_slice(&payloads[0]).unwrap();
    attempt["certificate"] = credentials.identity().certificate.to_pem().unwrap().into();

    let (_directory, second) = TestServer::start_console().await;
    let (mut mesh, mut progress) = (StubMesh::default(), SyncProgress::default());
    mesh.append_annotations(vec![attempt.to_string().into_bytes()]);
    for (voided_keys, expected) in [(None, &[][..]), (Some([OTHER_KEY].into()), &[true])] {
        mesh.voided_keys = voided_keys;
        (progress.copy_annotations(&second.store, &mesh, true).await).unwrap();
        let entries = Outbox::new(second.store.clone(), "siem".into())
            .load_entries(8)
            .await;
        let flags = entries
            .unwrap()
            .into_iter()
            .map(|entry| entry.message.as_alert().unwrap().withdrawn);
        assert_eq!(Vec::from_iter(flags), expected);
    }
}

#[tokio::test]
async fn a_restored_console_signs_logged_annotations_again_only_once_it_knows_the_revocations() {
    let (_directory, server) =
        start_annotated_console(&StubMesh::default(), &mut SyncProgress::default()).await;
    annotate(&server, "1/notes", json!({"text": "new"})).await;
    let (mut mesh, mut progress) = (StubMesh::default(), SyncProgress::default());
    for (voided_keys, expected_count) in [(None, 1), (Some([OTHER_KEY].into()), 4)] {
        mesh.voided_keys = voided_keys;
        (progress.copy_annotations(&server.store, &mesh, true).await).unwrap();
        assert_eq!(mesh.entries.lock().len(), expected_count);
        assert_eq!(list_states(&server).await, ["closed"; 2]);
    }
}

#[tokio::test]
async fn a_restored_console_keeps_an_annotation_that_had_a_valid_signer_too() {
    let mut mesh = StubMesh::default();
    let (_directory, server) = start_annotated_console(&mesh, &mut SyncProgress::default()).await;
    mesh.signer_key = Some(OTHER_KEY);
    let empty_mesh = StubMesh {
        voided_keys: Some([OTHER_KEY].into()),
        ..StubMesh::default()
    };
    for mesh in [&mesh, &empty_mesh] {
        let mut progress = SyncProgress::default();
        (progress.copy_annotations(&server.store, mesh, true).await).unwrap();
    }
    assert_eq!(list_states(&server).await, ["closed"; 2]);
    assert_eq!(empty_mesh.entries.lock().len(), 3);
}

#[tokio::test]
async fn an_annotation_without_a_recorded_signer_is_kept_and_shown() {
    let (_directory, server) =
        start_annotated_console(&StubMesh::default(), &mut SyncProgress::default()).await;
    let sql = "DELETE FROM annotation_signers";
    let deletion = (server.store).write(|transaction| transaction.execute_batch(sql));
    deletion.await.unwrap();
    let empty_mesh = StubMesh {
        voided_keys: Some([SIGNER_KEY].into()),
        ..StubMesh::default()
    };
    let mut progress = SyncProgress::default();
    (progress
        .copy_annotations(&server.store, &empty_mesh, true)
        .await)
        .unwrap();
    assert_eq!(list_states(&server).await, ["closed"; 2]);
    assert_eq!(
        server.get_json("/v1/mutes").await["mutes"][0]["user"],
        "kim"
    );
    assert_eq!(
        server.get_incident(1).await["history"]
            .as_array()
            .unwrap()
            .len(),
        3
    );
}

#[tokio::test]
async fn a_voided_close_no_longer_links_its_alerts_to_its_anchor() {
    let (_directory, server) = TestServer::start_console().await;
    let (listed, anchor) = (build_alert("a", 1), build_alert("b", 1));
    let build_payload = |mut action: Value| {
        action["alert_id"] = anchor.id.clone().into();
        (action["time"], action["user"]) = (json!(Timestamp(0)), "kim".into());
        action.to_string().into_bytes()
    };
    let scope = json!({"alert_ids": [listed.id], "sites": [], "detection_rules": [], "since": Timestamp(0)});
    let (mesh, mut progress) = (StubMesh::default(), SyncProgress::default());
    mesh.append_annotations(vec![
        build_payload(json!({"action": "set_state", "state": "closed", "scope": scope})),
        build_payload(json!({"action": "assign", "assignee": "kim"})),
    ]);
    submit_alert(&server.store, 0, listed);
    for (is_voided, assignee) in [(false, json!("kim")), (true, Value::Null)] {
        mesh.entries.lock()[0].1 = is_voided;
        (progress.copy_annotations(&server.store, &mesh, true).await).unwrap();
        assert_eq!(
            server.list_field("incidents", "", "assignee").await,
            [assignee]
        );
    }
}
