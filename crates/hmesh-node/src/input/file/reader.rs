//! Reads one growing file, a block of whole lines at a time.

use std::collections::VecDeque;
use std::fs::Metadata;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use hmesh_event::MAX_LINE_BYTES;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::content::{COMPARISON_BYTES, Content};

/// Holds the longest accepted line with CRLF, so a block without a newline is a rejected line.
const BLOCK_BYTES: u64 = MAX_LINE_BYTES as u64 + 2;
/// This many bytes before an offset identify a file's content.
const SIGNATURE_BYTES: u64 = 1024;
/// Covers a Zeek header.
const HEADER_REPLAY_BYTES: u64 = 8 << 10;
/// Equal lines have equal timestamps, so this must cover about one second of a log.
const RECENT_REPLAY_BYTES: u64 = 1 << 20;
/// A last line without a newline is taken as complete after this time, unless the file has a writer.
const FINAL_LINE_DELAY: Duration = Duration::from_secs(2);
/// The same for a file with a writer, which may have stalled in the middle of an entity's value.
const STALLED_WRITER_DELAY: Duration = Duration::from_secs(3600);
/// A buffered writer leaves a file at a multiple of this length.
const WRITER_BUFFER_BYTES: u64 = 4096;
/// An incomplete archive must be decompressed from its start again, once it has not grown for this time.
const ARCHIVE_RETRY_DELAY: Duration = Duration::from_secs(2);
/// An incomplete archive is compared with the known content once it has not grown for this time.
const ARCHIVE_WRITER_DELAY: Duration = Duration::from_secs(10);
/// At four polls a second, this covers the time between the two steps of `copytruncate`.
const MAX_RECENT_OFFSETS: usize = 64;
/// By default, Linux writes a modified page to the disk within 35 s.
const WRITEBACK_DELAY: Duration = Duration::from_secs(60);

/// Receives the lines of one file.
pub trait LineSink {
    /// Restores the parser's state from `lines`, which an earlier run ingested.
    fn replay_lines(&mut self, lines: &[u8]);

    /// Makes the evidence in `lines` durable, and returns whether there was any.
    fn ingest_lines(&mut self, lines: Vec<u8>) -> io::Result<bool>;
}

/// A position up to which a file's evidence is durable.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct CommittedOffset {
    /// The file's name when it was opened, without symbolic links.
    pub path: PathBuf,
    /// The name that the pattern matched, if it differs from `path`.
    #[serde(default)]
    link_path: Option<PathBuf>,
    pub inode: u64,
    pub offset: u64,
    signature: u64,
    /// Tells the file from a later one that reuses its inode, where the file system records it.
    created_at: Option<SystemTime>,
    /// The file's modification time in Unix nanoseconds. A rotation of `path` that is not older may
    /// have unread lines. Release 0.1 did not store it.
    #[serde(default)]
    pub modified_ns: i64,
    /// The length of the first content that was found. A file with another length has a writer.
    #[serde(default)]
    first_length: u64,
    /// Whether the file is a rotation that was read to its end and closed.
    #[serde(default)]
    pub is_finished: bool,
    /// The Unix time since which neither the file nor any file at `path` has been found.
    #[serde(default)]
    pub missing_since_ms: Option<i64>,
    /// Whether the log was never opened, and this only dates its unread rotations.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_waiting: bool,
    /// An earlier offset and its signature, which a power loss leaves in the file. Only a
    /// checkpoint of [`FileReader::get_saved_checkpoint`] has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    written_back: Option<(u64, u64)>,
}

impl CommittedOffset {
    /// Returns the start of the file of `metadata`, which is `path` or one of its rotations.
    pub fn from_start(path: &Path, metadata: &Metadata) -> Self {
        let mut checkpoint = Self {
            path: path.to_string_lossy().into_owned().into(),
            link_path: None,
            inode: metadata.ino(),
            created_at: metadata.created().ok(),
            offset: 0,
            signature: xxh3_64(&[]),
            modified_ns: get_modified_ns(metadata),
            first_length: metadata.len(),
            is_finished: false,
            missing_since_ms: None,
            is_waiting: false,
            written_back: None,
        };
        checkpoint.resolve_links();
        checkpoint
    }

    /// Returns this file's checkpoint at the offset and the signature of `other`.
    pub fn with_position_of(&self, other: &Self) -> Self {
        Self {
            offset: other.offset,
            signature: other.signature,
            ..self.clone()
        }
    }

    fn get_position(&self) -> (u64, u64) {
        (self.offset, self.signature)
    }

    /// Returns the checkpoint to use if a power loss has removed the end of the file.
    pub fn get_written_back_checkpoint(&self) -> Option<Self> {
        self.written_back.map(|(offset, signature)| Self {
            offset,
            signature,
            ..self.clone()
        })
    }

    /// Returns whether this was taken in the uncompressed `content`, whose start is `start`.
    pub fn is_position_in(&self, start: &Self, content: &mut Content) -> bool {
        (self.inode, self.created_at) == (start.inode, start.created_at)
            && content
                .get_metadata()
                .is_ok_and(|metadata| metadata.len() >= self.offset)
            && read_signature(content, self.offset).is_ok_and(|actual| actual == self.signature)
    }

    /// Replaces `path` with its target, and keeps the first name in `link_path`.
    pub fn resolve_links(&mut self) {
        if let Ok(target) = self.path.canonicalize()
            && target != self.path
        {
            let target = target.to_string_lossy().into_owned().into();
            let link_path = std::mem::replace(&mut self.path, target);
            self.link_path.get_or_insert(link_path);
        }
    }

    /// Returns the names that may have rotations. A rotation either renames the target of a symbolic
    /// link, or points the link at a new file that is named after the link.
    pub fn list_paths(&self) -> impl Iterator<Item = &PathBuf> {
        [&self.path].into_iter().chain(&self.link_path)
    }

    /// Returns whether one of the names can be opened.
    pub fn has_readable_path(&self) -> bool {
        (self.list_paths()).any(|path| path.is_file() && Content::open(path).is_ok())
    }

    /// Returns whether `metadata` is of this checkpoint's file, with no later write.
    pub fn is_of_unchanged_file(&self, metadata: &Metadata) -> bool {
        (self.inode, self.modified_ns) == (metadata.ino(), get_modified_ns(metadata))
            && self.created_at.is_some()
            && self.created_at == metadata.created().ok()
    }

    /// Returns whether the file had content, none of which was read.
    pub fn is_before_first_content(&self) -> bool {
        self.offset == 0 && self.first_length > 0
    }

    /// Returns whether `other` was taken in the same file, under the same name.
    pub fn has_same_inode(&self, other: &Self) -> bool {
        (self.inode, self.created_at, &self.path) == (other.inode, other.created_at, &other.path)
    }
}

pub fn get_modified_ns(metadata: &Metadata) -> i64 {
    (metadata.mtime().saturating_mul(1_000_000_000)).saturating_add(metadata.mtime_nsec())
}

pub fn get_changed_ns(metadata: &Metadata) -> i64 {
    (metadata.ctime().saturating_mul(1_000_000_000)).saturating_add(metadata.ctime_nsec())
}

/// The device and inode numbers.
pub type DeviceInode = (u64, u64);

pub fn get_file_id(metadata: &Metadata) -> DeviceInode {
    (metadata.dev(), metadata.ino())
}

/// The result of [`FileReader::read_block`].
#[derive(PartialEq)]
pub enum Progress {
    /// More input is available now.
    Behind,
    AtEnd,
    /// The content before the offset has changed.
    Truncated,
}

pub struct FileReader<S> {
    pub id: DeviceInode,
    pub checkpoint: CommittedOffset,
    /// When the file last grew or lost its name.
    pub changed_at: Instant,
    /// Whether the input's pattern matches a name of the file.
    pub is_matched: bool,
    /// Whether the file was deleted by the time that the pattern stopped matching it.
    pub is_replaced: bool,
    /// Whether the file that took its name has all its content.
    pub is_copied: bool,
    /// Whether a comparison of the pending file has failed, as in an archive that is being written.
    is_incomplete: bool,
    /// The logs of which the file may be a copy, by its name. Nothing is read while there are any.
    pub pending_logs: Vec<PathBuf>,
    content: Content,
    sink: S,
    length: u64,
    /// The file's length when its decompression failed.
    failed_length: Option<u64>,
    /// Whether the wait for the newline of the present unterminated line was logged.
    is_wait_logged: bool,
    /// Whether the present unterminated line was tried, and gave no evidence.
    is_final_line_tried: bool,
    /// The offsets and signatures at which the last blocks started, the newest first.
    recent_offsets: VecDeque<(u64, u64)>,
    /// An offset and its signature that were reached at least [`WRITEBACK_DELAY`] ago.
    written_back: (u64, u64),
    /// The next value of `written_back`, and the time by which it was reached.
    next_written_back: ((u64, u64), Instant),
}

impl<S: LineSink> FileReader<S> {
    /// Starts at `checkpoint`. Returns `None` if that was taken in other content. Only the inode
    /// identifies a file that was empty.
    pub fn resume(
        mut content: Content,
        checkpoint: &CommittedOffset,
        create_sink: impl FnOnce() -> S,
        now: Instant,
    ) -> io::Result<Option<Self>> {
        let (metadata, offset) = (content.get_metadata()?, checkpoint.offset);
        let mut header = content.read_range(0..offset.min(HEADER_REPLAY_BYTES))?;
        header.truncate(get_whole_lines_length(&header));
        let recent_start = offset.saturating_sub(RECENT_REPLAY_BYTES);
        let recent = content.read_range(recent_start..offset)?;
        let is_same_file = metadata.ino() == checkpoint.inode
            && checkpoint
                .created_at
                .is_none_or(|time| metadata.created().ok() == Some(time));
        if recent_start + recent.len() as u64 != offset
            || compute_signature(&recent) != checkpoint.signature
            || (offset == 0 && !is_same_file)
        {
            return Ok(None);
        }
        let mut sink = create_sink();
        sink.replay_lines(&header);
        sink.replay_lines(&recent[(header.len() as u64).saturating_sub(recent_start) as usize..]);
        Ok(Some(Self {
            id: get_file_id(&metadata),
            checkpoint: CommittedOffset {
                inode: metadata.ino(),
                created_at: metadata.created().ok(),
                modified_ns: get_modified_ns(&metadata),
                is_finished: false,
                missing_since_ms: None,
                written_back: None,
                ..checkpoint.clone()
            },
            changed_at: now,
            is_matched: true,
            is_replaced: false,
            is_copied: false,
            is_incomplete: false,
            pending_logs: Vec::new(),
            content,
            sink,
            length: metadata.len(),
            failed_length: None,
            is_wait_logged: false,
            is_final_line_tried: false,
            recent_offsets: VecDeque::new(),
            written_back: checkpoint.written_back.unwrap_or(checkpoint.get_position()),
            next_written_back: (checkpoint.get_position(), now),
        }))
    }

    /// Returns the checkpoint for the offsets file.
    pub fn get_saved_checkpoint(&self) -> CommittedOffset {
        CommittedOffset {
            written_back: Some(self.written_back)
                .filter(|(offset, _)| (1..self.checkpoint.offset).contains(offset)),
            ..self.checkpoint.clone()
        }
    }

    /// Returns whether the file is compressed, and so cannot grow once it is complete.
    pub fn is_compressed(&self) -> bool {
        self.content.is_compressed()
    }

    pub fn is_deleted(&self) -> bool {
        (self.content.get_metadata()).is_ok_and(|metadata| metadata.nlink() == 0)
    }

    pub fn is_pending(&self) -> bool {
        !self.pending_logs.is_empty()
    }

    /// Returns false unless the file is pending, and true unless it is also known to be empty.
    pub fn has_pending_content(&self) -> bool {
        self.is_pending()
            && !(self.content.get_metadata()).is_ok_and(|metadata| metadata.len() == 0)
    }

    /// Updates [`Self::is_compressed`] for a pending file, which may have been empty when it was opened.
    pub fn detect_compression(&mut self) -> io::Result<()> {
        self.content.rewind()
    }

    /// Returns the content of a pending file, from its start.
    pub fn reopen_content(&mut self) -> io::Result<Content> {
        self.content.reopen()
    }

    /// Returns the last of `checkpoints` that was taken in the content of this pending file.
    pub fn find_last_checkpoint(
        &mut self,
        mut checkpoints: Vec<CommittedOffset>,
    ) -> io::Result<Option<CommittedOffset>> {
        checkpoints.sort_by_key(|checkpoint| checkpoint.offset);
        checkpoints.dedup_by_key(|checkpoint| (checkpoint.offset, checkpoint.signature));
        // A compressed file that is damaged before an offset may have earlier lines.
        checkpoints.retain(|checkpoint| {
            checkpoint.offset > 0
                && read_signature(&mut self.content, checkpoint.offset)
                    .is_ok_and(|signature| signature == checkpoint.signature)
        });
        self.is_incomplete |= self.content.has_failed();
        self.content.rewind()?;
        Ok(checkpoints.pop())
    }

    /// Returns whether the file is an incomplete archive whose writer may still be at work.
    pub fn is_being_written(&self, now: Instant) -> bool {
        self.is_incomplete && now < self.changed_at + ARCHIVE_WRITER_DELAY
    }

    /// Returns the position at the present end of the file, which must not be compressed.
    pub fn read_end_offset(&mut self) -> io::Result<CommittedOffset> {
        self.read_position(self.content.get_metadata()?.len())
    }

    fn read_position(&mut self, offset: u64) -> io::Result<CommittedOffset> {
        Ok(CommittedOffset {
            offset,
            signature: read_signature(&mut self.content, offset)?,
            ..self.checkpoint.clone()
        })
    }

    /// Returns an upper bound of the offsets in the file's content.
    pub fn get_max_offset(&self) -> io::Result<u64> {
        Ok(match self.is_compressed() {
            true => u64::MAX,
            false => self.content.get_metadata()?.len(),
        })
    }

    /// Returns the checkpoints before the last blocks, from offset 1 to `max_offset`, the newest first.
    pub fn list_recent_checkpoints(
        &self,
        max_offset: u64,
    ) -> impl Iterator<Item = CommittedOffset> {
        (self.recent_offsets.iter())
            .filter(move |(offset, _)| (1..=max_offset).contains(offset))
            .map(|&(offset, signature)| CommittedOffset {
                offset,
                signature,
                ..self.checkpoint.clone()
            })
    }

    /// Returns whether this file starts with the content of `other`, and neither is compressed.
    pub fn has_prefix(&mut self, other: &mut Self) -> io::Result<bool> {
        let other = &mut other.content;
        let length = other.get_metadata()?.len();
        Ok(!self.is_compressed()
            && !other.is_compressed()
            && read_signature(&mut self.content, length)? == read_signature(other, length)?)
    }

    /// Returns the position at the end of `other`, if that has content and this file has all of it
    /// before its offset. This file must not be compressed.
    pub fn find_end_of_copy(&mut self, other: &Self) -> io::Result<Option<CommittedOffset>> {
        let (mut copy, mut offset) = (other.content.reopen()?, 0);
        loop {
            let block = copy.read_range(offset..offset + COMPARISON_BYTES)?;
            let end = offset + block.len() as u64;
            if block.is_empty() {
                return (offset > 0).then(|| self.read_position(offset)).transpose();
            }
            if end > self.checkpoint.offset || self.content.read_range(offset..end)? != block {
                return Ok(None);
            }
            offset = end;
        }
    }

    /// Returns whether the file's length has changed since the last [`Self::read_block`].
    pub fn has_new_length(&self) -> bool {
        (self.content.get_metadata()).is_ok_and(|metadata| metadata.len() != self.length)
    }

    /// Returns whether `other` starts with all that this file has before its offset.
    pub fn is_continued_by(&mut self, other: &mut Content) -> io::Result<bool> {
        self.has_equal_range(other, 0..self.checkpoint.offset)
    }

    /// Leaves an unterminated last line to the reader that starts at `start` in `copy`, if that has
    /// all the unread bytes too. A longer copy shows that the log has a writer.
    pub fn hand_over_to_copy(&mut self, copy: &mut Content, start: &mut CommittedOffset) {
        let unread = self.checkpoint.offset..self.length;
        if self.length > 0 && self.has_equal_range(copy, unread).unwrap_or(false) {
            (self.is_copied, self.is_final_line_tried) = (true, true);
            start.first_length = self.checkpoint.first_length;
        }
    }

    fn has_equal_range(&mut self, other: &mut Content, range: Range<u64>) -> io::Result<bool> {
        for start in range.clone().step_by(COMPARISON_BYTES as usize) {
            let range = start..range.end.min(start + COMPARISON_BYTES);
            if self.content.read_range(range.clone())? != other.read_range(range)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns false if the file still has the modification time of `checkpoint`.
    pub fn is_modified_since(&self, checkpoint: &CommittedOffset) -> bool {
        !(self.content.get_metadata())
            .is_ok_and(|metadata| get_modified_ns(&metadata) == checkpoint.modified_ns)
    }

    /// Returns whether the next [`Self::read_block`] will find that the content has changed.
    pub fn is_truncated(&mut self) -> io::Result<bool> {
        let checkpoint = &self.checkpoint;
        Ok(!self.content.is_compressed()
            && read_signature(&mut self.content, checkpoint.offset)? != checkpoint.signature)
    }

    /// Returns whether the unterminated last `line` counts as complete, and logs a long wait once.
    fn check_final_line_delay(&mut self, line: &[u8], now: Instant) -> bool {
        let has_writer = self.length != self.checkpoint.first_length
            || self.length.is_multiple_of(WRITER_BUFFER_BYTES);
        // Truncated JSON gives no evidence, so it is read again when it grows.
        let needs_newline = has_writer && !line.starts_with(b"{");
        let idle_time = now.duration_since(self.changed_at);
        if needs_newline && (FINAL_LINE_DELAY..STALLED_WRITER_DELAY).contains(&idle_time) {
            if !std::mem::replace(&mut self.is_wait_logged, true) {
                let path = self.checkpoint.path.display();
                tracing::info!(%path, "waiting for the newline of the last line");
            }
            return false;
        }
        idle_time >= FINAL_LINE_DELAY
    }

    /// Ingests the next block. `is_closing` states that the file will not grow any more.
    pub fn read_block(&mut self, now: Instant, is_closing: bool) -> io::Result<Progress> {
        if now >= self.next_written_back.1 + WRITEBACK_DELAY {
            self.written_back = self.next_written_back.0;
            self.next_written_back = (self.checkpoint.get_position(), now);
        }
        let metadata = self.content.get_metadata()?;
        let (offset, length) = (self.checkpoint.offset, metadata.len());
        if length != self.length {
            if self.length == 0 {
                self.checkpoint.first_length = length;
            }
            (self.is_wait_logged, self.is_copied) = (false, false);
            (self.length, self.changed_at, self.is_final_line_tried) = (length, now, false);
        }
        // An empty file with a new modification time was written and truncated between two polls.
        let modified_ns = get_modified_ns(&metadata);
        if length == 0 && modified_ns != self.checkpoint.modified_ns {
            return Ok(Progress::Truncated);
        }
        if self.is_pending() {
            return Ok(Progress::AtEnd);
        }
        let create_error = || io::Error::other("the compressed file is incomplete or damaged");
        if let Some(failed_length) = self.failed_length {
            if length == failed_length || now < self.changed_at + ARCHIVE_RETRY_DELAY {
                return Err(create_error());
            }
            self.content.rewind()?;
        }
        // One read covers the signature and the block, so a truncation cannot fall between them.
        let prefix_length = offset.min(SIGNATURE_BYTES) as usize;
        let result = (self.content).read_range(offset - prefix_length as u64..offset + BLOCK_BYTES);
        self.failed_length = self.content.has_failed().then_some(length);
        let mut bytes = result?;
        let (prefix, block) = bytes.split_at(prefix_length.min(bytes.len()));
        if compute_signature(prefix) != self.checkpoint.signature {
            return Ok(Progress::Truncated);
        }
        self.checkpoint.modified_ns = modified_ns;
        // After `copytruncate`, a writer without `O_APPEND` leaves a hole before its next line.
        let hole_length = block.iter().take_while(|byte| **byte == 0).count();
        if hole_length > 0 {
            self.checkpoint.offset += hole_length as u64;
            self.checkpoint.signature = compute_signature(&bytes[..prefix_length + hole_length]);
            return Ok(Progress::Behind);
        }
        let is_at_end = (block.len() as u64) < BLOCK_BYTES;
        // The offset is inside a line if that line was too long, or was taken as complete.
        let skipped_length = match prefix.last() {
            None | Some(b'\n' | 0) => 0,
            Some(_) => memchr::memchr(b'\n', block).map_or(block.len(), |index| index + 1),
        };
        let whole_length = get_whole_lines_length(block).max(skipped_length);
        let is_final_line = whole_length == 0 && is_at_end;
        if is_final_line {
            if self.failed_length.is_some() {
                return Err(create_error());
            }
            if block.is_empty()
                || self.is_final_line_tried
                || !(is_closing || self.check_final_line_delay(block, now))
            {
                return Ok(Progress::AtEnd);
            }
            self.is_final_line_tried = true;
        }
        let consumed_length = if whole_length == 0 {
            block.len()
        } else {
            whole_length
        };
        let is_closing_with_rest = is_closing && consumed_length < block.len();
        bytes.truncate(prefix_length + consumed_length);
        let signature = compute_signature(&bytes);
        bytes.drain(..prefix_length + skipped_length);
        // A final line without evidence is read again if it grows. One with evidence counts once.
        if self.sink.ingest_lines(bytes)? || !is_final_line {
            self.recent_offsets.truncate(MAX_RECENT_OFFSETS - 1);
            (self.recent_offsets).push_front((offset, self.checkpoint.signature));
            self.checkpoint.offset += consumed_length as u64;
            self.checkpoint.signature = signature;
        }
        Ok(
            if is_at_end && !is_closing_with_rest && self.failed_length.is_none() {
                Progress::AtEnd
            } else {
                Progress::Behind
            },
        )
    }
}

fn get_whole_lines_length(bytes: &[u8]) -> usize {
    memchr::memrchr(b'\n', bytes).map_or(0, |index| index + 1)
}

#[cfg(test)]
thread_local! {
    /// The number of calls of [`read_signature`].
    pub static SIGNATURE_READ_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

fn read_signature(content: &mut Content, offset: u64) -> io::Result<u64> {
    #[cfg(test)]
    SIGNATURE_READ_COUNT.set(SIGNATURE_READ_COUNT.get() + 1);
    let bytes = content.read_range(offset.saturating_sub(SIGNATURE_BYTES)..offset)?;
    Ok(compute_signature(&bytes))
}

/// Returns the signature of the offset at which `bytes` end.
fn compute_signature(bytes: &[u8]) -> u64 {
    xxh3_64(&bytes[bytes.len().saturating_sub(SIGNATURE_BYTES as usize)..])
}
