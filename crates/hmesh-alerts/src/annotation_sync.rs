//! Keeps a console's store and its annotation logs equal. Each refills the other after a loss.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hmesh_identity::{Certificate, PublicKey};
use hmesh_log::Coverage;
use hmesh_verdict::alert::VerdictOutcome;
use rusqlite::Connection;
use tokio::time::Instant;

use crate::annotation::Action;
use crate::store::{annotation_signers, annotation_updates, annotations, deliveries, metadata};
use crate::{AlertStore, MeshView, StoreError};

/// The longest delay before another console's annotation is stored.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The longest time for which an alert, or an unlogged annotation, waits for a first exchange that
/// brings nothing.
const MAX_OUTPUT_DELAY: Duration = Duration::from_secs(10);

/// The log entries that the database with `store_id` is known to hold.
#[derive(Default)]
pub(crate) struct SyncProgress {
    store_id: String,
    stored: Coverage,
    /// The voided entries, which it is known not to hold unless a valid entry repeats them.
    voided: Coverage,
    /// The voided keys with which the outputs' attempts have been compared.
    compared_keys: BTreeSet<PublicKey>,
}

/// Copies annotations between `store` and the logs of `mesh`. It never completes.
///
/// The outputs wait for the first exchange after a start or a repair, which may bring mutes and deliveries.
pub fn run_annotation_sync(store: AlertStore, mesh: Arc<dyn MeshView>) -> impl Future<Output = ()> {
    store.hold_outputs();
    async move {
        let mut progress = SyncProgress::default();
        let mut annotations = store.subscribe_annotations();
        let (started_at, mut held_since) = (Instant::now(), None);
        loop {
            let has_annotations = mesh.has_annotations();
            // A restored store has other consoles' annotations. If this console signed them before
            // their logs arrive, they would outlast the voiding of their authors.
            let may_append = has_annotations || started_at.elapsed() >= MAX_OUTPUT_DELAY;
            let former_stored = progress.stored.clone();
            let result = progress.copy_annotations(&store, &*mesh, may_append).await;
            if progress.stored != former_stored {
                held_since = None;
            }
            let has_timed_out = store.has_held_alerts()
                && held_since.get_or_insert_with(Instant::now).elapsed() >= MAX_OUTPUT_DELAY;
            if has_annotations && result.is_ok() || has_timed_out {
                store.release_outputs(&progress.store_id);
                held_since = None;
            }
            if let Err(error) = result {
                tracing::warn!(%error, "cannot exchange annotations with the mesh; retrying");
                progress = SyncProgress::default();
            }
            _ = tokio::time::timeout(POLL_INTERVAL, annotations.changed()).await;
        }
    }
}

/// Quarantines the voided verdicts whose unverified alerts an output has attempted before this console
/// lost its disk, so that it sends their withdrawals. No peer sends it a voided verdict.
async fn quarantine_voided_attempts(
    store: &AlertStore,
    mesh: &dyn MeshView,
) -> Result<(), StoreError> {
    for attempt in store.read(deliveries::list_open_attempts).await? {
        if let Action::Attempt {
            position: Some(position),
            certificate: Some(pem),
            alert,
            ..
        } = attempt.action
            && Certificate::from_pem(&pem)
                .is_ok_and(|certificate| mesh.is_history_void(&certificate))
        {
            let outcome = VerdictOutcome::Quarantined {
                origin: alert.detected_by,
                reason: "the origin's key is revoked".to_owned(),
                voided_alert_id: None,
            };
            store.submit(position, Box::new(outcome));
        }
    }
    Ok(())
}

impl SyncProgress {
    /// Stores the valid entries of the logs, and deletes the annotations that only voided entries hold.
    /// With `may_append`, then appends the annotations that no log holds. One that was logged before
    /// waits until a peer has sent its annotations and revocations, and is deleted if its signers are void.
    pub(crate) async fn copy_annotations(
        &mut self,
        store: &AlertStore,
        mesh: &dyn MeshView,
        may_append: bool,
    ) -> Result<(), StoreError> {
        let store_id = store.read(metadata::get_store_id).await?;
        if store_id != self.store_id {
            store
                .write(|transaction| annotations::mark_all_unlogged(transaction))
                .await?;
            *self = Self {
                store_id,
                ..Self::default()
            };
        }
        let voided_keys = (mesh.list_voided_keys()).filter(|_| mesh.has_annotations());
        let mut voided_ids = BTreeSet::new();
        loop {
            let payloads = mesh.read_annotations(&mut self.stored);
            if payloads.is_empty() {
                // This read is the last, so it finds every entry that the others have skipped as voided.
                let batches =
                    std::iter::repeat_with(|| mesh.read_voided_annotations(&mut self.voided));
                let voided = batches.take_while(|batch| !batch.is_empty()).flatten();
                let ids = Vec::from_iter(voided.map(|payload| annotations::compute_id(&payload)));
                if ids.is_empty() {
                    break;
                }
                voided_ids.extend(ids);
                // A valid entry may hold the same annotation.
                self.stored = Coverage::default();
                continue;
            }
            for (payload, _) in &payloads {
                voided_ids.remove(&annotations::compute_id(payload));
            }
            let insertion = store.write(move |transaction| {
                (payloads.iter()).try_for_each(|(payload, keys)| {
                    let id = annotations::compute_id(payload);
                    annotation_signers::insert_signer(transaction, id, keys)?;
                    annotation_updates::insert_annotation(transaction, payload, true)
                })
            });
            insertion.await?;
            store.advance_revision();
        }
        let mut list_appendable: fn(&Connection) -> _ = annotations::list_unsigned;
        if let Some(keys) = voided_keys {
            if keys != self.compared_keys {
                quarantine_voided_attempts(store, mesh).await?;
                self.compared_keys = keys.clone();
            }
            // No peer sends a voided entry to a console that was restored without its logs.
            let ids =
                store.read(move |connection| annotation_signers::list_voided(connection, &keys));
            voided_ids.extend(ids.await?);
            list_appendable = annotations::list_unlogged;
        }
        if !voided_ids.is_empty() {
            store
                .write(move |transaction| {
                    annotation_updates::delete_annotations(transaction, voided_ids)
                })
                .await?;
            store.advance_revision();
        }
        let unlogged = store.read(list_appendable).await?;
        if may_append && !unlogged.is_empty() {
            mesh.append_annotations(unlogged);
        }
        Ok(())
    }
}
