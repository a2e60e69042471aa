//! Copies annotations between a store and the response logs: those of a vessel's incidents, in both
//! directions, and those that suppress automatic blocks. See journal/design/notes-on-board.md.

mod derived_state;
mod export;
mod import;
mod suppressions;
mod vessel_alerts;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hmesh_api::{Audience, SharedAnnotation};
use hmesh_correlate::RuleSet;
use hmesh_identity::{Identity, PublicKey, Role};
use tokio::time::Instant;

use self::export::{Cursor, Export, list_exports};
pub use self::suppressions::Suppressions;
use crate::store::annotations::compute_id;
use crate::store::{annotation_signers, annotation_updates};
use crate::{AlertStore, StoreError};

/// The longest delay before a peer's annotation is stored.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The time in which another console shares its own annotation.
const FOREIGN_DELAY: Duration = Duration::from_secs(10);
/// The interval at which a console tries the crews' annotations whose incidents it lacked.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// The state of the mesh that decides what is shared.
#[derive(Clone)]
pub struct SharingContext {
    /// That of this process.
    pub identity: Arc<Identity>,
    /// The rules in use.
    pub rules: Arc<RuleSet>,
    /// On a console, all vessels. On a vessel, that one.
    pub vessel_names: Vec<String>,
    /// The keys whose whole history is void.
    pub voided_keys: BTreeSet<PublicKey>,
    /// Changes with [`ResponseLogs::list_annotations`].
    pub annotation_version: u64,
    /// Whether this process serves its own store, and not a holder's.
    pub serves_store: bool,
    /// How long a vessel's annotations are kept.
    pub retention_ms: i64,
    /// The wall clock.
    pub unix_ms: i64,
}

/// The response logs of the running mesh.
pub trait ResponseLogs: Send + Sync {
    /// Returns `None` while the logs are being read.
    fn get_sharing_context(&self) -> Option<SharingContext>;

    /// Returns the valid annotations in the logs.
    fn list_annotations(&self) -> Vec<Arc<SharedAnnotation>>;

    /// Signs and spreads an annotation. Returns false if this process has reached its limit.
    fn share_annotation(&self, audience: Audience, expires_at_ms: i64, payload: Vec<u8>) -> bool;
}

type SharedId = (Audience, [u8; 16]);

/// What has been copied between the logs and the database with `store_id`.
#[derive(Default)]
pub(crate) struct SharingProgress {
    store_id: String,
    annotation_version: Option<u64>,
    logged_ids: BTreeSet<SharedId>,
    /// The logged annotations that this store needs no more.
    imported_ids: BTreeSet<SharedId>,
    unimported: Vec<(SharedId, Arc<SharedAnnotation>)>,
    next_import: Option<Instant>,
    /// The rule version and the vessels for which `cursor` is valid.
    scanned_context: Option<(u64, Vec<String>)>,
    cursor: Cursor,
    /// Whether the store has had an annotation since the last scan.
    has_new_annotation: bool,
    voided_keys: BTreeSet<PublicKey>,
    /// Each with the time at which this process shares it.
    exports: BTreeMap<SharedId, (Export, Instant)>,
}

/// Copies annotations between `store` and `logs`. It never completes.
pub async fn run_annotation_sharing(store: AlertStore, logs: Arc<dyn ResponseLogs>) {
    let mut progress = SharingProgress::default();
    let mut annotations = store.subscribe_annotations();
    loop {
        if let Some(context) = logs.get_sharing_context()
            && let Err(error) = progress.share_annotations(&store, &*logs, context).await
        {
            tracing::warn!(%error, "cannot share annotations with the mesh; retrying");
            progress = SharingProgress::default();
        }
        progress.has_new_annotation |=
            (tokio::time::timeout(POLL_INTERVAL, annotations.changed()).await).is_ok();
    }
}

impl SharingProgress {
    /// A node reads its store only after a change, because a read commits the verdicts that it has deferred.
    pub(crate) async fn share_annotations(
        &mut self,
        store: &AlertStore,
        logs: &dyn ResponseLogs,
        context: SharingContext,
    ) -> Result<(), StoreError> {
        let Some(store_id) = store.poll_store_id() else {
            return Ok(());
        };
        if store_id != self.store_id {
            *self = Self {
                store_id,
                ..Self::default()
            };
        }
        if self.annotation_version.replace(context.annotation_version)
            != Some(context.annotation_version)
        {
            self.read_logs(logs, &context.identity);
        }
        if context.serves_store && self.next_import.is_none_or(|time| time <= Instant::now()) {
            self.import_annotations(store, &context).await?;
        }
        let is_console = context.identity.role == Role::Console;
        if context.voided_keys != self.voided_keys {
            self.voided_keys = context.voided_keys.clone();
            // A deletion frees rowids.
            self.scanned_context = None;
            if !is_console {
                delete_voided_annotations(store, context.voided_keys.clone()).await?;
            }
        }
        let scanned_context = Some((context.rules.version(), context.vessel_names.clone()));
        let is_new_context = self.scanned_context != scanned_context;
        if is_new_context {
            (self.scanned_context, self.cursor) = (scanned_context, Cursor::default());
            self.exports.clear();
        }
        let changed_ids = store.take_followed_incidents();
        let has_audience =
            !(context.vessel_names.is_empty() && context.rules.pack().get_responses().is_empty());
        if has_audience
            && (is_console || is_new_context || std::mem::take(&mut self.has_new_annotation))
        {
            self.scan_store(store, context, changed_ids).await?;
        }
        self.export_annotations(logs);
        Ok(())
    }

    fn read_logs(&mut self, logs: &dyn ResponseLogs, identity: &Identity) {
        self.logged_ids.clear();
        (self.unimported, self.next_import) = (Vec::new(), None);
        for shared in logs.list_annotations() {
            let id = (shared.audience, compute_id(&shared.payload));
            let is_needed = match identity.role {
                // The consoles have their own annotation logs.
                Role::Console => {
                    shared.audience != Audience::Fleet && shared.signer.role == Role::Node
                }
                _ => shared.audience == Audience::Vessel(identity.site),
            };
            self.logged_ids.insert(id);
            if is_needed && !self.imported_ids.contains(&id) {
                self.unimported.push((id, shared));
            }
        }
        self.imported_ids.retain(|id| self.logged_ids.contains(id));
    }

    async fn import_annotations(
        &mut self,
        store: &AlertStore,
        context: &SharingContext,
    ) -> Result<(), StoreError> {
        if self.unimported.is_empty() {
            return Ok(());
        }
        let is_console = context.identity.role == Role::Console;
        let annotations = std::mem::take(&mut self.unimported);
        let import = store.write(move |transaction| {
            let (mut imported_ids, mut unimported) = (Vec::new(), Vec::new());
            for (id, shared) in annotations {
                if !is_console {
                    import::import_on_board(transaction, &shared)?;
                } else if !import::import_ashore(transaction, &shared)? {
                    unimported.push((id, shared));
                    continue;
                }
                imported_ids.push(id);
            }
            Ok((imported_ids, unimported))
        });
        let (imported_ids, unimported) = import.await?;
        if !imported_ids.is_empty() {
            store.record_annotation();
        }
        self.imported_ids.extend(imported_ids);
        (self.unimported, self.next_import) = (unimported, Some(Instant::now() + RETRY_INTERVAL));
        Ok(())
    }

    async fn scan_store(
        &mut self,
        store: &AlertStore,
        context: SharingContext,
        changed_ids: BTreeSet<i64>,
    ) -> Result<(), StoreError> {
        // A node deletes the annotations of expired incidents, which frees rowids. It has few.
        let cursor = match context.identity.role {
            Role::Console => self.cursor,
            _ => Cursor::default(),
        };
        let scan =
            store.read(move |connection| list_exports(connection, &context, cursor, changed_ids));
        let (exports, cursor) = scan.await?;
        self.cursor = cursor;
        for export in exports {
            let due = Instant::now() + FOREIGN_DELAY * u32::from(export.is_foreign);
            (self.exports.entry((export.audience, export.ids[0]))).or_insert((export, due));
        }
        Ok(())
    }

    fn export_annotations(&mut self, logs: &dyn ResponseLogs) {
        let (now, logged_ids) = (Instant::now(), &mut self.logged_ids);
        self.exports.retain(|id, (export, due)| {
            if (export.ids.iter()).any(|id| logged_ids.contains(&(export.audience, *id))) {
                return false;
            }
            let is_shared = *due <= now
                && logs.share_annotation(
                    export.audience,
                    export.expires_at_ms,
                    export.payload.clone(),
                );
            logged_ids.extend(is_shared.then(|| (id.0, compute_id(&export.payload))));
            !is_shared
        });
    }
}

async fn delete_voided_annotations(
    store: &AlertStore,
    keys: BTreeSet<PublicKey>,
) -> Result<(), StoreError> {
    let deletion = store.write(move |transaction| {
        let ids = annotation_signers::list_voided(transaction, &keys)?;
        annotation_updates::delete_annotations(transaction, ids)
    });
    deletion.await?;
    store.advance_revision();
    Ok(())
}
