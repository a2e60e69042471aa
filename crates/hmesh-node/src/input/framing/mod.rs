//! Decoders for the framing of RELP and of syslog over TCP (RFC 6587). They do no I/O.

use std::ops::Range;

use hmesh_event::MAX_LINE_BYTES;

/// RELP's limit for a transaction number and a length. It also bounds a syslog octet count.
const MAX_DIGITS: usize = 9;
/// RELP's limit for a command name.
const MAX_COMMAND_BYTES: usize = 32;

/// One RELP frame: `TXNR SP COMMAND SP DATALEN [SP DATA] LF`.
#[derive(Debug, PartialEq, Eq)]
pub struct RelpFrame<'a> {
    /// The number that the response repeats.
    pub transaction: usize,
    /// `open`, `syslog` or `close`.
    pub command: &'a [u8],
    /// The syslog message, or the offers of `open`.
    pub data: &'a [u8],
}

/// Why a RELP stream cannot be decoded further.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RelpError {
    /// This part of the frame is malformed.
    #[error("invalid RELP frame: expected {0}")]
    Malformed(&'static str),
    /// The frame declares this many bytes.
    #[error("RELP frame has {0} bytes, the limit is {MAX_LINE_BYTES}")]
    TooLong(usize),
}

/// Returns the length of the prefix of `input` whose bytes are `is_member`, at most `limit`.
fn count_prefix(input: &[u8], limit: usize, is_member: fn(&u8) -> bool) -> usize {
    input
        .iter()
        .take(limit)
        .take_while(|byte| is_member(byte))
        .count()
}

fn parse_digits(digits: &[u8]) -> usize {
    digits
        .iter()
        .fold(0, |value, digit| value * 10 + usize::from(digit - b'0'))
}

/// Returns the first frame of `input` and its encoded length, or `None` if it is incomplete.
pub fn decode_relp_frame(input: &[u8]) -> Result<Option<(RelpFrame<'_>, usize)>, RelpError> {
    let mut offset = 0;
    let mut take_token = |limit, is_member, delimiters: &[u8], description| {
        let rest = &input[offset..];
        let length = count_prefix(rest, limit, is_member);
        offset += length + 1;
        match rest.get(length) {
            None => Ok(None),
            Some(next) if length > 0 && delimiters.contains(next) => Ok(Some(&rest[..length])),
            Some(_) => Err(RelpError::Malformed(description)),
        }
    };
    let Some(transaction) =
        take_token(MAX_DIGITS, u8::is_ascii_digit, b" ", "a transaction number")?
    else {
        return Ok(None);
    };
    let Some(command) = take_token(
        MAX_COMMAND_BYTES,
        u8::is_ascii_alphabetic,
        b" ",
        "a command",
    )?
    else {
        return Ok(None);
    };
    let Some(length) = take_token(MAX_DIGITS, u8::is_ascii_digit, b" \n", "a data length")? else {
        return Ok(None);
    };
    let length = parse_digits(length);
    match (input[offset - 1], length) {
        (b'\n', 0) => offset -= 1,
        (b'\n', _) => return Err(RelpError::Malformed("data")),
        _ if length > MAX_LINE_BYTES => return Err(RelpError::TooLong(length)),
        _ => {}
    }
    match input.get(offset..=offset + length) {
        None => Ok(None),
        Some([data @ .., b'\n']) => {
            let frame = RelpFrame {
                transaction: parse_digits(transaction),
                command,
                data,
            };
            Ok(Some((frame, offset + length + 1)))
        }
        Some(_) => Err(RelpError::Malformed("a newline after the data")),
    }
}

/// The result of one [`SyslogDecoder::decode_frame`] call.
#[derive(Debug, PartialEq, Eq)]
pub enum SyslogFrame {
    /// This range of the input is a message.
    Message(Range<usize>),
    /// The start of a message over [`MAX_LINE_BYTES`], which is dropped.
    TooLong,
    /// More of that message.
    Skipped,
}

/// Splits a syslog stream. A message that starts with `LENGTH <` or `LENGTH {` is octet-counted,
/// and any other ends at a newline or a zero byte.
#[derive(Default)]
pub struct SyslogDecoder {
    /// Bytes of the current line that are known to hold no delimiter.
    searched_length: usize,
    is_skipping_line: bool,
    skip_length: usize,
}

impl SyslogDecoder {
    /// Returns the first frame of `input` and the number of bytes to remove before the next call, or
    /// `None` if more input is needed.
    pub fn decode_frame(&mut self, input: &[u8]) -> Option<(SyslogFrame, usize)> {
        if input.is_empty() {
            return None;
        }
        if self.skip_length > 0 {
            let length = self.skip_length.min(input.len());
            self.skip_length -= length;
            return Some((SyslogFrame::Skipped, length));
        }
        if !self.is_skipping_line
            && let Some(message) = parse_octet_count(input)
        {
            self.searched_length = 0;
            if message.len() > MAX_LINE_BYTES {
                self.skip_length = message.len();
                return Some((SyslogFrame::TooLong, message.start));
            }
            let end = message.end;
            return (end <= input.len()).then_some((SyslogFrame::Message(message), end));
        }
        let searched_length = std::mem::take(&mut self.searched_length);
        let end = memchr::memchr2(b'\n', 0, &input[searched_length..])
            .map(|index| searched_length + index);
        let frame = match end {
            _ if self.is_skipping_line => SyslogFrame::Skipped,
            _ if end.unwrap_or(input.len()) > MAX_LINE_BYTES => SyslogFrame::TooLong,
            Some(end) => SyslogFrame::Message(0..end),
            None => {
                self.searched_length = input.len();
                return None;
            }
        };
        self.is_skipping_line = end.is_none();
        Some((frame, end.map_or(input.len(), |end| end + 1)))
    }
}

/// Returns whether `rest`, left over at the end of a syslog stream, is a line without its newline.
pub fn is_final_line(rest: &[u8]) -> bool {
    parse_octet_count(rest).is_none()
}

/// Returns the range of the message if `input` starts with an octet count.
fn parse_octet_count(input: &[u8]) -> Option<Range<usize>> {
    let (digits, rest) = input.split_at(count_prefix(input, MAX_DIGITS, u8::is_ascii_digit));
    let start = digits.len() + 1;
    matches!((digits, rest), ([b'1'..=b'9', ..], [b' ', b'<' | b'{', ..]))
        .then(|| start..start + parse_digits(digits))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    /// Feeds `input` in pieces of `read_size`. A dropped message is `None`.
    fn decode_syslog(input: &[u8], read_size: usize) -> Vec<Option<Vec<u8>>> {
        let (mut decoder, mut buffer, mut messages) =
            (SyslogDecoder::default(), Vec::new(), Vec::new());
        for piece in input.chunks(read_size) {
            buffer.extend_from_slice(piece);
            while let Some((frame, length)) = decoder.decode_frame(&buffer) {
                match frame {
                    SyslogFrame::Message(range) => messages.push(Some(buffer[range].to_vec())),
                    SyslogFrame::TooLong => messages.push(None),
                    SyslogFrame::Skipped => {}
                }
                buffer.drain(..length);
            }
        }
        messages
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn mixed_syslog_framings_decode_at_any_read_size(
            messages in prop::collection::vec(prop_oneof![
                ("<13>[a-z0-9 <\n]{0,20}", Just(true)),
                ("(<13>|12 |1736330400\\.5\t)[a-z0-9 ]{1,20}", Just(false)),
            ], 0..20),
            read_size in 1..40usize,
        ) {
            let encode = |(text, is_counted): &(String, bool)| match is_counted {
                true => format!("{} {text}", text.len()),
                false => format!("{text}\n"),
            };
            let input: String = messages.iter().map(encode).collect();
            let expected: Vec<_> = messages.into_iter().map(|(text, _)| Some(text.into_bytes())).collect();
            prop_assert_eq!(decode_syslog(input.as_bytes(), read_size), expected);
        }

        #[test]
        fn a_relp_frame_decodes_only_when_complete(transaction in 0..999_999_999usize, data in "[a-z0-9 \n]{0,30}") {
            let separator = if data.is_empty() { "" } else { " " };
            let input = format!("{transaction} syslog {}{separator}{data}\n", data.len()).into_bytes();
            for length in 0..input.len() {
                prop_assert_eq!(decode_relp_frame(&input[..length]), Ok(None));
            }
            let frame = RelpFrame { transaction, command: b"syslog", data: data.as_bytes() };
            prop_assert_eq!(decode_relp_frame(&input), Ok(Some((frame, input.len()))));
        }
    }

    #[test]
    fn an_oversized_syslog_message_loses_no_other() {
        let long = "<".repeat(MAX_LINE_BYTES + 1);
        let input = format!("a\n{} {long}b\n{long}{long}\nc\n", long.len());
        let expected = [
            Some(b"a".into()),
            None,
            Some(b"b".into()),
            None,
            Some(b"c".into()),
        ];
        for read_size in [5, 70_000, input.len()] {
            assert_eq!(decode_syslog(input.as_bytes(), read_size), expected);
        }
    }

    #[test]
    fn malformed_relp_frames_are_refused() {
        for input in [
            "<13>Jan",
            "1 2",
            "1 syslog x",
            "1 syslog 2\n",
            "1 syslog 1 ab",
            "1234567890 ",
            "1 syslog 99999999 ",
        ] {
            assert!(decode_relp_frame(input.as_bytes()).is_err(), "{input}");
        }
    }
}
