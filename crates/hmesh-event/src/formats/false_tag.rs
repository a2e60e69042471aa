//! Puts back the first word of a device's message, which a relay has taken for the tag.
//!
//! Many devices write no tag. A relay that converts their lines to RFC 5424 or JSON makes one of the first
//! word. Only a word that no program has as its name, or that the rest of the message continues, is put
//! back: any program may log a client's text.

use crate::parse_ip_address;
use crate::record::Record;
use crate::syslog::Header;
use crate::text::{split_first, split_word, strip_any_prefix};

/// Returns the whole message of `header`, if its tag is the first word of that.
#[inline]
pub(super) fn restore_message<'a>(header: &Header<'a>, record: &Record<'a>) -> Option<&'a str> {
    let (tag, message) = (header.program, header.message);
    (header.pid.is_empty() && !tag.is_empty()).then_some(())?;
    let is_first_word = match tag {
        // RouterOS in the BSD format.
        "login" => message.starts_with("failure for user "),
        "user" => split_word(message).1.starts_with("logged in "),
        // RouterOS's topics, PAN-OS's columns, or Snare's.
        _ if tag.contains(',') || tag.starts_with("MSWinEventLog") => true,
        _ if message.starts_with("- ") => parse_ip_address(tag).is_some(),
        _ => is_packet_log_after_prefix(tag, message),
    };
    is_first_word.then(|| {
        join_words(
            tag,
            find_cut_date(tag, message).unwrap_or(""),
            message,
            record,
        )
    })
}

fn join_words<'a>(tag: &str, tag_end: &str, message: &str, record: &Record<'a>) -> &'a str {
    bumpalo::format!(in record.arena, "{}{} {}", tag, tag_end, message).into_bump_str()
}

/// Returns whether `tag` and `message` are RouterOS's `PREFIX CHAIN: in:…`. The prefix may have a second
/// word only after a verdict, because a program's line may be one word and then a client's text.
#[inline]
fn is_packet_log_after_prefix(tag: &str, message: &str) -> bool {
    let is_verdict = || {
        let word = tag.split(['-', '_']).next().unwrap_or(tag);
        (["drop", "reject", "accept"].iter()).any(|verdict| word.eq_ignore_ascii_case(verdict))
    };
    let is_packet_log = |text| split_word(text).1.starts_with("in:");
    (strip_any_prefix(message, &["input: ", "forward: "]).is_some() && is_packet_log(message))
        || (is_verdict() && (is_packet_log(message) || is_packet_log(split_word(message).1)))
}

/// rsyslog ends a tag at a slash, and so cuts PAN-OS's `1,2027/01/08` after the year. Returns the `/01/08`
/// of the time of generation, which differs only around midnight.
fn find_cut_date<'a>(tag: &str, message: &'a str) -> Option<&'a str> {
    let year = Some(split_first(tag, ",")?.1).filter(|year| year.len() == 4)?;
    let date = split_word(message.split(',').nth(5)?).0;
    date.strip_prefix(year).filter(|rest| rest.starts_with('/'))
}
