//! The write-ahead log: a snapshot of the memtable and the segment list, then one batch per sync.
//!
//! Rotation, a restart and a failed write are all handled in the same way, by writing a new file
//! from memory. So no byte whose write-back may have failed is ever relied on.

use std::collections::BTreeMap;
use std::io;
use std::mem::take;
use std::sync::{Arc, OnceLock, Weak};

use hmesh_identity::Certificate;
use hmesh_log::{Coverage, LogId, StoredPiece};
use serde::{Deserialize, Serialize};

use super::frame::{FORMAT_VERSION, FrameReader, FrameWriter, check_version};
use super::memtable::Memtable;
use super::{FileId, format_file_name, list_file_ids, remove_obsolete_file};
use crate::{FileSystem, SyncKind};

const PREFIX: &str = "wal-";

/// The length up to which each segment is known to be durable.
pub type Manifest = BTreeMap<FileId, u64>;

#[derive(Serialize, Deserialize)]
pub enum WalFrame {
    Header {
        version: u32,
    },
    Certificate(LogId, Certificate),
    Record(StoredPiece),
    Removal(Coverage),
    State {
        name: String,
        #[serde(with = "serde_bytes")]
        value: Vec<u8>,
    },
    /// Ends the snapshot.
    Manifest(Manifest),
    /// Follows a successful sync. All earlier bytes were durable, so damage in them is not a torn write.
    Synced,
}

/// The readable content of one WAL file.
#[derive(Default)]
pub struct Recovered {
    pub frames: Vec<WalFrame>,
    pub manifest: Option<Manifest>,
    pub corrupt_frame_count: u64,
    /// Whether the whole snapshot was written.
    is_complete: bool,
}

fn read_wal(file_system: &dyn FileSystem, id: FileId) -> io::Result<Recovered> {
    let name = &format_file_name(PREFIX, id);
    let length = file_system.get_length(name)?;
    let create_reader =
        |offset, id| FrameReader::new(file_system, name, offset..length).with_file_id(id);
    // Release 0.1 wrote no file id. The first frame is valid either way, so this skips it.
    let first_damage = create_reader(1, id).scan_frame::<WalFrame>()?;
    let has_file_id = first_damage.is_some_and(|(range, _)| range.end < length);
    let id = if has_file_id { id } else { 0 };
    let mut reader = create_reader(0, id);
    let mut recovered = Recovered::default();
    let mut damaged_offsets = Vec::new();
    let mut first_index_after_damage = usize::MAX;
    while let Some((range, frame)) = reader.scan_frame()? {
        match frame {
            None => {
                damaged_offsets.push(range.start);
                if recovered.is_complete {
                    first_index_after_damage = first_index_after_damage.min(recovered.frames.len());
                }
            }
            Some(WalFrame::Header { version }) => check_version(name, version)?,
            Some(WalFrame::Manifest(manifest)) => {
                recovered.manifest = Some(manifest);
                recovered.is_complete = damaged_offsets.is_empty();
            }
            Some(WalFrame::Synced) => {
                for offset in damaged_offsets.drain(..) {
                    tracing::error!(file = name, offset, "corrupt record");
                    recovered.corrupt_frame_count += 1;
                }
                (recovered.is_complete, first_index_after_damage) = (true, usize::MAX);
            }
            Some(frame) => recovered.frames.push(frame),
        }
    }
    let mut is_padding = true;
    for &offset in &damaged_offsets {
        if !create_reader(offset, id).may_be_torn()? {
            tracing::error!(file = name, offset, "corrupt record");
            recovered.corrupt_frame_count += 1;
        } else if is_padding {
            let mut remainder = vec![0; (length - offset) as usize];
            file_system.read_at(name, offset, &mut remainder)?;
            // Zeros pad the last block.
            is_padding = remainder.iter().all(|&byte| byte == 0);
            if !is_padding {
                tracing::warn!(file = name, offset, "ignoring a torn write");
            }
        }
    }
    // A state value may describe earlier records, so it must not outlive them in a torn batch.
    let torn_frames = first_index_after_damage.min(recovered.frames.len())..;
    recovered
        .frames
        .extract_if(torn_frames, |frame| matches!(frame, WalFrame::State { .. }))
        .for_each(drop);
    Ok(recovered)
}

/// The [`WalFrame::Synced`] that follows a batch. It has no sync of its own: the next batch's sync
/// or the kernel's write-back takes it to the disk.
pub struct SyncMarker {
    /// Weak, because the file system owns the callback that holds this marker.
    file_system: Weak<dyn FileSystem>,
    pub file_name: String,
    bytes: Vec<u8>,
    is_appended: OnceLock<bool>,
}

impl SyncMarker {
    /// Appends the frame unless an earlier call tried to, and returns whether it is in the file.
    /// The batch must be durable.
    pub fn append_once(&self) -> bool {
        *self.is_appended.get_or_init(|| {
            self.file_system
                .upgrade()
                .is_some_and(|file_system| file_system.append(&self.file_name, &self.bytes).is_ok())
        })
    }
}

struct CurrentFile {
    id: FileId,
    name: String,
    length: u64,
    /// `None` until the snapshot is durable.
    snapshot_length: Option<u64>,
    /// The marker of the batch that is being synced. `length` includes it.
    marker: Option<Arc<SyncMarker>>,
}

impl CurrentFile {
    fn append_batch(
        &mut self,
        file_system: &Arc<dyn FileSystem>,
        batch: &FrameWriter,
    ) -> io::Result<Arc<SyncMarker>> {
        file_system.append(&self.name, &batch.bytes)?;
        let mut writer = FrameWriter::new(batch.get_offset()).with_file_id(self.id);
        writer.push_frame(&WalFrame::Synced);
        self.length = writer.get_offset();
        let marker = SyncMarker {
            file_system: Arc::downgrade(file_system),
            file_name: self.name.clone(),
            bytes: writer.bytes,
            is_appended: OnceLock::new(),
        };
        Ok(self.marker.insert(Arc::new(marker)).clone())
    }
}

pub struct Wal {
    file_system: Arc<dyn FileSystem>,
    last_id: FileId,
    current: Option<CurrentFile>,
    is_rotation_due: bool,
    /// Whether a flush has been committed since the last snapshot.
    pub is_manifest_stale: bool,
    /// Files that the next snapshot supersedes.
    obsolete_files: Vec<String>,
    /// Files that the snapshot in `current` supersedes, once it is durable.
    superseded_files: Vec<String>,
}

impl Wal {
    /// Reads the newest file that has a complete snapshot, or else the oldest file.
    pub fn open(file_system: Arc<dyn FileSystem>) -> io::Result<(Wal, Recovered)> {
        let ids = list_file_ids(&*file_system, PREFIX)?;
        let names: Vec<_> = ids.iter().map(|&id| format_file_name(PREFIX, id)).collect();
        let mut recovered = Recovered::default();
        for &id in ids.iter().rev() {
            let newer_corrupt_count = recovered.corrupt_frame_count;
            recovered = read_wal(&*file_system, id)?;
            recovered.corrupt_frame_count += newer_corrupt_count;
            if recovered.is_complete {
                break;
            }
        }
        let wal = Wal {
            file_system,
            last_id: ids.last().copied().unwrap_or(0),
            current: None,
            is_rotation_due: false,
            is_manifest_stale: false,
            obsolete_files: names,
            superseded_files: Vec::new(),
        };
        Ok((wal, recovered))
    }

    /// Makes the next write a snapshot, after which `obsolete_files` are removed.
    pub fn request_rotation(&mut self, obsolete_files: impl IntoIterator<Item = String>) {
        self.is_rotation_due = true;
        self.obsolete_files.extend(obsolete_files);
    }

    /// Makes the next write a snapshot if the manifest lacks a committed flush.
    pub fn refresh_manifest(&mut self) {
        self.is_rotation_due |= self.is_manifest_stale;
    }

    pub fn get_length(&self) -> u64 {
        self.current.as_ref().map_or(0, |file| file.length)
    }

    /// Returns by how much the batches exceed the snapshot, which a rotation writes again.
    pub fn get_reclaimable_bytes(&self) -> u64 {
        let snapshot_length = self
            .current
            .as_ref()
            .filter(|_| !self.is_rotation_due)
            .and_then(|file| file.snapshot_length);
        snapshot_length.map_or(0, |length| self.get_length().saturating_sub(2 * length))
    }

    /// Writes the changes of `memtable`, and returns their marker if there are any.
    /// `finish_sync` must be called before the next write, also after an error.
    pub fn write_batch(
        &mut self,
        memtable: &mut Memtable,
        get_manifest: impl FnOnce() -> Manifest,
    ) -> io::Result<Option<Arc<SyncMarker>>> {
        if take(&mut self.is_rotation_due) {
            self.obsolete_files
                .extend(self.current.take().map(|file| file.name));
        }
        let Some(file) = &mut self.current else {
            return self.write_snapshot(memtable, get_manifest()).map(Some);
        };
        let mut writer = FrameWriter::new(file.length).with_file_id(file.id);
        memtable.write_changes(&mut writer);
        if writer.bytes.is_empty() {
            return Ok(None);
        }
        file.append_batch(&self.file_system, &writer).map(Some)
    }

    fn write_snapshot(
        &mut self,
        memtable: &mut Memtable,
        manifest: Manifest,
    ) -> io::Result<Arc<SyncMarker>> {
        self.is_manifest_stale = false;
        self.last_id += 1;
        let name = format_file_name(PREFIX, self.last_id);
        self.file_system.create_wal_file(&name)?;
        let mut writer = FrameWriter::new(0).with_file_id(self.last_id);
        writer.push_frame(&WalFrame::Header {
            version: FORMAT_VERSION,
        });
        memtable.mark_all_unlogged();
        memtable.write_changes(&mut writer);
        writer.push_frame(&WalFrame::Manifest(manifest));
        self.superseded_files.append(&mut self.obsolete_files);
        let file = self.current.insert(CurrentFile {
            id: self.last_id,
            name,
            length: 0,
            snapshot_length: None,
            marker: None,
        });
        file.append_batch(&self.file_system, &writer)
    }

    /// Returns the sync that the last `write_batch` needs.
    pub fn get_sync_kind(&self) -> SyncKind {
        match &self.current {
            Some(file) if file.snapshot_length.is_some() => SyncKind::UrgentContent,
            _ => SyncKind::Urgent,
        }
    }

    /// Records whether the last `write_batch` became durable.
    pub fn finish_sync(&mut self, is_durable: bool) {
        let Some(mut file) = self.current.take() else {
            return;
        };
        if is_durable {
            self.is_rotation_due |= file
                .marker
                .take()
                .is_some_and(|marker| !marker.append_once());
            file.snapshot_length.get_or_insert(file.length);
            self.current = Some(file);
            for name in self.superseded_files.drain(..) {
                remove_obsolete_file(&*self.file_system, &name);
            }
        } else if file.snapshot_length.is_some() {
            self.obsolete_files.push(file.name);
        } else {
            remove_obsolete_file(&*self.file_system, &file.name);
        }
    }
}
