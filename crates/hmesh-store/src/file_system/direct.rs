//! Appends that bypass the page cache, for files that are synced many times a second.
//!
//! Linux exempts direct writes from its write-back throttle, so they do not queue behind bulk
//! writes (journal/design/shared-disk.md). They must cover whole blocks: each write repeats the start of
//! the last block, as the page cache would, and pads the end with zeros.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use parking_lot::Mutex;
use rustix::fs::{AtFlags, OFlags, StatxFlags};

const BLOCK_BYTES: usize = 4096;

/// A file whose appends stay in memory until [`write_tail`](Self::write_tail).
pub(super) struct DirectFile {
    file: File,
    tail: Mutex<Tail>,
}

/// The content after the last complete block that was written.
#[derive(Default)]
struct Tail {
    offset: u64,
    bytes: Vec<u8>,
    is_dirty: bool,
}

impl DirectFile {
    /// Takes an empty `file`. It uses the page cache if its file system reports no direct I/O.
    pub fn new(file: File) -> io::Result<Self> {
        let status = rustix::fs::statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
        if status.is_ok_and(|status| {
            [status.stx_dio_mem_align, status.stx_dio_offset_align]
                .iter()
                .all(|&alignment| BLOCK_BYTES.is_multiple_of(alignment as usize))
        }) {
            rustix::fs::fcntl_setfl(&file, OFlags::DIRECT)?;
        }
        let tail = Mutex::default();
        Ok(Self { file, tail })
    }

    pub fn append(&self, bytes: &[u8]) {
        let mut tail = self.tail.lock();
        tail.bytes.extend_from_slice(bytes);
        tail.is_dirty = true;
    }

    /// Writes the appended bytes, or keeps them for the next call. Only one thread may call it.
    pub fn write_tail(&self) -> io::Result<()> {
        let tail = self.tail.lock();
        if !tail.is_dirty {
            return Ok(());
        }
        let (offset, length) = (tail.offset, tail.bytes.len());
        let padded_length = length.next_multiple_of(BLOCK_BYTES);
        let mut buffer = vec![0u8; padded_length + BLOCK_BYTES];
        let start = buffer.as_ptr().align_offset(BLOCK_BYTES);
        let blocks = &mut buffer[start..][..padded_length];
        blocks[..length].copy_from_slice(&tail.bytes);
        drop(tail);

        self.file.write_all_at(blocks, offset)?;

        let complete_length = length - length % BLOCK_BYTES;
        let mut tail = self.tail.lock();
        *tail = Tail {
            offset: offset + complete_length as u64,
            is_dirty: tail.bytes.len() > length,
            bytes: tail.bytes[complete_length..].to_vec(),
        };
        Ok(())
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.write_tail()?;
        self.file.sync_data()
    }
}
