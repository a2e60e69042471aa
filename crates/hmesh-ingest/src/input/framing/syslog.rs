//! The framing of syslog over TCP (RFC 6587) and TLS (RFC 5425).

use std::ops::Range;

use hmesh_event::MAX_LINE_BYTES;

use super::{MAX_DIGITS, count_prefix, parse_digits};

/// The length of the shortest timestamp.
const MIN_DATED_MESSAGE_BYTES: usize = 15;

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

/// Splits a syslog stream. A message that starts with `LENGTH <`, `LENGTH {` or `LENGTH TIMESTAMP`
/// is octet-counted, and any other ends at a newline or a zero byte.
///
/// A sender of delimited messages may pass on a client's newline, after which any text can follow.
/// So no count reaches past a delimiter in a stream whose first message was delimited.
#[derive(Default)]
pub struct SyslogDecoder {
    /// Bytes of the current line that are known to hold no delimiter.
    searched_length: usize,
    is_skipping_line: bool,
    skip_length: usize,
    /// Whether the last message was octet-counted.
    was_counted: bool,
    /// Whether the first message that was not blank was delimited.
    starts_delimited: Option<bool>,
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
            if let Some(index) = self.find_overriding_delimiter(&input[..length]) {
                self.skip_length = 0;
                return Some((SyslogFrame::Skipped, index + 1));
            }
            self.skip_length -= length;
            return Some((SyslogFrame::Skipped, length));
        }
        if !self.is_skipping_line
            && let Some(message) = parse_octet_count(input, self.was_counted)
            && let checked_length = (message.end - 1).min(input.len())
            && let unsearched = &input[self.searched_length.min(checked_length)..checked_length]
            && self.find_overriding_delimiter(unsearched).is_none()
        {
            let is_delimited = *self.starts_delimited.get_or_insert(false);
            self.searched_length = 0;
            // In a delimited stream, a delimiter may yet show that a count is part of a short line.
            if message.len() > MAX_LINE_BYTES && (!is_delimited || input.len() > MAX_LINE_BYTES) {
                self.was_counted = true;
                self.skip_length = message.len();
                return Some((SyslogFrame::TooLong, message.start));
            }
            let end = message.end;
            if end > input.len() {
                self.searched_length = checked_length;
                return None;
            }
            self.was_counted = true;
            return Some((SyslogFrame::Message(message), end));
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
        (self.is_skipping_line, self.was_counted) = (end.is_none(), false);
        let length = end.map_or(input.len(), |end| end + 1);
        if !input[..end.unwrap_or(length)].trim_ascii().is_empty() {
            self.starts_delimited.get_or_insert(true);
        }
        Some((frame, length))
    }

    /// Returns the index of a delimiter that ends a message within its octet count.
    fn find_overriding_delimiter(&self, bytes: &[u8]) -> Option<usize> {
        (self.starts_delimited == Some(true)).then(|| memchr::memchr2(b'\n', 0, bytes))?
    }
}

/// Returns the range of the message if `input` starts with an octet count. `is_expected` states that
/// the previous message had one.
fn parse_octet_count(input: &[u8], is_expected: bool) -> Option<Range<usize>> {
    let (digits, rest) = input.split_at(count_prefix(input, MAX_DIGITS, u8::is_ascii_digit));
    let ([b'1'..=b'9', ..], [b' ', message @ ..]) = (digits, rest) else {
        return None;
    };
    let (start, length) = (digits.len() + 1, parse_digits(digits));
    let is_counted = match message {
        [b'<' | b'{', ..] => true,
        // A line may start with RFC 5424's version, or with a year.
        _ if length < MIN_DATED_MESSAGE_BYTES => false,
        [b'0'..=b'9', _, _, _, b'-', _, _, b'-', ..] => true,
        [b'A'..=b'S', _, _, b' ', _, _, b' ', _, _, b':', ..] => {
            is_expected || !(1970..2100).contains(&length)
        }
        _ => false,
    };
    is_counted.then(|| start..start + length)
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
            let mut messages = messages;
            if messages.first().is_some_and(|(_, is_counted)| !is_counted) {
                // In such a stream, only the last byte of a counted message can be a newline.
                for (text, _) in &mut messages {
                    let last = text.split_off(text.len() - 1);
                    *text = text.replace('\n', " ") + &last;
                }
            }
            let encode = |(text, is_counted): &(String, bool)| match is_counted {
                true => format!("{} {text}", text.len()),
                false => format!("{text}\n"),
            };
            let input: String = messages.iter().map(encode).collect();
            let expected: Vec<_> = messages.into_iter().map(|(text, _)| Some(text.into_bytes())).collect();
            prop_assert_eq!(decode_syslog(input.as_bytes(), read_size), expected);
        }
    }

    #[test]
    fn an_octet_count_may_precede_a_timestamp() {
        let counted = ["2027-01-08T10:00:00Z a b: c\n", "Jan  8 10:00:00 a b: c"];
        let delimited = ["1 2027-01-08T10:00:00Z a b", "2027 Jan  8 10:00:00 a b"];
        let input = String::from_iter(counted.map(|text| format!("{} {text}", text.len())));
        let input = input + &delimited.join("\n") + "\n";
        let expected = Vec::from_iter(
            [counted, delimited]
                .concat()
                .into_iter()
                .map(|text| Some(text.into())),
        );
        for read_size in 1..input.len() {
            assert_eq!(decode_syslog(input.as_bytes(), read_size), expected);
        }
    }

    #[test]
    fn a_line_that_imitates_an_octet_count_hides_no_later_message() {
        for line in [
            "20 <html>",
            "404 {",
            "999999999 <",
            "999999 <13>a",
            "9 <13>a",
        ] {
            let lines = [
                "<11>failed:",
                "5 <13>a",
                line,
                "<38>one",
                "<38>two and more",
            ];
            let input = lines.join("\n") + "\n";
            let expected = ["<11>failed:", "<13>a", "", line, lines[3], lines[4]];
            for read_size in 1..input.len() {
                let messages = decode_syslog(input.as_bytes(), read_size);
                assert_eq!(messages, expected.map(|text| Some(text.into())), "{line}");
            }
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
}
