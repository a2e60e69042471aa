//! Finds and reads chunks and certificates in the durable parts of the segment files.
//!
//! Memory holds 24 bytes per run of a sealed segment, not per chunk. A lookup reads one table item.

mod scrub;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use hmesh_identity::{Certificate, NodeId};
use hmesh_log::{Coverage, Floors, LogId, StoredPiece, TimeRange};

use super::frame::{FrameReader, check_version};
use super::segment::{ChunkTable, Class, Location, Run, SegmentFrame, Summary, TABLE_ITEM_BYTES};
use super::wal::Manifest;
use super::{
    ChunkKey, FileId, format_file_name, get_chunk_indexes, set_chunk_end, widen_to_chunks,
};
use crate::FileSystem;

pub const PREFIX: &str = "segment-";
/// Names an empty file, which records that a segment was removed before the manifest could omit it.
pub const EXPIRED_PREFIX: &str = "expired-";

pub struct Segment {
    pub name: String,
    /// The file may be longer, but later bytes are not known to be durable.
    pub length: u64,
    /// The length without the footer.
    pub data_length: u64,
    /// The logs with the lowest and the highest origin; `None` if no chunk is readable.
    outer_logs: Option<[LogId; 2]>,
    pub oldest_ms: i64,
    newest_ms: Option<i64>,
    pub expiry_ms: i64,
}

impl Segment {
    /// Returns `None` if no chunk is readable.
    pub fn get_class(&self, own_node: NodeId) -> Option<Class> {
        let classes = self.outer_logs?.map(|log| Class::of_log(log, own_node));
        classes.into_iter().min()
    }
}

/// Figures of all segments.
pub struct Totals {
    pub byte_count: u64,
    pub oldest_evidence_ms: Option<i64>,
    /// The highest [`Segment::expiry_ms`] of other origins' evidence.
    pub replica_expiry_ms: Option<i64>,
}

/// A run of a sealed segment.
struct SegmentRun {
    first_chunk: u64,
    chunk_count: u32,
    segment: FileId,
    table_offset: u32,
    certificate_offset: u32,
}

impl SegmentRun {
    fn get_chunk_indexes(&self) -> Range<u64> {
        self.first_chunk..self.first_chunk + u64::from(self.chunk_count)
    }
}

/// Where several segments hold one chunk, the segment with the highest id is current.
pub struct Catalog {
    pub file_system: Arc<dyn FileSystem>,
    pub segments: BTreeMap<FileId, Segment>,
    pub unsealed: BTreeMap<FileId, ChunkTable>,
    pub last_id: FileId,
    pub floors: Floors,
    extents: BTreeMap<LogId, Vec<SegmentRun>>,
    /// The start of each damaged range that was reported.
    damaged: BTreeSet<Location>,
    pub corrupt_frame_count: u64,
    scrub_cursor: Location,
    /// Each message and submission asks for these. A change of `segments` or `floors` clears them.
    totals: OnceCell<Totals>,
}

impl Catalog {
    pub fn new(file_system: Arc<dyn FileSystem>) -> Self {
        Catalog {
            file_system,
            segments: BTreeMap::new(),
            unsealed: BTreeMap::new(),
            last_id: 0,
            floors: Floors::keep_all(NodeId(0)),
            extents: BTreeMap::new(),
            damaged: BTreeSet::new(),
            corrupt_frame_count: 0,
            scrub_cursor: Location::default(),
            totals: OnceCell::new(),
        }
    }

    pub fn get_manifest(&self) -> Manifest {
        self.segments
            .iter()
            .map(|(&id, segment)| (id, segment.length))
            .collect()
    }

    pub fn set_floors(&mut self, floors: Floors) {
        self.floors = floors;
        self.totals.take();
    }

    pub fn get_totals(&self) -> &Totals {
        self.totals.get_or_init(|| {
            let select_segments = |includes_own| {
                (self.segments.values()).filter(move |segment| {
                    match segment.get_class(self.floors.own_node) {
                        Some(Class::OwnEvidence) => includes_own,
                        class => matches!(class, Some(Class::Replica(_))),
                    }
                })
            };
            Totals {
                byte_count: self.segments.values().map(|segment| segment.length).sum(),
                oldest_evidence_ms: select_segments(true).map(|segment| segment.oldest_ms).min(),
                replica_expiry_ms: select_segments(false)
                    .map(|segment| segment.expiry_ms)
                    .max(),
            }
        })
    }

    /// Indexes the first `length` bytes of a segment, and applies the new chunks to `coverage`.
    pub fn load_segment(
        &mut self,
        id: FileId,
        length: u64,
        coverage: &mut Coverage,
    ) -> io::Result<()> {
        let name = format_file_name(PREFIX, id);
        let summary = match Summary::read(&*self.file_system, &name, length)? {
            Some(summary) => {
                self.unsealed.remove(&id);
                self.insert_extents(id, &summary, coverage);
                summary
            }
            None => {
                let indexed_length = self.segments.get(&id).map_or(0, |segment| segment.length);
                self.scan_segment(id, indexed_length..length, coverage)?;
                self.unsealed.entry(id).or_default().summarize()
            }
        };
        let logs = summary.runs.iter().map(|run| run.log);
        let segment = Segment {
            name,
            length,
            data_length: summary.data_length.min(length),
            outer_logs: (logs.clone().min_by_key(|log| log.origin))
                .zip(logs.max_by_key(|log| log.origin))
                .map(Into::into),
            oldest_ms: summary
                .runs
                .iter()
                .map(|run| run.times.oldest_ms)
                .min()
                .unwrap_or(i64::MAX),
            newest_ms: summary.runs.iter().map(|run| run.times.newest_ms).max(),
            expiry_ms: summary.compute_expiry_ms(),
        };
        self.segments.insert(id, segment);
        self.totals.take();
        Ok(())
    }

    fn insert_extents(&mut self, segment: FileId, summary: &Summary, coverage: &mut Coverage) {
        let mut table_offset = u64::from(summary.table_offset);
        for run in &summary.runs {
            let extents = self.extents.entry(run.log).or_default();
            extents.reserve_exact(1);
            extents.push(SegmentRun {
                first_chunk: get_chunk_indexes(run.log, &run.sequences).start,
                chunk_count: run.count_chunks(),
                segment,
                table_offset: table_offset as u32,
                certificate_offset: run.certificate_offset,
            });
            table_offset += u64::from(run.count_chunks()) * TABLE_ITEM_BYTES;
            coverage.remove(run.log, widen_to_chunks(run.log, &run.sequences));
            coverage.insert(run.log, run.sequences.clone());
        }
    }

    fn scan_segment(
        &mut self,
        segment: FileId,
        range: Range<u64>,
        coverage: &mut Coverage,
    ) -> io::Result<()> {
        let (file_system, name) = (self.file_system.clone(), format_file_name(PREFIX, segment));
        let mut reader = FrameReader::new(&*file_system, &name, range);
        while let Some((frame_range, frame)) = reader.scan_frame()? {
            let offset = frame_range.start as u32;
            let tables = &mut self.unsealed.entry(segment).or_default().0;
            match frame {
                None => self.report_damage(Location { segment, offset }),
                Some(SegmentFrame::Header { version }) => check_version(&name, version)?,
                Some(SegmentFrame::Certificate(log, _)) => {
                    tables.entry(log).or_default().certificate_offset = offset
                }
                Some(SegmentFrame::Piece(piece)) => {
                    let StoredPiece {
                        log,
                        first_sequence,
                        ..
                    } = piece.record;
                    if piece
                        .previous
                        .is_some_and(|previous| self.damaged.contains(&previous))
                    {
                        self.damaged.insert(Location { segment, offset });
                    } else if let Some(end) =
                        set_chunk_end(coverage, log, first_sequence, piece.entry_count.into())
                    {
                        tables
                            .entry(log)
                            .or_default()
                            .insert_piece(&piece.record, end, offset);
                    }
                }
                Some(_) => {}
            }
            // If the next read fails, the table must not refer to bytes beyond the segment's length.
            if let Some(scanned) = self.segments.get_mut(&segment)
                && scanned.length < frame_range.end
            {
                (scanned.length, scanned.data_length) = (frame_range.end, frame_range.end);
                self.totals.take();
            }
        }
        Ok(())
    }

    pub fn read_summary(&mut self, id: FileId) -> io::Result<Summary> {
        if !self.unsealed.contains_key(&id) {
            let Segment { name, length, .. } = &self.segments[&id];
            if let Some(summary) = Summary::read(&*self.file_system, name, *length)? {
                return Ok(summary);
            }
            self.scan_segment(id, 0..*length, &mut Coverage::default())
                .inspect_err(|_| drop(self.unsealed.remove(&id)))?;
        }
        Ok(self.unsealed.entry(id).or_default().summarize())
    }

    /// Returns the runs of a sealed segment without I/O, each with the times of the whole segment.
    pub fn list_runs(&self, id: FileId) -> Vec<Run> {
        let segment = &self.segments[&id];
        let times = TimeRange {
            oldest_ms: segment.oldest_ms,
            newest_ms: segment.newest_ms.unwrap_or(i64::MIN),
        };
        let mut runs = Vec::new();
        for (&log, extents) in &self.extents {
            for extent in extents.iter().filter(|extent| extent.segment == id) {
                let Range { start, end } = extent.get_chunk_indexes();
                let [start, end] = [start, end].map(|index| log.get_chunk_sequences(index).start);
                runs.push(Run {
                    log,
                    sequences: start..end,
                    times,
                    certificate_offset: extent.certificate_offset,
                });
            }
        }
        runs
    }

    pub fn select_older(&self, time_ms: i64) -> Coverage {
        self.select_sealed(|segment| segment.newest_ms < Some(time_ms))
    }

    pub fn select_newer(&self, time_ms: i64) -> Coverage {
        self.select_sealed(|segment| segment.oldest_ms >= time_ms)
    }

    /// Returns the chunks of the selected sealed segments, except the last of each run, which may be
    /// continued elsewhere.
    fn select_sealed(&self, is_selected: impl Fn(&Segment) -> bool) -> Coverage {
        let mut selected = Coverage::default();
        for (log, extents) in &self.extents {
            for extent in extents {
                if is_selected(&self.segments[&extent.segment]) {
                    let Range { start, end } = extent.get_chunk_indexes();
                    let [start, end] =
                        [start, end - 1].map(|index| log.get_chunk_sequences(index).start);
                    selected.insert(*log, start..end);
                }
            }
        }
        selected
    }

    /// Forgets a segment and returns its file name.
    pub fn remove_segment(&mut self, id: FileId) -> Option<String> {
        self.unsealed.remove(&id);
        self.damaged.retain(|location| location.segment != id);
        self.extents.retain(|_, extents| {
            extents.retain(|extent| extent.segment != id);
            !extents.is_empty()
        });
        self.totals.take();
        self.segments.remove(&id).map(|segment| segment.name)
    }

    /// Returns the parts of `chunk_indexes` of `log` that each segment holds.
    pub fn find_chunks(
        &self,
        log: LogId,
        chunk_indexes: Range<u64>,
    ) -> impl Iterator<Item = (FileId, Range<u64>)> {
        let Range { start, end } = chunk_indexes;
        let sealed = self
            .extents
            .get(&log)
            .into_iter()
            .flatten()
            .map(move |extent| {
                let indexes = extent.get_chunk_indexes();
                (
                    extent.segment,
                    indexes.start.max(start)..indexes.end.min(end),
                )
            });
        let unsealed = self
            .find_unsealed(log, start..end)
            .map(|(index, location)| (location.segment, index..index + 1));
        sealed
            .filter(|(_, indexes)| !indexes.is_empty())
            .chain(unsealed)
    }

    fn find_unsealed(
        &self,
        log: LogId,
        chunk_indexes: Range<u64>,
    ) -> impl Iterator<Item = (u64, Location)> {
        let tables = self
            .unsealed
            .iter()
            .filter_map(move |(&segment, table)| Some((segment, table.0.get(&log)?)));
        tables.flat_map(move |(segment, table)| {
            table
                .find_chunks(chunk_indexes.clone())
                .map(move |(index, offset)| (index, Location { segment, offset }))
        })
    }

    /// Returns the location of the chunk's last piece.
    pub fn locate_chunk(&self, (log, index): ChunkKey) -> io::Result<Option<Location>> {
        let unsealed = self
            .find_unsealed(log, index..index + 1)
            .map(|(_, location)| location)
            .max();
        let extents = self.extents.get(&log).into_iter().flatten();
        let extent = extents
            .filter(|extent| extent.get_chunk_indexes().contains(&index))
            .max_by_key(|extent| extent.segment)
            .filter(|extent| unsealed.is_none_or(|location| location.segment < extent.segment));
        match extent {
            Some(extent) => Ok(self.read_table(extent, index..index + 1)?.pop()),
            None => Ok(unsealed),
        }
    }

    fn read_table(
        &self,
        extent: &SegmentRun,
        chunk_indexes: Range<u64>,
    ) -> io::Result<Vec<Location>> {
        let offset = u64::from(extent.table_offset)
            + (chunk_indexes.start - extent.first_chunk) * TABLE_ITEM_BYTES;
        let mut items = vec![[0; TABLE_ITEM_BYTES as usize]; chunk_indexes.count()];
        self.file_system.read_at(
            &self.segments[&extent.segment].name,
            offset,
            items.as_flattened_mut(),
        )?;
        Ok(items
            .into_iter()
            .map(|item| Location {
                segment: extent.segment,
                offset: u32::from_le_bytes(item),
            })
            .collect())
    }

    fn read_frame(&self, location: Location) -> io::Result<Option<SegmentFrame>> {
        let Some(segment) = self.segments.get(&location.segment) else {
            return Ok(None);
        };
        FrameReader::new(
            &*self.file_system,
            &segment.name,
            location.offset.into()..segment.length,
        )
        .read_frame()
    }

    /// Returns the chunk's entries in segments followed by `suffix`, or `None` if some are damaged.
    pub fn read_chunk(
        &mut self,
        id: ChunkKey,
        mut suffix: Option<StoredPiece>,
    ) -> io::Result<Option<StoredPiece>> {
        let mut next_location = self.locate_chunk(id)?;
        while let Some(location) = next_location {
            let record = match self.read_frame(location)? {
                Some(SegmentFrame::Piece(piece))
                    if (piece.record.log, piece.record.get_chunk_index()) == id =>
                {
                    next_location = piece.previous.filter(|&previous| previous < location);
                    piece
                        .decompress()
                        .and_then(|prefix| join_records(prefix, suffix))
                }
                _ => None,
            };
            match record {
                Some(record) if record.starts_chunk() => {
                    return Ok(Some(record));
                }
                Some(record) => suffix = Some(record),
                None => {
                    self.report_damage(location);
                    break;
                }
            }
        }
        Ok(None)
    }

    fn list_certificates(&self, log: LogId) -> Vec<Location> {
        let sealed = self
            .extents
            .get(&log)
            .into_iter()
            .flatten()
            .map(|extent| (extent.segment, extent.certificate_offset));
        let unsealed = self
            .unsealed
            .iter()
            .filter_map(|(&id, table)| Some((id, table.0.get(&log)?.certificate_offset)));
        sealed
            .chain(unsealed)
            .filter(|&(_, offset)| offset != 0)
            .map(|(segment, offset)| Location { segment, offset })
            .collect()
    }

    /// Returns any intact copy of the certificate of `log`. Each segment with its chunks has one.
    pub fn read_certificate(&mut self, log: LogId) -> io::Result<Option<Certificate>> {
        let mut result = Ok(None);
        for location in self.list_certificates(log).into_iter().rev() {
            match self.read_frame(location) {
                Ok(Some(SegmentFrame::Certificate(_, certificate))) => {
                    return Ok(Some(certificate));
                }
                Ok(_) => self.report_damage(location),
                Err(error) => result = Err(error),
            }
        }
        result
    }

    /// Whether a segment other than `excluded` has a certificate frame of `log`.
    pub fn has_other_certificate(&self, log: LogId, excluded: FileId) -> bool {
        self.list_certificates(log)
            .iter()
            .any(|location| location.segment != excluded && !self.damaged.contains(location))
    }

    fn report_damage(&mut self, location: Location) {
        if self.damaged.insert(location) {
            let file = format_file_name(PREFIX, location.segment);
            tracing::error!(file, offset = location.offset, "corrupt record");
            self.corrupt_frame_count += 1;
        }
    }
}

/// Concatenates two parts of a chunk. They overlap if the chunk grew while it was being flushed.
fn join_records(mut prefix: StoredPiece, suffix: Option<StoredPiece>) -> Option<StoredPiece> {
    let Some(suffix) = suffix else {
        return Some(prefix);
    };
    let entry_count = suffix
        .first_sequence
        .checked_sub(prefix.first_sequence)
        .filter(|&count| count <= prefix.entries.count())?;
    prefix.entries.truncate(entry_count);
    prefix.entries.append(&suffix.entries);
    Some(StoredPiece {
        signature: suffix.signature,
        times: suffix.times,
        ..prefix
    })
}
