//! The bytes of a log file, which rotation may have compressed.

use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use crate::descriptors::{DescriptorPermit, DescriptorUse};

/// A rotation differs from another file in its first block, so comparisons use small ones.
pub const COMPARISON_BYTES: u64 = 64 << 10;

#[cfg(test)]
thread_local! {
    /// The number of decoders that were created.
    pub static DECODER_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// An open file.
pub struct Content {
    file: Arc<File>,
    decompression: Option<Decompression>,
    permit: Arc<DescriptorPermit>,
}

struct Decompression {
    /// The first read creates it, since thousands of archives may be waiting.
    decoder: Option<Box<dyn Read + Send>>,
    /// The number of bytes that `decoder` has produced.
    position: u64,
    /// The last of those bytes.
    window: Vec<u8>,
    /// Whether `decoder` has met damage, or the end of an incomplete file.
    has_failed: bool,
}

/// Reads a shared descriptor at an offset of its own.
struct FileCursor {
    file: Arc<File>,
    offset: u64,
}

impl Read for FileCursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read_at(buffer, self.offset)?;
        self.offset += length as u64;
        Ok(length)
    }
}

impl Content {
    pub fn open(path: &Path) -> io::Result<Self> {
        // Tests may run as root, whom no mode restricts.
        #[cfg(test)]
        if std::os::unix::fs::MetadataExt::mode(&path.metadata()?) & 0o444 == 0 {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let permit = DescriptorPermit::acquire(DescriptorUse::Input)?;
        Self::from_file(Arc::new(File::open(path)?), Arc::new(permit))
    }

    /// Opens the same file again, even if it has been renamed or deleted. Both share one
    /// descriptor, so this succeeds when no permit is free.
    pub fn reopen(&self) -> io::Result<Self> {
        Self::from_file(self.file.clone(), self.permit.clone())
    }

    fn from_file(file: Arc<File>, permit: Arc<DescriptorPermit>) -> io::Result<Self> {
        let mut content = Self {
            file,
            decompression: None,
            permit,
        };
        content.rewind()?;
        Ok(content)
    }

    /// Detects compression anew, and lets the next range start anywhere.
    pub fn rewind(&mut self) -> io::Result<()> {
        let mut prefix = [0; hmesh_event::MAGIC_NUMBER_BYTES];
        self.decompression = None;
        let length = self.file.read_at(&mut prefix, 0)?;
        if hmesh_event::is_compressed(&prefix[..length]) {
            self.decompression = Some(Decompression {
                decoder: None,
                position: 0,
                window: Vec::new(),
                has_failed: false,
            });
        }
        Ok(())
    }

    pub fn get_metadata(&self) -> io::Result<Metadata> {
        self.file.metadata()
    }

    pub fn is_compressed(&self) -> bool {
        self.decompression.is_some()
    }

    /// Returns whether decompression has failed since the last rewind.
    pub fn has_failed(&self) -> bool {
        (self.decompression.as_ref()).is_some_and(|decompression| decompression.has_failed)
    }

    /// Returns `range` of the uncompressed content, or less if that ends earlier. In a compressed
    /// file, no range may start before the previous one.
    pub fn read_range(&mut self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let Some(Decompression {
            decoder,
            position,
            window,
            has_failed,
        }) = &mut self.decompression
        else {
            let end = range.end.min(self.file.metadata()?.len());
            let mut bytes = vec![0; end.saturating_sub(range.start) as usize];
            self.file.read_exact_at(&mut bytes, range.start)?;
            return Ok(bytes);
        };
        let decoder = match decoder {
            Some(decoder) => decoder,
            None if range.is_empty() => return Ok(Vec::new()),
            None => {
                #[cfg(test)]
                DECODER_COUNT.set(DECODER_COUNT.get() + 1);
                let cursor = FileCursor {
                    file: self.file.clone(),
                    offset: 0,
                };
                decoder.insert(hmesh_event::decompress_stream(cursor)?)
            }
        };
        let kept_length = position.saturating_sub(range.start) as usize;
        window.drain(..window.len().saturating_sub(kept_length));
        let mut skipped = decoder.take(range.start.saturating_sub(*position));
        *position += io::copy(&mut skipped, &mut io::sink()).inspect_err(|_| *has_failed = true)?;
        let result = decoder
            .take(range.end.saturating_sub(*position))
            .read_to_end(window);
        *has_failed |= result.is_err();
        let added_length = window.len() - kept_length;
        *position += added_length as u64;
        // The lines before the damage in a file are returned first.
        if added_length == 0 {
            result?;
        }
        Ok(window[..window.len().min((range.end - range.start) as usize)].to_vec())
    }
}
