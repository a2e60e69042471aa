//! Reads a log file line by line, with bounded memory.

use std::io::{self, BufRead, Read};

use crate::MAX_LINE_BYTES;

/// Splits a stream at line feeds.
pub struct LineReader<R> {
    reader: R,
    line: Vec<u8>,
    line_number: u64,
}

impl<R: BufRead> LineReader<R> {
    /// Creates a reader for the start of a stream.
    pub fn new(reader: R) -> Self {
        Self {
            reader,
            line: Vec::new(),
            line_number: 0,
        }
    }

    /// Returns the next line and its number, from 1. An oversized line is truncated to a length that
    /// [`crate::Parser`] still rejects.
    pub fn read_line(&mut self) -> io::Result<Option<(u64, &[u8])>> {
        let limit = MAX_LINE_BYTES + "\r\n".len() + 1;
        self.line.clear();
        let length = self
            .reader
            .by_ref()
            .take(limit as u64)
            .read_until(b'\n', &mut self.line)?;
        if self.line_number == 0
            && !self.line.ends_with(b"\n")
            && self.line.trim_ascii().contains(&b'\r')
        {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "lines end with CR, expected LF or CRLF",
            ));
        }
        if length == limit && !self.line.ends_with(b"\n") {
            self.reader.skip_until(b'\n')?;
        }
        self.line_number += 1;
        Ok((length > 0).then_some((self.line_number, &self.line)))
    }
}
