//! Validates a JSON object and flattens it to dotted fields, in one pass.
//!
//! Values borrow from the line. Only nested names and strings with escapes are copied, into the
//! arena. journal/design/log-parsing.md compares this with the JSON libraries.

mod layout;

use bumpalo::collections::String as ArenaString;
pub(crate) use layout::LayoutCache;
use layout::Link;

use crate::record::Record;
use crate::text::{find_string_delimiter, has_prefix};
use crate::{Field, MAX_FIELD_NAME_BYTES, MAX_JSON_DEPTH, ParseError, ValueKind};

/// Fills the empty `record` with the fields of the JSON object `text`, which starts with `{`.
pub(crate) fn flatten_object<'a>(text: &'a str, record: &mut Record<'a>) -> Result<(), ParseError> {
    let mut scanner = Scanner {
        text,
        layout_link: Some(&record.layouts.root),
        gap_start: 0,
        record,
        name_byte_count: 0,
        error: ParseError::TooDeep,
    };
    if scanner.scan_known_layout().is_some() {
        return Ok(());
    }
    scanner.record.fields.clear();
    scanner.scan_document().ok_or(scanner.error)
}

/// Each `scan_*` method takes the index of a token and returns the index after it, or stores
/// `error` and returns `None`.
struct Scanner<'a, 'r> {
    text: &'a str,
    record: &'r mut Record<'a>,
    /// Where the next gap is added to the layout cache, and where that gap starts in `text`.
    layout_link: Option<&'a Link>,
    gap_start: usize,
    name_byte_count: usize,
    error: ParseError,
}

impl<'a> Scanner<'a, '_> {
    #[cold]
    fn report_error<T>(&mut self, error: ParseError) -> Option<T> {
        self.error = error;
        None
    }

    #[cold]
    fn report_syntax<T>(&mut self, index: usize, expected: &'static str) -> Option<T> {
        self.report_error(ParseError::InvalidJson {
            column: index + 1,
            expected,
        })
    }

    #[inline(always)]
    fn get_byte(&self, index: usize) -> u8 {
        self.text.as_bytes().get(index).copied().unwrap_or(0)
    }

    /// Returns the first byte of the next token, and its index.
    #[inline(always)]
    fn find_token(&self, mut index: usize) -> (u8, usize) {
        loop {
            let byte = self.get_byte(index);
            if byte > b' ' || !matches!(byte, b' ' | b'\t' | b'\r' | b'\n') {
                return (byte, index);
            }
            index += 1;
        }
    }

    /// Reads the values of a line whose layout is cached. Returns `None` for any other line.
    fn scan_known_layout(&mut self) -> Option<()> {
        let (mut link, mut index) = (&self.record.layouts.root, 0);
        loop {
            let rest = &self.text.as_bytes()[index..];
            // A gap is complete only if no further structure follows it.
            let node = link.iter().find(|node| {
                has_prefix(rest, node.gap.as_bytes())
                    && !matches!(rest.get(node.gap.len()), Some(b'{' | b'[' | b']' | b' '))
            })?;
            index += node.gap.len();
            let Some((name, array_path)) = &node.field else {
                return (index == self.text.len()).then_some(());
            };
            index = self.scan_scalar(index, name, *array_path)?;
            link = &node.children;
        }
    }

    /// Adds the gap that ends at `end` to the layout cache.
    #[inline]
    fn cache_gap(&mut self, end: usize, field: Option<(&str, u32)>) {
        self.layout_link = self.layout_link.and_then(|link| {
            self.record
                .layouts
                .insert_gap(link, &self.text[self.gap_start..end], field)
        });
    }

    fn scan_document(&mut self) -> Option<()> {
        let end = self.scan_object(0, "", 1, 0)?;
        match self.find_token(end).1 {
            index if index == self.text.len() => {
                self.cache_gap(index, None);
                Some(())
            }
            index => self.report_syntax(index, "the end of the line"),
        }
    }

    fn scan_object(
        &mut self,
        start: usize,
        prefix: &'a str,
        depth: usize,
        array_path: u32,
    ) -> Option<usize> {
        let (mut byte, mut index) = self.find_token(start + 1);
        if byte == b'}' {
            return Some(index + 1);
        }
        loop {
            if byte != b'"' {
                return self.report_syntax(index, "a quoted key");
            }
            let (key, end) = self.scan_string(index)?;
            (byte, index) = self.find_token(end);
            if byte != b':' {
                return self.report_syntax(index, "':'");
            }
            let name = if depth == 1 {
                key
            } else {
                self.record.join_name(prefix, key)
            };
            let end = self.scan_value(index + 1, name, depth, array_path)?;
            (byte, index) = match self.find_token(end) {
                (b',', index) => self.find_token(index + 1),
                (b'}', index) => return Some(index + 1),
                (_, index) => return self.report_syntax(index, "',' or '}'"),
            };
        }
    }

    fn scan_array(
        &mut self,
        start: usize,
        name: &'a str,
        depth: usize,
        array_path: u32,
    ) -> Option<usize> {
        if let (b']', index) = self.find_token(start + 1) {
            return Some(index + 1);
        }
        let (mut index, mut array_path) = (start, array_path.wrapping_mul(0x9e37_79b1));
        loop {
            array_path = array_path.wrapping_add(1);
            let end = self.scan_value(index + 1, name, depth, array_path)?;
            index = match self.find_token(end) {
                (b',', index) => index,
                (b']', index) => return Some(index + 1),
                (_, index) => return self.report_syntax(index, "',' or ']'"),
            };
        }
    }

    #[inline(always)]
    fn scan_value(
        &mut self,
        start: usize,
        name: &'a str,
        depth: usize,
        array_path: u32,
    ) -> Option<usize> {
        self.name_byte_count += name.len();
        if self.name_byte_count > MAX_FIELD_NAME_BYTES {
            return self.report_error(ParseError::FieldNamesTooLong);
        }
        let (byte, index) = self.find_token(start);
        match byte {
            b'{' | b'[' if depth == MAX_JSON_DEPTH => self.report_error(ParseError::TooDeep),
            b'{' => self.scan_object(index, name, depth + 1, array_path),
            b'[' => self.scan_array(index, name, depth + 1, array_path),
            _ => {
                let end = self.scan_scalar(index, name, array_path)?;
                self.cache_gap(index, Some((name, array_path)));
                self.gap_start = end;
                Some(end)
            }
        }
    }

    #[inline(always)]
    fn scan_scalar(&mut self, index: usize, name: &'a str, array_path: u32) -> Option<usize> {
        let ((value, end), kind) = match self.get_byte(index) {
            b'"' => (self.scan_string(index)?, ValueKind::String),
            b'-' | b'0'..=b'9' => (self.scan_number(index)?, ValueKind::Number),
            _ => match &self.text[index..] {
                rest if rest.starts_with("true") => (("true", index + 4), ValueKind::Boolean),
                rest if rest.starts_with("false") => (("false", index + 5), ValueKind::Boolean),
                rest if rest.starts_with("null") => (("", index + 4), ValueKind::Null),
                _ => return self.report_syntax(index, "a value"),
            },
        };
        self.record.fields.push(Field {
            name,
            value,
            kind,
            array_path,
        });
        Some(end)
    }

    #[inline(always)]
    fn scan_digits(&mut self, start: usize) -> Option<usize> {
        let mut index = start;
        while self.get_byte(index).is_ascii_digit() {
            index += 1;
        }
        if index == start {
            self.report_syntax(index, "a digit")
        } else {
            Some(index)
        }
    }

    #[inline(always)]
    fn scan_number(&mut self, start: usize) -> Option<(&'a str, usize)> {
        let mut index = start + usize::from(self.get_byte(start) == b'-');
        index = if self.get_byte(index) == b'0' {
            index + 1
        } else {
            self.scan_digits(index)?
        };
        if self.get_byte(index) == b'.' {
            index = self.scan_digits(index + 1)?;
        }
        if matches!(self.get_byte(index), b'e' | b'E') {
            let has_sign = matches!(self.get_byte(index + 1), b'+' | b'-');
            index = self.scan_digits(index + 1 + usize::from(has_sign))?;
        }
        Some((&self.text[start..index], index))
    }

    #[inline(always)]
    fn scan_string(&mut self, start: usize) -> Option<(&'a str, usize)> {
        let end = find_string_delimiter(self.text.as_bytes(), start + 1);
        if self.get_byte(end) == b'"' {
            return Some((&self.text[start + 1..end], end + 1));
        }
        self.scan_escaped_string(start)
    }

    #[inline(never)]
    fn scan_escaped_string(&mut self, start: usize) -> Option<(&'a str, usize)> {
        let mut decoded = ArenaString::new_in(self.record.arena);
        let mut index = start + 1;
        loop {
            let end = find_string_delimiter(self.text.as_bytes(), index);
            decoded.push_str(&self.text[index..end]);
            match self.get_byte(end) {
                b'"' => return Some((decoded.into_bump_str(), end + 1)),
                b'\\' => {}
                _ => return self.report_syntax(end, "a closing quote"),
            }
            let Some((character, length)) = decode_escape(&self.text.as_bytes()[end..]) else {
                return self.report_syntax(end, "a valid escape sequence");
            };
            decoded.push(character);
            index = end + length;
        }
    }
}

/// Decodes the escape sequence at the start of `bytes` and returns its length. An unpaired
/// surrogate becomes U+FFFD, as invalid UTF-8 does.
fn decode_escape(bytes: &[u8]) -> Option<(char, usize)> {
    let character = match *bytes.get(1)? {
        byte @ (b'"' | b'\\' | b'/') => char::from(byte),
        b'b' => '\u{8}',
        b'f' => '\u{c}',
        b'n' => '\n',
        b'r' => '\r',
        b't' => '\t',
        _ => {
            let units = [decode_code_unit(bytes)?]
                .into_iter()
                .chain(decode_code_unit(&bytes[6..]));
            let character = char::decode_utf16(units)
                .next()?
                .unwrap_or(char::REPLACEMENT_CHARACTER);
            return Some((character, 6 * character.len_utf16()));
        }
    };
    Some((character, 2))
}

fn decode_code_unit(bytes: &[u8]) -> Option<u16> {
    let digits = bytes.strip_prefix(b"\\u")?.get(..4)?;
    digits.iter().try_fold(0, |unit, digit| {
        Some(unit << 4 | char::from(*digit).to_digit(16)? as u16)
    })
}
