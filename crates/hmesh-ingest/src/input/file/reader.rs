//! Reads one file, a block of whole lines at a time, and skips what the registry knows as read.

use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use hmesh_event::MAX_LINE_BYTES;

use super::content::{Content, FileVersion};
use super::identity::{Checkpoint, HEAD_BYTES, Identity, SIGNATURE_BYTES};
use super::input::FileInput;
use super::pipeline::{LineSink, Pipeline};
use super::registry::{OpenFile, RecordKey, Settings, Span};
use super::scanner::Candidate;
use crate::pipeline::DropReason;

/// Holds the longest accepted line with CRLF, so a block without a newline is a rejected line.
const BLOCK_BYTES: u64 = MAX_LINE_BYTES as u64 + 2;
/// Covers a Zeek header.
const HEADER_REPLAY_BYTES: u64 = 8 << 10;
/// Equal lines have equal timestamps, so this must cover about one second of a log.
const RECENT_REPLAY_BYTES: u64 = 1 << 20;
/// The zeros that a power loss leaves, or a writer without `O_APPEND` after `copytruncate`. UTF-16
/// and UTF-32 have shorter runs.
const HOLE: &[u8] = &[0; 4];
/// A file that is shorter than the known content may be a copy in progress, and waits this long for
/// more. That only saves reading lines again.
const COPY_DELAY: Duration = Duration::from_secs(2);
/// Release 0.1 dated an offset by the time of saving it, which its file's may precede by this much.
const OFFSET_V1_MARGIN_NS: i64 = 86_400 * 1_000_000_000;

/// Lines that may be ingested once their span is synced.
pub struct Block {
    pub lines: Vec<u8>,
    /// Whether more whole lines may be available now.
    pub has_successor: bool,
    key: RecordKey,
    settings: Settings,
    end: Checkpoint,
}

/// The result of [`FileReader::read_block`].
pub enum Progress {
    Read(Block),
    /// The position has advanced, and more input may be available now.
    Skipped,
    Waiting,
    AtEnd,
    /// The file is a rotation from before the input's first start, and is not read.
    Historic,
    /// The content before the position has changed.
    Replaced,
}

pub struct FileReader<S> {
    pub file: OpenFile,
    /// Whether the input's pattern matches a name of the file.
    pub is_matched: bool,
    /// When the file last changed or lost its name.
    pub changed_at: Instant,
    pub identity: Identity,
    /// The number of bytes after the last newline, as of the last [`Progress::AtEnd`].
    pub unterminated_bytes: u64,
    content: Content,
    position: Checkpoint,
    opened_at: Instant,
    /// Whether the present version was read to its end.
    is_at_end: bool,
    /// Whether the present version was compared with the registry.
    is_positioned: bool,
    /// A sink whose state is that of `position`.
    sink: Option<(Settings, S)>,
}

impl<S: LineSink> FileReader<S> {
    pub fn open(candidate: &Candidate, now: Instant) -> io::Result<Self> {
        let content = Content::open(&candidate.path)?;
        let [path, log_path] = [&candidate.path.canonicalize()?, &candidate.log_path]
            .map(|path| path.to_string_lossy().into_owned().into());
        Ok(Self {
            file: OpenFile {
                path,
                log_path,
                version: content.version,
                id: None,
            },
            is_matched: candidate.is_matched(),
            changed_at: now,
            identity: Identity::default(),
            unterminated_bytes: 0,
            content,
            position: Checkpoint::default(),
            opened_at: now,
            is_at_end: false,
            is_positioned: false,
            sink: None,
        })
    }

    /// Starts again with the file's new content, after [`Progress::Replaced`].
    pub fn restart_reading(&mut self, now: Instant) {
        (self.file.version, self.file.id) = (self.content.version, None);
        (self.identity, self.position) = Default::default();
        (self.is_at_end, self.is_positioned, self.sink) = (false, false, None);
        (self.opened_at, self.unterminated_bytes) = (now, 0);
    }

    pub fn get_version(&self) -> FileVersion {
        self.content.version
    }

    pub fn is_damaged(&self) -> bool {
        self.content.is_damaged()
    }

    /// Completes [`Self::identity`] as far as the content allows. Returns false if the content no
    /// longer has its ids.
    pub fn update_identity(&mut self) -> io::Result<bool> {
        let identity = Identity::from_head(&self.content.read_range(0..HEAD_BYTES)?);
        if !identity.starts_with(&self.identity) {
            return Ok(false);
        }
        self.file.id = identity.list_dated_ids().next_back();
        self.identity = identity;
        Ok(true)
    }

    fn has_checkpoint(&mut self, checkpoint: Checkpoint) -> io::Result<bool> {
        let range = get_preceding_range(checkpoint.get_offset(), SIGNATURE_BYTES);
        let bytes = self.content.read_range(range.clone())?;
        Ok(Checkpoint::new(range.start + bytes.len() as u64, &bytes) == checkpoint)
    }

    /// Returns the next lines, with a span that the caller must sync before [`Self::ingest_block`].
    pub fn read_block<P: Pipeline>(
        &mut self,
        input: &FileInput<P>,
        now: Instant,
    ) -> io::Result<Progress> {
        if self.content.refresh_version()? {
            (self.changed_at, self.is_at_end, self.is_positioned) = (now, false, false);
        }
        // A rewrite with the same length may fall into the same tick of the modification time.
        if self.is_at_end && (self.content.is_compressed() || self.has_checkpoint(self.position)?) {
            return Ok(Progress::AtEnd);
        }
        if !self.is_positioned {
            if let Some(progress) = self.find_position(input, now)? {
                return Ok(progress);
            }
            self.is_positioned = true;
        }
        // One read covers the signature and the lines, so a truncation cannot fall between them.
        let offset = self.position.get_offset();
        let start = offset.saturating_sub(SIGNATURE_BYTES);
        let mut bytes = self.content.read_range(start..offset + BLOCK_BYTES)?;
        let (prefix, block) = bytes.split_at(bytes.len().min((offset - start) as usize));
        if Checkpoint::new(offset, prefix) != self.position
            || (offset == 0 && Identity::from_head(block) != self.identity)
        {
            return Ok(Progress::Replaced);
        }
        let prefix_length = prefix.len();
        let get_checkpoint = |length: usize| {
            Checkpoint::new(offset + length as u64, &bytes[..prefix_length + length])
        };
        let first_length = match find_first_record(prefix.last(), block) {
            Record::Line(length) => length,
            Record::Skipped { length, is_cut } => {
                if is_cut {
                    input.pipeline.count_drop(DropReason::PartialLine);
                }
                self.position = get_checkpoint(length);
                return Ok(Progress::Skipped);
            }
            Record::Unterminated => {
                let text = block.iter().filter(|byte| **byte > b' ');
                self.unterminated_bytes = if text.count() > 0 {
                    block.len() as u64
                } else {
                    0
                };
                self.is_at_end = true;
                return Ok(Progress::AtEnd);
            }
        };
        let first_end = offset + first_length as u64;
        let Some((id, last_offset)) = self.identity.find_id(first_end) else {
            return Ok(Progress::Replaced);
        };
        let hole_start = memchr::memmem::find(block, HOLE).unwrap_or(block.len());
        let measure_lines = |max_offset: u64| {
            let lines = &block[..(max_offset - offset).min(hole_start as u64) as usize];
            get_whole_lines_length(lines).max(first_length)
        };
        let last_end = offset + measure_lines(last_offset) as u64;
        let Span(span_end, settings) = input.reserve_span(&self.file, id, first_end..=last_end);
        let length = measure_lines(span_end.min(last_end));
        let end = get_checkpoint(length);
        let has_successor = block.len() as u64 == BLOCK_BYTES || block[length..].contains(&b'\n');
        bytes.truncate(prefix_length + length);
        bytes.drain(..prefix_length);
        self.unterminated_bytes = 0;
        Ok(Progress::Read(Block {
            lines: bytes,
            has_successor,
            key: input.get_key(id),
            settings,
            end,
        }))
    }

    /// Advances to the greatest checkpoint that the content has. Returns `None` if reading may follow.
    fn find_position<P: Pipeline>(
        &mut self,
        input: &FileInput<P>,
        now: Instant,
    ) -> io::Result<Option<Progress>> {
        if !self.identity.is_complete() && !self.update_identity()? {
            return Ok(Some(Progress::Replaced));
        }
        let (offset, max_offset) = (self.position.get_offset(), self.content.get_max_length());
        let (is_known, mut checkpoints) = input.list_checkpoints(&self.identity);
        let known_length = checkpoints.last().map_or(0, |last| last.get_offset());
        let waiting_since = match self.is_matched {
            true => self.opened_at,
            false => self.changed_at,
        };
        if is_known && known_length > max_offset && now < waiting_since + COPY_DELAY {
            return Ok(Some(Progress::Waiting));
        }
        let is_compressed = self.content.is_compressed();
        let is_rotation = is_compressed || !self.is_matched;
        let age_ns = match is_rotation && !is_known && offset == 0 {
            true => {
                (input.get_unread_time(&self.file)).saturating_sub(self.content.version.modified_ns)
            }
            false => 0,
        };
        // Each checkpoint that an archive lacks may cost a whole decompression.
        if age_ns < OFFSET_V1_MARGIN_NS && !(is_compressed && is_known) {
            let offsets = &input.shared.offsets_v1;
            checkpoints.extend(offsets.list_checkpoints(&self.file.path, offset + 1..=max_offset));
            checkpoints.sort_unstable();
        }
        checkpoints
            .retain(|checkpoint| (offset + 1..=max_offset).contains(&checkpoint.get_offset()));
        let Some(checkpoint) = self.find_greatest_checkpoint(checkpoints)? else {
            self.is_at_end = age_ns > 0;
            return Ok(self.is_at_end.then_some(Progress::Historic));
        };
        if let Some((id, _)) = self.identity.find_id(checkpoint.get_offset()) {
            (input.lock_registry()).add_checkpoint(input.get_key(id), checkpoint);
        }
        (self.position, self.sink) = (checkpoint, None);
        Ok(None)
    }

    /// `checkpoints` are in ascending order, which is the only cheap one in a compressed file.
    fn find_greatest_checkpoint(
        &mut self,
        mut checkpoints: Vec<Checkpoint>,
    ) -> io::Result<Option<Checkpoint>> {
        let (is_ascending, mut greatest) = (self.content.is_compressed(), None);
        if !is_ascending {
            checkpoints.reverse();
        }
        for checkpoint in checkpoints {
            if (is_ascending || greatest.is_none()) && self.has_checkpoint(checkpoint)? {
                greatest = Some(checkpoint);
            }
        }
        Ok(greatest)
    }

    /// Makes the evidence of `block` durable, and advances to its end.
    pub fn ingest_block<P: Pipeline<Sink = S>>(
        &mut self,
        input: &FileInput<P>,
        block: Block,
    ) -> io::Result<()> {
        let mut sink = match self.sink.take() {
            Some((settings, sink)) if settings == block.settings => sink,
            _ => self.restore_sink(input.pipeline.create_sink(&block.settings))?,
        };
        sink.ingest_lines(block.lines)?;
        input.lock_registry().add_checkpoint(block.key, block.end);
        (self.position, self.sink) = (block.end, Some((block.settings, sink)));
        Ok(())
    }

    /// Gives the new `sink` the state that the lines before the position leave.
    fn restore_sink(&mut self, mut sink: S) -> io::Result<S> {
        let offset = self.position.get_offset();
        let mut header = (self.content).read_range(0..offset.min(HEADER_REPLAY_BYTES))?;
        header.truncate(get_whole_lines_length(&header));
        // The byte before the range shows whether it starts inside a line, whose rest is no record.
        let start = (offset.saturating_sub(RECENT_REPLAY_BYTES)).max(header.len() as u64);
        let recent = (self.content).read_range(start.saturating_sub(1)..offset)?;
        let skipped_length = memchr::memchr(b'\n', &recent).map_or(recent.len(), |index| index + 1);
        sink.replay_lines(&header);
        sink.replay_lines(&recent[if start == 0 { 0 } else { skipped_length }..]);
        Ok(sink)
    }

    /// Records that the present version needs no more reading.
    pub fn finish_reading<P: Pipeline>(&self, input: &FileInput<P>) {
        let keys = Vec::from_iter(self.identity.list_ids().map(|id| input.get_key(id)));
        (input.lock_registry()).add_finished(self.content.version, keys);
    }
}

/// What a block starts with.
enum Record {
    /// A line with its newline, or the start of one that is too long.
    Line(usize),
    /// The rest of a line that is too long or that release 0.2 has read, or a hole. `is_cut` states
    /// that the start of a line precedes the hole.
    Skipped {
        length: usize,
        is_cut: bool,
    },
    Unterminated,
}

/// `previous` is the byte before `block`.
fn find_first_record(previous: Option<&u8>, block: &[u8]) -> Record {
    let is_full = block.len() as u64 == BLOCK_BYTES;
    let line_length = memchr::memchr(b'\n', block).map(|index| index + 1);
    let line = &block[..line_length.unwrap_or(block.len())];
    let is_at_line_start = matches!(previous, None | Some(b'\n' | 0));
    if let Some(start) = memchr::memmem::find(line, HOLE) {
        let length = start + (line[start..].iter().take_while(|byte| **byte == 0)).count();
        // A writer that has preallocated its file will overwrite the zeros at its end.
        return match length < block.len() || is_full {
            true => Record::Skipped {
                length,
                is_cut: start > 0 && is_at_line_start,
            },
            false => Record::Unterminated,
        };
    }
    match line_length.or(is_full.then_some(block.len())) {
        None => Record::Unterminated,
        Some(length) if is_at_line_start => Record::Line(length),
        Some(length) => Record::Skipped {
            length,
            is_cut: false,
        },
    }
}

fn get_preceding_range(offset: u64, length: u64) -> Range<u64> {
    offset.saturating_sub(length)..offset
}

fn get_whole_lines_length(bytes: &[u8]) -> usize {
    memchr::memrchr(b'\n', bytes).map_or(0, |index| index + 1)
}
