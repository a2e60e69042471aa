//! A sorted run: blocks, a directory of their handles after every 64, and a root directory at the end.
//!
//! Only the root stays in memory: 40 bytes for 256 KiB of facts.

use std::io;
use std::ops::Range;

use hmesh_correlate::{Direction, Extent, IndexPosition, IndexedRule, RuleId, Selection};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::block::{BlockBuilder, EncodedFact, FACTS_PER_BLOCK, SortKey, iterate_groups};
use super::codec::FactDecoder;
use super::{Files, build_corruption_error};
use crate::FileSystem;

const BLOCKS_PER_DIRECTORY: usize = 64;
/// A large run is synced in steps of this size, because acknowledgements queue behind each sync.
const SYNC_INTERVAL_BYTES: u64 = 4 << 20;
/// A run is written in parts of this size, which stay in the processor's cache.
const WRITE_BUFFER_BYTES: usize = 240 << 10;

/// The extent of each rule's facts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Extents(Vec<(IndexedRule, Extent)>);

impl Extents {
    #[inline]
    pub fn get_or_insert(&mut self, rule: IndexedRule) -> &mut Extent {
        let index = self.find_rule(rule).unwrap_or_else(|index| {
            self.0.insert(index, (rule, Extent::default()));
            index
        });
        &mut self.0[index].1
    }

    /// Returns the extent of `rule` if it overlaps `times`, and otherwise an empty one.
    pub fn select(&self, rule: IndexedRule, times: &Range<i64>) -> Extent {
        self.find_rule(rule)
            .ok()
            .map(|index| self.0[index].1)
            .filter(|extent| extent.overlaps(times))
            .unwrap_or_default()
    }

    pub fn get_total(&self) -> Extent {
        self.0
            .iter()
            .map(|(_, extent)| *extent)
            .fold(Extent::default(), Extent::merge)
    }

    pub fn count_rules(&self) -> usize {
        self.0.len()
    }

    /// Returns the rank of `rule` among the rules, as a binary search does.
    #[inline]
    pub fn find_rule(&self, rule: IndexedRule) -> Result<usize, usize> {
        match self.0.last() {
            // A run is written in the order of its rules.
            Some((last, _)) if *last == rule => Ok(self.0.len() - 1),
            _ => self.0.binary_search_by_key(&rule, |(rule, _)| *rule),
        }
    }
}

/// Locates a block or a directory.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Handle {
    first_key: SortKey,
    offset: u64,
    length: u32,
    checksum: u32,
}

/// A handle in a directory. The width is fixed, so that a search decodes only what it compares.
type EncodedHandle = [u8; 40];

impl Handle {
    fn encode(&self) -> EncodedHandle {
        let (rule, position) = self.first_key;
        let mut bytes = [0; _];
        bytes[..4].copy_from_slice(&rule.id.0.to_le_bytes());
        bytes[4..12].copy_from_slice(&position.key_hash.to_le_bytes());
        bytes[12..20].copy_from_slice(&position.time_ms.to_le_bytes());
        bytes[20..28].copy_from_slice(&self.offset.to_le_bytes());
        bytes[28..32].copy_from_slice(&self.length.to_le_bytes());
        bytes[32..36].copy_from_slice(&self.checksum.to_le_bytes());
        bytes[36..].copy_from_slice(&rule.derivation_id.to_le_bytes());
        bytes
    }

    #[inline]
    fn decode(bytes: &EncodedHandle) -> Self {
        let read_u32 = |offset: usize| u32::from_le_bytes(bytes[offset..].as_chunks().0[0]);
        let read_u64 = |offset: usize| u64::from_le_bytes(bytes[offset..].as_chunks().0[0]);
        let position = IndexPosition {
            key_hash: read_u64(4),
            time_ms: read_u64(12) as i64,
        };
        Self {
            first_key: (
                IndexedRule {
                    id: RuleId(read_u32(0)),
                    derivation_id: read_u32(36),
                },
                position,
            ),
            offset: read_u64(20),
            length: read_u32(28),
            checksum: read_u32(32),
        }
    }
}

/// A run as the manifest describes it, and its cached directories.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct IndexRun {
    pub name: String,
    pub extents: Extents,
    pub block_count: usize,
    root_handle: Handle,
    #[serde(skip)]
    root: Vec<EncodedHandle>,
    /// The directory that was read last, and its index.
    #[serde(skip)]
    directory: Option<(usize, Vec<EncodedHandle>)>,
}

impl IndexRun {
    /// Reads the root directory of a run that was deserialized.
    pub fn load_root(&mut self, file_system: &dyn FileSystem) -> io::Result<()> {
        self.root = self.read_directory(file_system, self.root_handle)?;
        Ok(())
    }

    fn read_bytes(&self, file_system: &dyn FileSystem, handle: Handle) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; handle.length as usize];
        file_system.read_at(&self.name, handle.offset, &mut bytes)?;
        (xxh3_64(&bytes) as u32 == handle.checksum)
            .then_some(bytes)
            .ok_or_else(build_corruption_error)
    }

    fn read_directory(
        &self,
        file_system: &dyn FileSystem,
        handle: Handle,
    ) -> io::Result<Vec<EncodedHandle>> {
        Ok(self.read_bytes(file_system, handle)?.as_chunks().0.to_vec())
    }

    fn get_directory(
        &mut self,
        file_system: &dyn FileSystem,
        index: usize,
    ) -> io::Result<&[EncodedHandle]> {
        let directory = match self.directory.take() {
            Some(cached) if cached.0 == index => cached,
            _ => (
                index,
                self.read_directory(
                    file_system,
                    self.root
                        .get(index)
                        .map(Handle::decode)
                        .ok_or_else(build_corruption_error)?,
                )?,
            ),
        };
        Ok(&self.directory.insert(directory).1)
    }

    fn get_handle(&mut self, file_system: &dyn FileSystem, block: usize) -> io::Result<Handle> {
        let directory = self.get_directory(file_system, block / BLOCKS_PER_DIRECTORY)?;
        directory
            .get(block % BLOCKS_PER_DIRECTORY)
            .map(Handle::decode)
            .ok_or_else(build_corruption_error)
    }

    /// Returns the first key and the content of the block with the index `block`.
    pub fn read_block(
        &mut self,
        file_system: &dyn FileSystem,
        block: usize,
    ) -> io::Result<(SortKey, Vec<u8>)> {
        let handle = self.get_handle(file_system, block)?;
        Ok((handle.first_key, self.read_bytes(file_system, handle)?))
    }

    fn count_blocks_before(
        &mut self,
        file_system: &dyn FileSystem,
        key: SortKey,
    ) -> io::Result<usize> {
        let is_before = |handle: &EncodedHandle| Handle::decode(handle).first_key < key;
        let Some(index) = self.root.partition_point(is_before).checked_sub(1) else {
            return Ok(0);
        };
        Ok(index * BLOCKS_PER_DIRECTORY
            + self
                .get_directory(file_system, index)?
                .partition_point(is_before))
    }

    /// Returns the blocks that may hold selected facts.
    fn find_blocks(
        &mut self,
        file_system: &dyn FileSystem,
        selection: &Selection,
    ) -> io::Result<Range<usize>> {
        if self
            .extents
            .select(selection.rule, &selection.times)
            .fact_count
            == 0
        {
            return Ok(0..0);
        }
        let start =
            self.count_blocks_before(file_system, (selection.rule, selection.positions.start))?;
        Ok(start.saturating_sub(1)
            ..self.count_blocks_before(file_system, (selection.rule, selection.positions.end))?)
    }

    /// Returns a position strictly inside `selection` that is about `fact_count` facts from one end,
    /// if the run has that many.
    pub fn find_boundary(
        &mut self,
        file_system: &dyn FileSystem,
        selection: &Selection,
        direction: Direction,
        fact_count: usize,
    ) -> io::Result<Option<IndexPosition>> {
        let blocks = self.find_blocks(file_system, selection)?;
        let block_count = fact_count / FACTS_PER_BLOCK + 2;
        let first_block = match direction {
            _ if blocks.len() <= block_count => return Ok(None),
            Direction::Ascending => blocks.start + block_count,
            Direction::Descending => blocks.end - block_count,
        };
        for block in first_block..blocks.end {
            let (_, position) = self.get_handle(file_system, block)?.first_key;
            if position > selection.positions.start {
                return Ok(Some(position));
            }
        }
        Ok(None)
    }

    pub fn read_facts(
        &mut self,
        file_system: &dyn FileSystem,
        page: &Selection,
        decoder: &mut FactDecoder<'_>,
    ) -> io::Result<()> {
        for block in self.find_blocks(file_system, page)? {
            let (first_key, bytes) = self.read_block(file_system, block)?;
            // The first block may be the last one of the previous rule.
            if first_key.0 != page.rule {
                continue;
            }
            for group in iterate_groups(first_key, &bytes)
                .take_while(|group| group.first < page.positions.end)
            {
                if group.last < page.positions.start
                    || group.last.time_ms < page.times.start
                    || group.first.time_ms >= page.times.end
                {
                    continue;
                }
                decoder.set_key(group.first.key_hash, group.entity);
                for (position, body) in group
                    .iterate_facts()
                    .filter(|(position, _)| page.contains(*position))
                {
                    decoder
                        .visit_body(position.time_ms, body)
                        .ok_or_else(build_corruption_error)?;
                }
            }
        }
        Ok(())
    }

    pub fn get_length(&self) -> u64 {
        self.root_handle.offset + u64::from(self.root_handle.length)
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.root.len() + BLOCKS_PER_DIRECTORY) * size_of::<EncodedHandle>()
    }
}

/// Writes a run from records in order.
#[derive(Default)]
pub(super) struct RunWriter {
    pub run: IndexRun,
    block: BlockBuilder,
    directory: Vec<EncodedHandle>,
    buffer: Vec<u8>,
    written_length: u64,
}

impl RunWriter {
    pub fn create(files: &mut Files) -> io::Result<Self> {
        let name = files.get_name(&format!("{:08}.run", files.next_run_number));
        files.next_run_number += 1;
        files.file_system.create_file(&name)?;
        Ok(Self {
            run: IndexRun {
                name,
                ..IndexRun::default()
            },
            buffer: Vec::with_capacity(WRITE_BUFFER_BYTES.next_power_of_two()),
            ..Self::default()
        })
    }

    #[inline]
    pub fn push_record(&mut self, record: EncodedFact<'_>) {
        if !self.block.has_room_for(&record) {
            self.close_block();
        }
        self.run
            .extents
            .get_or_insert(record.sort_key.0)
            .add_fact(record.sort_key.1.time_ms);
        self.block.push_record(record);
    }

    /// Copies the result of [`FactCursor::get_group_tail`](super::cursor::Cursor::get_group_tail) after
    /// the cursor's record, unless the block lacks room for it.
    #[inline]
    pub fn try_push_group_tail(&mut self, tail: &[u8], (rule, last): SortKey) -> bool {
        let Some(fact_count) = self.block.try_push_group_tail(tail, last) else {
            return false;
        };
        let extent = self.run.extents.get_or_insert(rule);
        extent.newest_ms = extent.newest_ms.max(last.time_ms);
        extent.fact_count += fact_count as u64;
        true
    }

    pub fn is_buffer_full(&self) -> bool {
        self.buffer.len() >= WRITE_BUFFER_BYTES
    }

    fn append_bytes(&mut self, first_key: SortKey, bytes: &[u8]) -> Handle {
        let start = self.buffer.len();
        self.buffer.extend_from_slice(bytes);
        self.build_handle(first_key, start)
    }

    /// Returns the handle of the buffered bytes from `start` on.
    fn build_handle(&self, first_key: SortKey, start: usize) -> Handle {
        let (offset, bytes) = (self.written_length + start as u64, &self.buffer[start..]);
        Handle {
            first_key,
            offset,
            length: bytes.len() as u32,
            checksum: xxh3_64(bytes) as u32,
        }
    }

    fn close_block(&mut self) {
        let start = self.buffer.len();
        if let Some(first_key) = self.block.drain_into(&mut self.buffer) {
            let handle = self.build_handle(first_key, start);
            self.directory.push(handle.encode());
            self.run.block_count += 1;
        }
        if self.directory.len() == BLOCKS_PER_DIRECTORY {
            self.close_directory();
        }
    }

    fn close_directory(&mut self) {
        let directory = std::mem::take(&mut self.directory);
        if let Some(first) = directory.first() {
            let handle =
                self.append_bytes(Handle::decode(first).first_key, directory.as_flattened());
            self.run.root.push(handle.encode());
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
        self.run.root_handle = self.append_bytes(SortKey::default(), &self.run.root.concat());
        self.write_buffer(files)?;
        Ok(self.run)
    }
}
