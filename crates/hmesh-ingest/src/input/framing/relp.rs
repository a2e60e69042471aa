//! The framing of RELP.

use hmesh_event::MAX_LINE_BYTES;

use super::{MAX_DIGITS, count_prefix, parse_digits};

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

/// Why a RELP frame is not decoded.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RelpError {
    /// This part of the frame is malformed.
    #[error("invalid RELP frame: expected {0}")]
    Malformed(&'static str),
    /// The frame declares over [`MAX_LINE_BYTES`] of data. The stream continues after it.
    #[error("RELP frame has {length} bytes, the limit for its data is {MAX_LINE_BYTES}")]
    TooLong {
        /// The frame's transaction number.
        transaction: usize,
        /// The encoded length of the whole frame.
        length: usize,
    },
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
    let (transaction, length) = (parse_digits(transaction), parse_digits(length));
    match (input[offset - 1], length) {
        (b'\n', 0) => offset -= 1,
        (b'\n', _) => return Err(RelpError::Malformed("data")),
        _ if length > MAX_LINE_BYTES => {
            return Err(RelpError::TooLong {
                transaction,
                length: offset + length + 1,
            });
        }
        _ => {}
    }
    match input.get(offset..=offset + length) {
        None => Ok(None),
        Some([data @ .., b'\n']) => {
            let frame = RelpFrame {
                transaction,
                command,
                data,
            };
            Ok(Some((frame, offset + length + 1)))
        }
        Some(_) => Err(RelpError::Malformed("a newline after the data")),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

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
