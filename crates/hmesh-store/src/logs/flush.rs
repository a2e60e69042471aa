//! Copies chunks from the memtable to segments. Nothing refers to the copies until they are durable.

use std::collections::BTreeMap;
use std::io;

use hmesh_log::{Coverage, StoredPiece};

use super::catalog::{Catalog, PREFIX};
use super::frame::{FORMAT_VERSION, FrameWriter};
use super::memtable::Memtable;
use super::segment::{Class, CompressedPiece, SegmentFrame};
use super::wal::{Manifest, Wal};
use super::{ChunkKey, FileId, format_file_name, remove_obsolete_file};
use crate::SyncHandle;

/// Bounds the scan of an unsealed segment at start-up, and the size of its table in memory.
const MAX_SEGMENT_BYTES: u64 = 64 << 20;
/// Below the maximum size, one segment holds at most this fraction of all bytes, so that expiry
/// frees space in small steps on small sites too.
const MIN_SEGMENT_COUNT: u64 = 16;

/// A flush whose sync is in progress.
pub struct Flush {
    /// The new length of each segment that was written.
    pub lengths: Manifest,
    chunks: Vec<ChunkKey>,
    revision: u64,
    sync: io::Result<SyncHandle>,
}

impl Flush {
    pub fn start(memtable: &Memtable, catalog: &mut Catalog, min_segment_bytes: u64) -> Flush {
        let size_limit = (catalog.get_totals().byte_count / MIN_SEGMENT_COUNT)
            .max(min_segment_bytes)
            .min(MAX_SEGMENT_BYTES);
        let mut classes = BTreeMap::<Class, Vec<&StoredPiece>>::new();
        let (mut chunks, mut lengths) = (Vec::new(), Manifest::new());
        for (id, record) in memtable.select_flushable() {
            chunks.push(id);
            classes
                .entry(Class::of_log(record.log, catalog.floors.own_node))
                .or_default()
                .push(record);
        }
        let written = classes.into_iter().try_for_each(|(class, records)| {
            let id = select_segment(catalog, class, &records, size_limit, &mut lengths)?;
            let writer = encode_records(catalog, id, memtable, &records)?;
            append_frames(catalog, id, &writer, &mut lengths)
        });
        let names: Vec<_> = lengths
            .keys()
            .map(|&id| format_file_name(PREFIX, id))
            .collect();
        let sync = written.map(|()| catalog.file_system.start_sync(&names));
        Flush {
            lengths,
            chunks,
            revision: memtable.revision,
            sync,
        }
    }

    pub fn is_finished(&self) -> bool {
        !self
            .sync
            .as_ref()
            .is_ok_and(|handle| handle.get_result().is_none())
    }

    /// Moves the chunks of a finished flush from `memtable` to `catalog`, unless it failed.
    pub fn commit(self, memtable: &mut Memtable, catalog: &mut Catalog, wal: &mut Wal) {
        let result = self.sync.and_then(|handle| match handle.get_result() {
            Some(Err(error)) => Err(io::Error::new(error.kind(), error.to_string())),
            _ => self.lengths.iter().try_for_each(|(&id, &length)| {
                catalog.load_segment(id, length, &mut Coverage::default())
            }),
        });
        match &result {
            Ok(()) => {
                wal.is_manifest_stale = true;
                // Otherwise the WAL file still holds every flushed chunk that a sync must cover.
                if memtable.drop_flushed(&self.chunks, self.revision) {
                    wal.refresh_manifest();
                }
            }
            Err(error) => {
                tracing::error!(%error, "cannot write a segment");
                for &id in self.lengths.keys() {
                    if !catalog.segments.contains_key(&id) {
                        catalog.remove_segment(id);
                        remove_obsolete_file(&*catalog.file_system, &format_file_name(PREFIX, id));
                    }
                }
            }
        }
    }
}

/// Returns the segment to append to. Seals the other unsealed segments of `class`: those that are
/// full, have a damaged footer, or end in the bytes of a flush that was not committed.
fn select_segment(
    catalog: &mut Catalog,
    class: Class,
    records: &[&StoredPiece],
    size_limit: u64,
    lengths: &mut Manifest,
) -> io::Result<FileId> {
    let segments = catalog
        .segments
        .iter()
        .filter(|(_, segment)| segment.get_class(catalog.floors.own_node) == Some(class));
    let newest_id = segments.clone().map(|(&id, _)| id).next_back();
    // The highest id holds the current copy of a chunk, which may be in a segment of mixed origins.
    let is_superseded = |id| {
        matches!(class, Class::OwnEvidence | Class::Replica(_))
            && records.iter().any(|record| {
                let index = record.get_chunk_index();
                (catalog.find_chunks(record.log, index..index + 1)).any(|(other, _)| other > id)
            })
    };
    let newest_id = newest_id.filter(|id| !is_superseded(*id));
    for (&id, segment) in segments {
        let Some(table) = catalog.unsealed.get(&id) else {
            continue;
        };
        let file_length = catalog.file_system.get_length(&segment.name)?;
        if Some(id) == newest_id && file_length == segment.length && file_length < size_limit {
            return Ok(id);
        }
        let mut writer = FrameWriter::new(file_length);
        table.write_footer(segment.data_length, &mut writer);
        append_frames(catalog, id, &writer, lengths)?;
    }
    catalog.last_id += 1;
    catalog
        .file_system
        .create_file(&format_file_name(PREFIX, catalog.last_id))?;
    Ok(catalog.last_id)
}

/// Encodes `records`, which are sorted by log, for the end of segment `id`.
fn encode_records(
    catalog: &Catalog,
    id: FileId,
    memtable: &Memtable,
    records: &[&StoredPiece],
) -> io::Result<FrameWriter> {
    let mut writer = FrameWriter::new(
        catalog
            .segments
            .get(&id)
            .map_or(0, |segment| segment.length),
    );
    if writer.get_offset() == 0 {
        writer.push_frame(&SegmentFrame::Header {
            version: FORMAT_VERSION,
        });
    }
    for log_records in records.chunk_by(|left, right| left.log == right.log) {
        let log = log_records[0].log;
        let table = catalog
            .unsealed
            .get(&id)
            .and_then(|table| table.0.get(&log));
        if table.is_none_or(|table| table.certificate_offset == 0)
            && let Some(certificate) = memtable.get_certificate(log)
        {
            writer.push_frame(&SegmentFrame::Certificate(log, certificate.clone()));
        }
        for record in log_records {
            let chunk = (log, record.get_chunk_index());
            let piece = match memtable.get_compressed(chunk) {
                Some(piece) => piece.clone(),
                None if record.starts_chunk() => CompressedPiece::compress(record, None)?,
                None => CompressedPiece::compress(record, catalog.locate_chunk(chunk)?)?,
            };
            writer.push_frame(&SegmentFrame::Piece(piece));
        }
    }
    Ok(writer)
}

fn append_frames(
    catalog: &Catalog,
    id: FileId,
    writer: &FrameWriter,
    lengths: &mut Manifest,
) -> io::Result<()> {
    lengths.insert(id, writer.get_offset());
    if u32::try_from(writer.get_offset()).is_err() {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    catalog
        .file_system
        .append(&format_file_name(PREFIX, id), &writer.bytes)
}
