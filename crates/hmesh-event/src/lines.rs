//! Reads a log file line by line, with bounded memory.

use std::io::{self, BufRead, Read};

use crate::compression::describe_binary_format;
use crate::{MAX_LINE_BYTES, Parser};

/// Splits a stream at line feeds.
pub struct LineReader<R> {
    reader: R,
    line: Vec<u8>,
    line_number: u64,
    /// How many of the unread bytes a parser has previewed.
    previewed_byte_count: usize,
}

impl<R: BufRead> LineReader<R> {
    /// Creates a reader for the start of a stream.
    pub fn new(reader: R) -> Self {
        Self {
            reader,
            line: Vec::new(),
            line_number: 0,
            previewed_byte_count: 0,
        }
    }

    /// Like [`Self::read_line`], and passes each newly buffered block to [`Parser::preview_lines`].
    pub fn read_previewed_line(&mut self, parser: &Parser) -> io::Result<Option<(u64, &[u8])>> {
        if self.previewed_byte_count == 0 {
            let block = self.reader.fill_buf()?;
            parser.preview_lines(block);
            self.previewed_byte_count = block.len();
        }
        self.read_line()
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
        self.previewed_byte_count = self.previewed_byte_count.saturating_sub(length);
        if self.line_number == 0
            && let Some(format) = describe_binary_format(&self.line)
        {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("input is {format}, expected text"),
            ));
        }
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
