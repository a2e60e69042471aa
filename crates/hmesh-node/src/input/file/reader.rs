//! Reads one growing file, a block of whole lines at a time.

use std::fs::{File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use hmesh_event::MAX_LINE_BYTES;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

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

/// Receives the lines of one file.
pub trait LineSink {
    /// Restores the parser's state from `lines`, which an earlier run ingested.
    fn replay_lines(&mut self, lines: &[u8]);

    /// Makes the evidence in `lines` durable, and returns whether there was any.
    fn ingest_lines(&mut self, lines: Vec<u8>) -> io::Result<bool>;
}

/// A position up to which a file's evidence is durable.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The file's name when it was opened.
    pub path: PathBuf,
    inode: u64,
    offset: u64,
    signature: u64,
}

impl Checkpoint {
    /// Returns whether `file` has the content that this checkpoint was taken in, under any name.
    pub fn matches_file(&self, file: &File) -> bool {
        if self.offset == 0 {
            return file
                .metadata()
                .is_ok_and(|metadata| metadata.ino() == self.inode);
        }
        read_signature_bytes(file, self.offset).is_ok_and(|bytes| xxh3_64(&bytes) == self.signature)
    }
}

/// The device and inode numbers.
pub type FileId = (u64, u64);

pub fn get_file_id(metadata: &Metadata) -> FileId {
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
    pub id: FileId,
    pub checkpoint: Checkpoint,
    /// When the file last grew or lost its name.
    pub changed_at: Instant,
    /// Whether the input's pattern matches a name of the file.
    pub is_matched: bool,
    file: File,
    sink: S,
    length: u64,
    /// Whether the file has grown beyond the first content that this reader found.
    has_grown: bool,
    /// Whether the wait for the newline of the present unterminated line was logged.
    is_wait_logged: bool,
    /// Whether the present unterminated line was tried, and gave no evidence.
    is_final_line_tried: bool,
}

impl<S: LineSink> FileReader<S> {
    /// Starts at `resumed`, which must match `file`, or else at the first line.
    pub fn new(
        path: &Path,
        file: File,
        resumed: Option<&Checkpoint>,
        mut sink: S,
        now: Instant,
    ) -> io::Result<Self> {
        let metadata = file.metadata()?;
        let offset = resumed.map_or(0, |checkpoint| checkpoint.offset);
        let mut header = read_range(&file, 0..offset.min(HEADER_REPLAY_BYTES))?;
        header.truncate(get_whole_lines_length(&header));
        sink.replay_lines(&header);
        let recent_start = offset
            .saturating_sub(RECENT_REPLAY_BYTES)
            .max(header.len() as u64);
        sink.replay_lines(&read_range(&file, recent_start..offset)?);
        let signature = resumed.map_or(xxh3_64(&[]), |checkpoint| checkpoint.signature);
        Ok(Self {
            id: get_file_id(&metadata),
            checkpoint: Checkpoint {
                path: path.to_string_lossy().into_owned().into(),
                inode: metadata.ino(),
                offset,
                signature,
            },
            changed_at: now,
            is_matched: true,
            file,
            sink,
            length: metadata.len(),
            has_grown: false,
            is_wait_logged: false,
            is_final_line_tried: false,
        })
    }

    /// Returns whether the unterminated last `line` counts as complete, and logs a long wait once.
    fn check_final_line_delay(&mut self, line: &[u8], now: Instant) -> bool {
        let has_writer = self.has_grown || self.length.is_multiple_of(WRITER_BUFFER_BYTES);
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
        let (offset, length) = (self.checkpoint.offset, self.file.metadata()?.len());
        if length != self.length {
            (self.has_grown, self.is_wait_logged) = (self.length > 0, false);
            (self.length, self.changed_at, self.is_final_line_tried) = (length, now, false);
        }
        if length < offset {
            return Ok(Progress::Truncated);
        }
        // One read covers the signature and the block, so a truncation cannot fall between them.
        let prefix_length = offset.min(SIGNATURE_BYTES) as usize;
        let end = length.min(offset + BLOCK_BYTES);
        let mut bytes = read_range(&self.file, offset - prefix_length as u64..end)?;
        let (prefix, block) = bytes.split_at(prefix_length);
        if xxh3_64(prefix) != self.checkpoint.signature {
            return Ok(Progress::Truncated);
        }
        // The offset is inside a line if that line was too long, or was taken as complete.
        let skipped_length = match prefix.last() {
            None | Some(b'\n') => 0,
            Some(_) => memchr::memchr(b'\n', block).map_or(block.len(), |index| index + 1),
        };
        let whole_length = get_whole_lines_length(block).max(skipped_length);
        let is_final_line = whole_length == 0 && end == length;
        if is_final_line {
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
        bytes.truncate(prefix_length + consumed_length);
        let signature = xxh3_64(&bytes[bytes.len().saturating_sub(SIGNATURE_BYTES as usize)..]);
        bytes.drain(..prefix_length + skipped_length);
        // A final line without evidence is read again if it grows. One with evidence counts once.
        if self.sink.ingest_lines(bytes)? || !is_final_line {
            self.checkpoint.offset += consumed_length as u64;
            self.checkpoint.signature = signature;
        }
        Ok(if end < length {
            Progress::Behind
        } else {
            Progress::AtEnd
        })
    }
}

fn get_whole_lines_length(bytes: &[u8]) -> usize {
    memchr::memrchr(b'\n', bytes).map_or(0, |index| index + 1)
}

fn read_signature_bytes(file: &File, offset: u64) -> io::Result<Vec<u8>> {
    read_range(file, offset.saturating_sub(SIGNATURE_BYTES)..offset)
}

fn read_range(file: &File, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start)?;
    Ok(bytes)
}
