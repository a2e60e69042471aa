//! What a console and a node take from the response logs, which a compromised node can write.

use hmesh_api::{Audience, SharedAnnotation};
use hmesh_identity::{Authority, Identity, NEVER_EXPIRES_MS, Role, SiteId, Uplink};

use super::*;
use crate::sharing::SharingProgress;
use crate::testing::{build_alert, submit_alert};
use crate::{ResponseLogs, SharingContext, Suppressions};

struct FixedLogs(Vec<Arc<SharedAnnotation>>);

impl ResponseLogs for FixedLogs {
    fn get_sharing_context(&self) -> Option<SharingContext> {
        None
    }

    fn list_annotations(&self) -> Vec<Arc<SharedAnnotation>> {
        self.0.clone()
    }

    fn share_annotation(&self, audience: Audience, _: i64, _: Vec<u8>) -> bool {
        panic!("an imported annotation was shared with {audience:?}")
    }
}

pub fn issue_identity(site: &str, role: Role) -> Arc<Identity> {
    let seed = [site.bytes().fold(0, u8::wrapping_add); 32];
    let authority = Authority::from_seed([1; 32], "fleet");
    let name = format!("{site}-001");
    let credentials =
        authority.issue_credentials(&name, site, role, Uplink::Satellite, seed, NEVER_EXPIRES_MS);
    credentials.identity().clone().into()
}

/// Returns `action` on the alert of `ops`, whose sites are port-01 and vessel-01.
fn build_shared(signer: &Arc<Identity>, vessel: &str, mut action: Value) -> Arc<SharedAnnotation> {
    action["alert_id"] = json!(build_alert("ops", 1).id);
    action["user"] = json!("kim");
    if action.get("time").is_none() {
        action["time"] = json!("1970-01-01T00:00:01.000Z");
    }
    Arc::new(SharedAnnotation {
        audience: Audience::Vessel(SiteId::from_name(vessel)),
        signer: signer.clone(),
        expires_at_ms: i64::MAX,
        payload: action.to_string().into_bytes(),
    })
}

fn build_mute() -> Value {
    json!({"action": "mute", "entity": {"user.name": "ops"}, "rule": "login_count", "until": "2999-01-01T00:00:00.000Z"})
}

fn build_mark() -> Value {
    let alert = build_alert("ops", 1);
    json!({"action": "mark_single_source", "node": "a", "detected_by": alert.detected_by, "detected_at": alert.detected_at})
}

pub fn build_context(identity: Arc<Identity>) -> SharingContext {
    SharingContext {
        identity,
        rules: Arc::default(),
        vessel_names: vec!["vessel-01".to_owned()],
        voided_keys: Default::default(),
        annotation_version: 1,
        serves_store: true,
        retention_ms: DAY_MS,
        unix_ms: 0,
    }
}

#[tokio::test]
async fn a_vessel_s_node_cannot_hide_an_incident_ashore_or_touch_another_vessel_s() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("ops", 1));
    let [own, other] = ["vessel-01", "vessel-02"].map(|site| issue_identity(site, Role::Node));
    let actions = [
        build_mute(),
        build_mark(),
        json!({"action": "set_state", "state": "closed", "reason": null, "time": "1970-01-01T00:00:02.000Z"}),
        json!({"action": "assign", "assignee": "nobody", "time": "9999-12-30T00:00:00.000Z"}),
        json!({"action": "deliver", "destination": "siem", "keys": ["a"]}),
    ];
    let mut logs = FixedLogs(
        actions
            .map(|action| build_shared(&own, "vessel-01", action))
            .into(),
    );
    logs.0.push(build_shared(
        &other,
        "vessel-02",
        json!({"action": "add_note", "text": "foreign"}),
    ));
    let context = build_context(issue_identity("office", Role::Console));
    (SharingProgress::default()
        .share_annotations(&server.store, &logs, context)
        .await)
        .unwrap();
    let detail = server.get_incident(1).await;
    let history = detail["history"].as_array().unwrap().iter();
    assert_eq!(
        Vec::from_iter(history.map(|item| format!("{} {}", item["user"], item["text"]))),
        [
            r#""kim at vessel-01-001" "Muted login_count on board until 2999-01-01T00:00:00.000Z""#,
            r#""kim at vessel-01-001" "Closed on board""#
        ]
    );
    assert_eq!(
        (&detail["incident"]["state"], &detail["mutes"]),
        (&json!("open"), &json!([]))
    );
}

#[tokio::test]
async fn the_mute_of_a_voided_console_ends_on_board() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start(
        directory.path(),
        AlertStoreOptions::for_node(i64::MAX / 2, u64::MAX),
    )
    .await;
    submit_alert(&server.store, 0, build_alert("ops", 1));
    let console = issue_identity("office", Role::Console);
    let (mut progress, mut context) = (
        SharingProgress::default(),
        build_context(issue_identity("vessel-01", Role::Node)),
    );
    let mut logs = FixedLogs(vec![build_shared(&console, "vessel-01", build_mute())]);
    for is_muted in [true, false] {
        progress
            .share_annotations(&server.store, &logs, context.clone())
            .await
            .unwrap();
        assert_eq!(server.get_incident(1).await["incident"]["muted"], is_muted);
        logs.0.clear();
        context.annotation_version += 1;
        context.voided_keys.insert(console.public_key);
    }
}

#[test]
fn a_node_suppresses_blocks_only_by_a_mute_in_its_own_site() {
    let (node, console) = (
        issue_identity("vessel-01", Role::Node),
        issue_identity("office", Role::Console),
    );
    let clear = json!({"action": "clear_single_source"});
    for (signer, actions, site, is_suppressed) in [
        (&node, vec![build_mute()], "vessel-01", true),
        (&node, vec![build_mute()], "port-01", false),
        (&node, vec![build_mark()], "vessel-01", false),
        (&console, vec![build_mute()], "port-01", true),
        (&console, vec![build_mark()], "port-01", true),
        (&console, vec![clear, build_mark()], "port-01", false),
    ] {
        let shared = Vec::from_iter(
            actions
                .iter()
                .map(|action| build_shared(signer, site, action.clone())),
        );
        let suppressions = Suppressions::new(&shared, site);
        assert_eq!(
            suppressions.covers_alert(&build_alert("ops", 1)),
            is_suppressed,
            "{actions:?} in {site}"
        );
    }
}

#[derive(Default)]
struct RecordingLogs(std::sync::Mutex<Vec<(Audience, Vec<u8>)>>);

impl ResponseLogs for RecordingLogs {
    fn get_sharing_context(&self) -> Option<SharingContext> {
        None
    }

    fn list_annotations(&self) -> Vec<Arc<SharedAnnotation>> {
        Vec::new()
    }

    fn share_annotation(&self, audience: Audience, _: i64, payload: Vec<u8>) -> bool {
        self.0.lock().unwrap().push((audience, payload));
        true
    }
}

#[tokio::test]
async fn a_note_reaches_a_vessel_that_is_in_no_stored_verdict_and_a_mute_reaches_every_vessel() {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("ops", 1));
    server.get_incident(1).await;
    let console = issue_identity("office", Role::Console);
    let note = build_shared(&console, "", json!({"action": "add_note", "text": "seen"}));
    let mute = build_shared(&console, "", build_mute());
    let payloads = [note.payload.clone(), mute.payload.clone()];
    let update = server.store.write(move |transaction| {
        use crate::store::columns::{Document, get_document};
        for payload in payloads {
            crate::store::annotation_updates::insert_annotation(transaction, &payload, false)?;
        }
        let mut incident: crate::incident::Incident =
            transaction.query_row("SELECT document FROM incidents", [], get_document)?;
        incident.sites.insert("vessel-02".to_owned());
        transaction.execute("UPDATE incidents SET document = ?", [Document(incident)])
    });
    update.await.unwrap();
    let (logs, mut context) = (RecordingLogs::default(), build_context(console));
    context.vessel_names = vec!["vessel-02".to_owned(), "vessel-03".to_owned()];
    let mut progress = SharingProgress::default();
    (progress
        .share_annotations(&server.store, &logs, context)
        .await)
        .unwrap();
    let expected = [
        ("vessel-02", &note),
        ("vessel-02", &mute),
        ("vessel-03", &mute),
    ]
    .map(|(name, shared)| {
        (
            Audience::Vessel(SiteId::from_name(name)),
            shared.payload.clone(),
        )
    });
    let shared = std::collections::BTreeSet::from_iter(logs.0.into_inner().unwrap());
    assert_eq!(shared, expected.into());
}

/// Returns whether a console shares a mute with the shore sites. `respond` is the muted rule's key, or empty.
async fn is_mute_shared_ashore(respond: &str) -> bool {
    let (_directory, server) = TestServer::start_console().await;
    submit_alert(&server.store, 0, build_alert("ops", 1));
    server.get_incident(1).await;
    let console = issue_identity("office", Role::Console);
    let payload = build_shared(&console, "", build_mute()).payload.clone();
    let insertion = server.store.write(move |transaction| {
        crate::store::annotation_updates::insert_annotation(transaction, &payload, false)
    });
    insertion.await.unwrap();
    let text = format!(
        "{{title: failure, name: failure, detection: {{selection: {{event.action: failure}}, condition: selection}}}}\n---\n\
         {{title: login_count, name: login_count, level: high, {respond} correlation: {{type: event_count, \
         rules: [failure], group-by: [source.ip], timespan: 1h, condition: {{gte: 2}}}}}}"
    );
    let path = "rules.yml".to_owned();
    let rules = hmesh_correlate::RuleSet::compile(&[hmesh_correlate::RuleSource { path, text }]);
    let (logs, mut context) = (RecordingLogs::default(), build_context(console));
    context.rules = Arc::new(rules.unwrap());
    let mut progress = SharingProgress::default();
    let sharing = progress.share_annotations(&server.store, &logs, context);
    sharing.await.unwrap();
    let shared = logs.0.into_inner().unwrap();
    (shared.iter()).any(|(audience, _)| *audience == Audience::Fleet)
}

/// A shore site that no console reaches needs the mute when a pack adds `respond`.
#[tokio::test]
async fn a_mute_reaches_the_shore_sites_before_its_rule_has_a_response() {
    assert!(is_mute_shared_ashore("respond: {block: source.ip, duration: 4h},").await);
    assert!(
        is_mute_shared_ashore("").await,
        "the shore sites lack the mute"
    );
}
