//! Synthetic verdicts and a mock mesh for tests and benchmarks.

use std::collections::BTreeSet;
use std::sync::Arc;

use hmesh_api::{LineKey, Lookup, LookupAnswer, SiteReport, Status};
use hmesh_correlate::RuleSet;
use hmesh_identity::{Certificate, NodeId, PublicKey, SiteId};
use hmesh_log::{Coverage, LogId, Position, Stream};
use hmesh_verdict::alert::{Alert, AlertEvidence, Timestamp, VerdictOutcome, Window};

use crate::store::{annotation_updates, annotations};
use crate::{AlertStore, LineIntegrity, MeshFuture, MeshView, OriginalLine};

/// The timespan of the rule in [`build_alert`].
pub const TIMESPAN_MS: i64 = 3_600_000;

/// Returns the position `sequence` in a fixed verdict log.
pub fn build_position(sequence: u64) -> Position {
    let log = LogId {
        site: SiteId(1),
        stream: Stream::Verdict,
        origin: NodeId(2),
        epoch: 3,
    };
    Position { log, sequence }
}

/// Returns a verified alert for `user_name` in the hour `window_index` of Unix time.
pub fn build_alert(user_name: &str, window_index: i64) -> Alert {
    let start_ms = window_index * TIMESPAN_MS;
    let evidence: Vec<_> = (["port-01", "vessel-01"].into_iter().zip(1..))
        .map(|(site, number)| AlertEvidence {
            node: format!("{site}-001"),
            site: site.to_owned(),
            rule: "login_failure".to_owned(),
            time: Timestamp(start_ms + 1000 * i64::from(number)),
            weight: 1.0,
            fingerprint: number,
            verified: true,
            ..AlertEvidence::default()
        })
        .collect();
    let id = xxhash_rust::xxh3::xxh3_128_with_seed(user_name.as_bytes(), window_index as u64);
    Alert {
        id: format!("{id:032x}"),
        rule: "login_count".to_owned(),
        title: "Repeated login failures".to_owned(),
        level: "high".to_owned(),
        correlation_type: "event_count".to_owned(),
        entity: [("user.name".to_owned(), user_name.to_owned())].into(),
        window: Window {
            start: Timestamp(start_ms),
            end: Timestamp(start_ms + TIMESPAN_MS),
        },
        event_time: Timestamp(start_ms + 2000),
        detected_at: Timestamp(start_ms + 2100),
        detected_by: "port-01-002".to_owned(),
        detected_in: "port-01".to_owned(),
        score: 2.0,
        threshold: 2.0,
        sources: evidence.iter().map(|item| item.node.clone()).collect(),
        evidence,
        evidence_count: 2,
        verified: true,
        ..Alert::default()
    }
}

/// Returns the finding of the episode of [`build_alert`].
pub fn build_finding(user_name: &str, window_index: i64) -> Alert {
    Alert {
        finding: true,
        ..build_alert(user_name, window_index)
    }
}

/// Submits the alert or finding `alert` as the verdict at `log_sequence`. Its proof is that number in decimal.
pub fn submit_alert(store: &AlertStore, log_sequence: u64, alert: Alert) {
    let proof = log_sequence.to_string().into_bytes();
    let outcome = match alert.finding {
        true => VerdictOutcome::Finding {
            finding: alert,
            proof,
        },
        false => VerdictOutcome::Accepted { alert, proof },
    };
    store.submit(build_position(log_sequence), Box::new(outcome));
}

/// Gives `destination` the annotations of `source`, as the annotation logs would.
pub async fn copy_annotations(source: &AlertStore, destination: &AlertStore) {
    let payloads = source.read(annotations::list_unlogged).await.unwrap();
    let insertion = destination.write(move |transaction| {
        (payloads.iter()).try_for_each(|payload| {
            annotation_updates::insert_annotation(transaction, payload, true)
        })
    });
    insertion.await.unwrap();
}

/// A mesh in which vessels are unreachable, and ports keep the lines with an odd fingerprint.
pub struct MockMesh;

impl MeshView for MockMesh {
    fn get_status(&self) -> Status {
        Status::default()
    }

    fn get_rules(&self) -> Arc<RuleSet> {
        Arc::default()
    }

    fn has_annotations(&self) -> bool {
        false
    }

    fn list_voided_keys(&self) -> Option<BTreeSet<PublicKey>> {
        None
    }

    fn is_history_void(&self, _: &Certificate) -> bool {
        false
    }

    fn read_annotations(&self, _: &mut Coverage) -> Vec<(Vec<u8>, Vec<PublicKey>)> {
        Vec::new()
    }

    fn read_voided_annotations(&self, _: &mut Coverage) -> Vec<Vec<u8>> {
        Vec::new()
    }

    fn append_annotations(&self, _: Vec<Vec<u8>>) {}

    fn send_lookup(
        &self,
        _: &str,
        _: Option<NodeId>,
        _: Lookup,
    ) -> MeshFuture<'_, Option<LookupAnswer>> {
        Box::pin(async { None })
    }

    fn get_fleet(&self) -> MeshFuture<'_, Vec<SiteReport>> {
        Box::pin(async { Vec::new() })
    }

    fn read_verdict(&self, position: Position) -> Option<Vec<u8>> {
        Some(position.sequence.to_string().into_bytes())
    }

    fn fetch_lines(
        &self,
        site: String,
        node: String,
        keys: Vec<LineKey>,
    ) -> MeshFuture<'_, Option<Vec<Option<String>>>> {
        assert!(keys.len() <= 64);
        let lines = keys.iter().map(|key| {
            (key.fingerprint % 2 == 1).then(|| {
                OriginalLine {
                    integrity: LineIntegrity::Intact,
                    is_truncated: false,
                    text: format!("{node} {}", key.fingerprint),
                }
                .encode()
            })
        });
        Box::pin(std::future::ready(
            site.starts_with("port").then(|| lines.take(10).collect()),
        ))
    }
}
