//! The bytes of a log file, which rotation may have compressed.

use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use hmesh_runtime::descriptors::{DescriptorPermit, DescriptorUse};
use serde::{Deserialize, Serialize};

#[cfg(test)]
thread_local! {
    /// The number of bytes that decoders have produced.
    pub static DECODED_BYTES: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
    /// The number of further reads that succeed before one fails with `EIO`.
    pub static READS_BEFORE_ERROR: std::cell::Cell<i64> = const { std::cell::Cell::new(-1) };
}

/// Identifies a file of the file system, whatever its names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId {
    pub device: u64,
    pub inode: u64,
    /// Tells the file from a later one that reuses its inode. It is 0 if the file system has none.
    pub created_ns: u64,
}

/// A file's metadata, which every write changes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileVersion {
    pub file: FileId,
    pub length: u64,
    pub modified_ns: i64,
}

impl From<&Metadata> for FileVersion {
    fn from(metadata: &Metadata) -> Self {
        let age = (metadata.created().ok()).and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Self {
            file: FileId {
                device: metadata.dev(),
                inode: metadata.ino(),
                created_ns: age.map_or(0, |age| age.as_nanos() as u64),
            },
            length: metadata.len(),
            modified_ns: (metadata.mtime().saturating_mul(1_000_000_000))
                .saturating_add(metadata.mtime_nsec()),
        }
    }
}

/// An open file, up to the length that it had at the last [`Content::refresh_version`].
pub struct Content {
    pub version: FileVersion,
    file: Arc<File>,
    is_compressed: bool,
    decoder: Option<Decoder>,
    _permit: DescriptorPermit,
}

struct Decoder {
    stream: Box<dyn Read + Send>,
    /// The number of bytes that `stream` has produced.
    position: u64,
    /// The last of those bytes.
    window: Vec<u8>,
    /// Whether `stream` has met damage, or the end of an incomplete file.
    is_damaged: bool,
}

/// Reads `range` of a shared descriptor.
struct FileCursor {
    file: Arc<File>,
    range: Range<u64>,
}

impl Read for FileCursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        #[cfg(test)]
        if READS_BEFORE_ERROR.replace(READS_BEFORE_ERROR.get() - 1) == 0 {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        let Range { start, end } = self.range;
        let max_length = end.saturating_sub(start).min(buffer.len() as u64) as usize;
        let length = self.file.read_at(&mut buffer[..max_length], start)?;
        self.range.start += length as u64;
        Ok(length)
    }
}

impl Content {
    pub fn open(path: &Path) -> io::Result<Self> {
        // Tests may run as root, whom no mode restricts.
        #[cfg(test)]
        if path.metadata()?.mode() & 0o444 == 0 {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let permit = DescriptorPermit::acquire(DescriptorUse::Input)?;
        let file = File::open(path)?;
        Ok(Self {
            version: FileVersion::from(&file.metadata()?),
            is_compressed: detect_compression(&file)?,
            file: Arc::new(file),
            decoder: None,
            _permit: permit,
        })
    }

    /// Updates [`Self::version`], and returns whether it has changed.
    pub fn refresh_version(&mut self) -> io::Result<bool> {
        let version = FileVersion::from(&self.file.metadata()?);
        if version == self.version {
            return Ok(false);
        }
        self.is_compressed = detect_compression(&self.file)?;
        (self.version, self.decoder) = (version, None);
        Ok(true)
    }

    pub fn is_compressed(&self) -> bool {
        self.is_compressed
    }

    /// Returns whether decompression has ended at damage, or at the end of an incomplete file.
    pub fn is_damaged(&self) -> bool {
        (self.decoder.as_ref()).is_some_and(|decoder| decoder.is_damaged)
    }

    /// Returns an upper bound of the length of the uncompressed content.
    pub fn get_max_length(&self) -> u64 {
        match self.is_compressed {
            true => u64::MAX,
            false => self.version.length,
        }
    }

    /// Returns `range` of the uncompressed content, or less if that ends earlier. Damage ends the
    /// content, so an error is always the system's. A compressed file is decompressed from its
    /// start again if `range` starts before the previous one.
    pub fn read_range(&mut self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let create_cursor = |range: Range<u64>| FileCursor {
            file: self.file.clone(),
            range: range.start..range.end.min(self.version.length),
        };
        if !self.is_compressed {
            let mut cursor = create_cursor(range);
            let length = cursor.range.end.saturating_sub(cursor.range.start);
            let mut bytes = Vec::with_capacity(length as usize);
            cursor.read_to_end(&mut bytes)?;
            return Ok(bytes);
        }
        let mut decoder = match self.decoder.take() {
            Some(decoder) if decoder.get_window_start() <= range.start => decoder,
            _ => Decoder {
                stream: hmesh_event::decompress_stream(create_cursor(0..u64::MAX))?,
                position: 0,
                window: Vec::new(),
                is_damaged: false,
            },
        };
        let bytes = decoder.read_range(range)?;
        self.decoder = Some(decoder);
        Ok(bytes)
    }
}

fn detect_compression(file: &File) -> io::Result<bool> {
    let mut prefix = [0; hmesh_event::MAGIC_NUMBER_BYTES];
    let length = file.read_at(&mut prefix, 0)?;
    Ok(hmesh_event::is_compressed(&prefix[..length]))
}

impl Decoder {
    fn get_window_start(&self) -> u64 {
        self.position - self.window.len() as u64
    }

    fn read_range(&mut self, range: Range<u64>) -> io::Result<Vec<u8>> {
        const STEP_BYTES: u64 = 1 << 20;
        let mut has_more = !self.is_damaged;
        loop {
            let skipped_length = range.start.min(self.position) - self.get_window_start();
            self.window.drain(..skipped_length as usize);
            if !has_more || self.position >= range.end {
                let length = self.window.len().min((range.end - range.start) as usize);
                return Ok(self.window[..length].to_vec());
            }
            let (step, previous_length) =
                (STEP_BYTES.min(range.end - self.position), self.window.len());
            match (&mut self.stream).take(step).read_to_end(&mut self.window) {
                Err(error) if error.raw_os_error().is_some() => return Err(error),
                result => self.is_damaged = result.is_err(),
            }
            let added_length = (self.window.len() - previous_length) as u64;
            #[cfg(test)]
            DECODED_BYTES.set(DECODED_BYTES.get() + added_length);
            self.position += added_length;
            has_more = added_length == step && !self.is_damaged;
        }
    }
}
