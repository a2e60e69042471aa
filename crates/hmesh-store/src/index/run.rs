//! A sorted run of one day: blocks, a directory of their handles after every 64, and at the end a root
//! directory and a filter of the entities.
//!
//! Only those two stay in memory: 56 bytes for 256 KiB of postings, and one for each entity.

use std::io;
use std::ops::Range;

use hmesh_correlate::{Direction, Extent, IndexPosition, Selection};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::block::{
    BlockBuilder, BlockSummary, EncodedPosting, POSTINGS_PER_BLOCK, SECOND_MS, read_block,
};
use super::codec::{PostingDecoder, ShapeExtents, ShapeMask};
use super::filter::{EntityFilter, MAX_FILTERED_ENTITIES};
use super::{Files, build_corruption_error};
use crate::FileSystem;

const BLOCKS_PER_DIRECTORY: usize = 64;
/// Skipping this many blocks by their handles costs about as much as reading one.
const SKIPPED_BLOCKS_PER_BLOCK: usize = 64;
/// A large run is synced in steps of this size, because acknowledgements queue behind each sync.
const SYNC_INTERVAL_BYTES: u64 = 4 << 20;
/// A run is written in parts of this size, which stay in the processor's cache.
const WRITE_BUFFER_BYTES: usize = 240 << 10;

/// Locates some bytes of a run.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Location {
    offset: u64,
    length: u32,
    checksum: u32,
}

/// Describes a block or a directory. The width is fixed, so that a search decodes only what it compares.
#[derive(Clone, Copy)]
struct Handle<'a>(&'a EncodedHandle);
type EncodedHandle = [u8; 56];

fn encode_handle(
    BlockSummary {
        first,
        extent,
        shape_mask,
    }: BlockSummary,
    location: Location,
) -> EncodedHandle {
    let words = [
        first.key_hash,
        first.time_ms as u64,
        extent.oldest_ms as u64,
        extent.newest_ms as u64,
        shape_mask,
        location.offset,
        u64::from(location.length) << u32::BITS | u64::from(location.checksum),
    ];
    let mut bytes = [0; _];
    bytes.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
    bytes
}

impl Handle<'_> {
    #[inline]
    fn get_word(self, index: usize) -> u64 {
        u64::from_le_bytes(self.0.as_chunks().0[index])
    }

    #[inline]
    fn get_first(self) -> IndexPosition {
        IndexPosition {
            key_hash: self.get_word(0),
            time_ms: self.get_word(1) as i64,
        }
    }

    /// Returns whether a posting in `times` may have a shape of `shape_mask`.
    #[inline]
    fn may_match(self, shape_mask: ShapeMask, times: &Range<i64>) -> bool {
        (self.get_word(2) as i64) < times.end
            && self.get_word(3) as i64 >= times.start
            && self.get_word(4) & shape_mask != 0
    }

    fn get_location(self) -> Location {
        Location {
            offset: self.get_word(5),
            length: (self.get_word(6) >> u32::BITS) as u32,
            checksum: self.get_word(6) as u32,
        }
    }
}

/// The block or directory that was read last.
#[derive(Clone, Debug, Default)]
struct CachedBytes {
    offset: Option<u64>,
    bytes: Vec<u8>,
}

impl CachedBytes {
    fn read(
        &mut self,
        file_system: &dyn FileSystem,
        name: &str,
        location: Location,
    ) -> io::Result<&[u8]> {
        if self.offset != Some(location.offset) {
            self.offset = None;
            self.bytes.resize(location.length as usize, 0);
            file_system.read_at(name, location.offset, &mut self.bytes)?;
            if xxh3_64(&self.bytes) as u32 != location.checksum {
                return Err(build_corruption_error());
            }
            self.offset = Some(location.offset);
        }
        Ok(&self.bytes)
    }
}

/// A run as the manifest describes it, and its cached parts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct IndexRun {
    pub name: String,
    /// Only runs with the same value are merged.
    pub day: i64,
    /// A whole second, and no posting is older.
    pub base_ms: i64,
    pub extent: Extent,
    shape_mask: ShapeMask,
    pub shape_extents: ShapeExtents,
    pub block_count: usize,
    /// The root directory, followed by the filter.
    trailer: Location,
    #[serde(skip)]
    root: Vec<EncodedHandle>,
    #[serde(skip)]
    filter: EntityFilter,
    #[serde(skip)]
    directory: CachedBytes,
    #[serde(skip)]
    block: CachedBytes,
}

fn count_handles_before(handles: &[EncodedHandle], position: IndexPosition) -> usize {
    handles.partition_point(|handle| Handle(handle).get_first() < position)
}

impl IndexRun {
    /// Reads the root directory and the filter of a run that was deserialized.
    pub fn load_trailer(&mut self, file_system: &dyn FileSystem) -> io::Result<()> {
        let root_length =
            self.block_count.div_ceil(BLOCKS_PER_DIRECTORY) * size_of::<EncodedHandle>();
        let mut trailer = CachedBytes::default();
        let bytes = trailer.read(file_system, &self.name, self.trailer)?;
        let (root, filter) =
            (bytes.split_at_checked(root_length)).ok_or_else(build_corruption_error)?;
        self.root = root.as_chunks().0.to_vec();
        self.filter = EntityFilter(filter.as_chunks().0.to_vec());
        Ok(())
    }

    /// Returns a copy with its own caches, for a sequential reader.
    pub fn clone_without_filter(&self) -> Self {
        Self {
            filter: EntityFilter::default(),
            ..self.clone()
        }
    }

    fn read_directory(
        &mut self,
        file_system: &dyn FileSystem,
        index: usize,
    ) -> io::Result<&[EncodedHandle]> {
        let handle = self.root.get(index).ok_or_else(build_corruption_error)?;
        let bytes =
            (self.directory).read(file_system, &self.name, Handle(handle).get_location())?;
        Ok(bytes.as_chunks().0)
    }

    fn read_handle(
        &mut self,
        file_system: &dyn FileSystem,
        block: usize,
    ) -> io::Result<Handle<'_>> {
        let directory = self.read_directory(file_system, block / BLOCKS_PER_DIRECTORY)?;
        (directory.get(block % BLOCKS_PER_DIRECTORY).map(Handle)).ok_or_else(build_corruption_error)
    }

    /// Reads the block with the index `block`, which [`Self::get_block`] then returns.
    pub fn load_block(&mut self, file_system: &dyn FileSystem, block: usize) -> io::Result<()> {
        let location = self.read_handle(file_system, block)?.get_location();
        (self.block)
            .read(file_system, &self.name, location)
            .map(drop)
    }

    #[inline]
    pub fn get_block(&self) -> &[u8] {
        &self.block.bytes
    }

    fn count_blocks_before(
        &mut self,
        file_system: &dyn FileSystem,
        position: IndexPosition,
    ) -> io::Result<usize> {
        let Some(index) = count_handles_before(&self.root, position).checked_sub(1) else {
            return Ok(0);
        };
        let directory = self.read_directory(file_system, index)?;
        Ok(index * BLOCKS_PER_DIRECTORY + count_handles_before(directory, position))
    }

    /// Returns false if no posting of `selection` has a shape of `shape_mask`. It reads nothing.
    #[inline]
    pub fn may_match(&self, selection: &Selection, shape_mask: ShapeMask) -> bool {
        let Range { start, end } = selection.positions;
        self.extent.overlaps(&selection.times)
            && self.shape_mask & shape_mask != 0
            && (start.key_hash != end.key_hash || self.filter.may_contain(start.key_hash))
    }

    /// Returns the blocks that may hold the positions of `selection`.
    fn find_blocks(
        &mut self,
        file_system: &dyn FileSystem,
        selection: &Selection,
    ) -> io::Result<Range<usize>> {
        let start = self.count_blocks_before(file_system, selection.positions.start)?;
        Ok(start.saturating_sub(1)
            ..self.count_blocks_before(file_system, selection.positions.end)?)
    }

    fn may_block_match(
        &mut self,
        file_system: &dyn FileSystem,
        block: usize,
        times: &Range<i64>,
        shape_mask: ShapeMask,
    ) -> io::Result<bool> {
        let directory = self.root.get(block / BLOCKS_PER_DIRECTORY);
        Ok(
            directory.is_none_or(|handle| Handle(handle).may_match(shape_mask, times))
                && (self.read_handle(file_system, block)?).may_match(shape_mask, times),
        )
    }

    /// Returns a position strictly inside `selection`, if reading from one end up to there costs as much
    /// as `posting_count` postings do.
    pub fn find_boundary(
        &mut self,
        file_system: &dyn FileSystem,
        selection: &Selection,
        shape_mask: ShapeMask,
        direction: Direction,
        posting_count: usize,
    ) -> io::Result<Option<IndexPosition>> {
        let mut blocks = self.find_blocks(file_system, selection)?;
        let (block_count, end) = (posting_count / POSTINGS_PER_BLOCK + 2, blocks.end);
        if blocks.len() <= block_count {
            return Ok(None);
        }
        let mut cost = 0;
        while cost / SKIPPED_BLOCKS_PER_BLOCK < block_count {
            let block = match direction {
                Direction::Ascending => blocks.next(),
                Direction::Descending => blocks.next_back(),
            };
            let Some(block) = block.filter(|_| !blocks.is_empty()) else {
                return Ok(None);
            };
            let is_read = self.may_block_match(file_system, block, &selection.times, shape_mask)?;
            cost += if is_read { SKIPPED_BLOCKS_PER_BLOCK } else { 1 };
        }
        let first_block = match direction {
            Direction::Ascending => blocks.start,
            Direction::Descending => blocks.end,
        };
        for block in first_block..end {
            let position = self.read_handle(file_system, block)?.get_first();
            if position > selection.positions.start {
                return Ok(Some(position));
            }
        }
        Ok(None)
    }

    pub fn read_postings(
        &mut self,
        file_system: &dyn FileSystem,
        page: &Selection,
        decoder: &mut PostingDecoder<'_>,
    ) -> io::Result<()> {
        for block in self.find_blocks(file_system, page)? {
            if self.may_block_match(file_system, block, &page.times, decoder.shape_mask)? {
                self.load_block(file_system, block)?;
                read_block(self.get_block(), self.base_ms, page, decoder)
                    .ok_or_else(build_corruption_error)?;
            }
        }
        Ok(())
    }

    pub fn get_length(&self) -> u64 {
        self.trailer.offset + u64::from(self.trailer.length)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.trailer.length as usize + self.directory.bytes.capacity() + self.block.bytes.capacity()
    }
}

/// Writes a run from postings in order.
pub(super) struct RunWriter {
    pub run: IndexRun,
    block: BlockBuilder,
    directory: Vec<EncodedHandle>,
    /// Describes the blocks of `directory`.
    directory_summary: BlockSummary,
    /// The distinct hashes, up to one more than a filter takes.
    entity_hashes: Vec<u64>,
    buffer: Vec<u8>,
    written_length: u64,
}

impl RunWriter {
    /// Creates a run of `day` for postings that are no older than `oldest_ms`.
    pub fn create(files: &mut Files, day: i64, oldest_ms: i64) -> io::Result<Self> {
        let name = files.get_name(&format!("{:08}.run", files.next_run_number));
        files.next_run_number += 1;
        files.file_system.create_file(&name)?;
        let base_ms = oldest_ms - oldest_ms.rem_euclid(SECOND_MS as i64);
        Ok(Self {
            run: IndexRun {
                name,
                day,
                base_ms,
                ..IndexRun::default()
            },
            block: BlockBuilder::new(base_ms),
            directory: Vec::new(),
            directory_summary: BlockSummary::default(),
            entity_hashes: Vec::new(),
            buffer: Vec::with_capacity(WRITE_BUFFER_BYTES.next_power_of_two()),
            written_length: 0,
        })
    }

    #[inline]
    pub fn push_posting(&mut self, posting: &EncodedPosting<'_>) {
        if self.block.is_full() {
            self.close_block();
        }
        let entity_hash = posting.sort_key.0.key_hash;
        if self.entity_hashes.last() != Some(&entity_hash)
            && self.entity_hashes.len() <= MAX_FILTERED_ENTITIES
        {
            self.entity_hashes.push(entity_hash);
        }
        self.block.push_posting(posting);
    }

    #[inline]
    pub fn is_buffer_full(&self) -> bool {
        self.buffer.len() >= WRITE_BUFFER_BYTES
    }

    /// Returns the location of the buffered bytes from `start` on.
    fn locate_bytes(&self, start: usize) -> Location {
        let bytes = &self.buffer[start..];
        Location {
            offset: self.written_length + start as u64,
            length: bytes.len() as u32,
            checksum: xxh3_64(bytes) as u32,
        }
    }

    fn close_block(&mut self) {
        let start = self.buffer.len();
        let Some(summary) = (self.block).drain_into(&mut self.buffer, &mut self.run.shape_extents)
        else {
            return;
        };
        if self.directory.is_empty() {
            self.directory_summary = summary;
        } else {
            self.directory_summary.extent = self.directory_summary.extent.merge(summary.extent);
            self.directory_summary.shape_mask |= summary.shape_mask;
        }
        (self.directory).push(encode_handle(summary, self.locate_bytes(start)));
        self.run.block_count += 1;
        if self.directory.len() == BLOCKS_PER_DIRECTORY {
            self.close_directory();
        }
    }

    fn close_directory(&mut self) {
        if !self.directory.is_empty() {
            let (start, summary) = (self.buffer.len(), self.directory_summary);
            self.buffer.extend(self.directory.drain(..).flatten());
            (self.run.root).push(encode_handle(summary, self.locate_bytes(start)));
            self.run.extent = self.run.extent.merge(summary.extent);
            self.run.shape_mask |= summary.shape_mask;
        }
    }

    /// Appends the complete blocks to the file.
    pub fn write_buffer(&mut self, files: &mut Files) -> io::Result<()> {
        files.file_system.append(&self.run.name, &self.buffer)?;
        let is_sync_due = self.written_length % SYNC_INTERVAL_BYTES + self.buffer.len() as u64
            >= SYNC_INTERVAL_BYTES;
        self.written_length += self.buffer.len() as u64;
        self.buffer.clear();
        if is_sync_due {
            files.start_sync(std::slice::from_ref(&self.run.name));
        }
        Ok(())
    }

    pub fn finish(mut self, files: &mut Files) -> io::Result<IndexRun> {
        self.close_block();
        self.close_directory();
        self.run.root.shrink_to_fit();
        if self.entity_hashes.len() <= MAX_FILTERED_ENTITIES {
            self.run.filter = EntityFilter::build(&self.entity_hashes);
        }
        let start = self.buffer.len();
        self.buffer.extend(self.run.root.as_flattened());
        self.buffer.extend(self.run.filter.0.as_flattened());
        self.run.trailer = self.locate_bytes(start);
        self.write_buffer(files)?;
        Ok(self.run)
    }
}
