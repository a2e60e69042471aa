//! Decoders for the framing of RELP, of Beats and of syslog over TCP (RFC 6587). They do no I/O.

mod long_json;
mod long_object;
mod lumberjack;
mod relp;
mod syslog;

pub use self::lumberjack::{LumberjackDecoder, LumberjackError, LumberjackItem};
pub use self::relp::{RelpError, RelpFrame, decode_relp_frame};
pub use self::syslog::{SyslogDecoder, SyslogFrame};

/// RELP's limit for a transaction number and a length. It also bounds a syslog octet count.
const MAX_DIGITS: usize = 9;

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
