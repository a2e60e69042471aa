//! Writes a site's signed history straight into the stores of stopped nodes.

use std::sync::{Arc, mpsc};

use anyhow::{Context, anyhow};
use hmesh_cluster::{Cluster, KEYS_DIRECTORY};
use hmesh_correlate::{Extractor, RuleSet};
use hmesh_event::{Parser, ParserOptions};
use hmesh_identity::Credentials;
use hmesh_log::merkle::Head;
use hmesh_log::{
    Chunk, ChunkId, Floors, LogId, Storage, StoredPiece, Stream, SyncToken, encode_observation,
};
use hmesh_store::{DiskFileSystem, Store, StoreOptions};

use crate::load::events::Signal;

/// About one flush of a store.
const RECORDS_PER_SYNC: usize = 512;

/// The store of one stopped node.
pub(super) struct Disk {
    store: Store,
    sync_results: mpsc::Receiver<Result<(), String>>,
    unsynced_count: usize,
}

impl Disk {
    pub(super) fn open(cluster: &Cluster, node: usize) -> anyhow::Result<Self> {
        let file_system = DiskFileSystem::open(&cluster.get_data_directory(node).join("mesh"))?;
        let (sender, sync_results) = mpsc::channel();
        let on_synced = move |_, result| drop(sender.send(result));
        let mut store = Store::open(Arc::new(file_system), StoreOptions::default(), on_synced)?;
        store.set_floors(Floors::keep_all(
            read_credentials(cluster, node)?.identity().node,
        ));
        Ok(Disk {
            store,
            sync_results,
            unsynced_count: 0,
        })
    }

    pub(super) fn append_record(
        &mut self,
        origin: &Credentials,
        record: StoredPiece,
    ) -> anyhow::Result<()> {
        if self.store.load_certificate(record.log)?.is_none() {
            self.store
                .store_certificate(record.log, &origin.identity().certificate);
        }
        self.store.append_replaceable(record);
        self.unsynced_count += 1;
        if self.unsynced_count >= RECORDS_PER_SYNC {
            self.sync_records()?;
        }
        Ok(())
    }

    fn sync_records(&mut self) -> anyhow::Result<()> {
        self.unsynced_count = 0;
        self.store.begin_sync(SyncToken(0));
        self.sync_results.recv()?.map_err(|error| anyhow!(error))
    }

    pub(super) fn close(mut self) -> anyhow::Result<()> {
        self.store.persist_replaceable();
        self.sync_records()
    }
}

fn read_credentials(cluster: &Cluster, node: usize) -> anyhow::Result<Credentials> {
    let name = &cluster.get_layout().members[node].name;
    let keys_directory = cluster.get_bundle_directory().join(KEYS_DIRECTORY);
    Ok(hmesh_credentials::read_credentials(
        &keys_directory.join(name),
    )?)
}

/// One evidence log of one node.
pub(super) struct LogWriter {
    pub(super) credentials: Credentials,
    id: ChunkId,
    chunk: Chunk,
    extractor: Extractor,
    parser: Parser,
}

impl LogWriter {
    pub(super) fn new(
        cluster: &Cluster,
        rules: &Arc<RuleSet>,
        node: usize,
    ) -> anyhow::Result<Self> {
        let credentials = read_credentials(cluster, node)?;
        let log = LogId {
            site: credentials.identity().site,
            stream: Stream::Evidence,
            origin: credentials.identity().node,
            epoch: rand::random_range(0..LogId::EPOCH_LIMIT),
        };
        Ok(LogWriter {
            credentials,
            id: ChunkId { log, index: 0 },
            chunk: Chunk::from_record(None),
            extractor: Extractor::new(rules.clone()),
            parser: Parser::new(ParserOptions::default()),
        })
    }

    /// Logs an event, and returns the chunk that it fills. No event of a load has the same entity.
    pub(super) fn append_event(
        &mut self,
        signal: Signal,
        entity: u32,
        time_ms: i64,
    ) -> anyhow::Result<Option<StoredPiece>> {
        let [category, action, outcome, _] = signal.get_template();
        let line = format!(
            r#"{{"@timestamp":"{}","host.name":"{}","event.id":"{}-{}","event.category":"{category}","event.action":"{action}","event.outcome":"{outcome}","source.ip":"{}","user.name":"h{entity:08x}","destination.port":22}}"#,
            hmesh_proto::Timestamp(time_ms),
            self.credentials.identity().name,
            self.id.index,
            self.chunk.entry_count,
            format_address(entity),
        );
        let event = self
            .parser
            .parse_line(line.as_bytes(), time_ms)
            .ok()
            .flatten();
        let mut observations = Vec::new();
        (self.extractor).extract_observations(
            &event.context("cannot parse a generated event")?,
            &mut observations,
        );
        let observation = observations
            .first()
            .context("a generated event matches no rule")?;
        self.chunk
            .push_entry(&encode_observation(observation), time_ms);
        let is_full = self.chunk.entry_count == self.id.log.get_chunk_length();
        Ok(is_full.then(|| self.seal_chunk()).flatten())
    }

    /// Signs the open chunk, unless it is empty.
    pub(super) fn seal_chunk(&mut self) -> Option<StoredPiece> {
        let (mut chunk, id) = (
            std::mem::replace(&mut self.chunk, Chunk::from_record(None)),
            self.id,
        );
        self.id.index += 1;
        let leaves = (chunk.entry_count > 0).then(|| chunk.hash_leaves(chunk.entry_count))?;
        chunk.head = Some(Head::sign(&self.credentials, id, &leaves));
        chunk.into_unstored(id)
    }
}

pub(super) fn format_address(entity: u32) -> String {
    std::net::Ipv6Addr::from_bits(0x2001_0db8 << 96 | u128::from(entity)).to_string()
}
