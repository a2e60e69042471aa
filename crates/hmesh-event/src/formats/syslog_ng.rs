//! The escapes in the JSON of syslog-ng.

use crate::record::Record;

/// These mark the access and error lines of web servers, which write `\xNN` themselves.
const WEB_MARKERS: [&str; 2] = ["] \"", "[client "];
/// These mark an entry of journald, whose `MESSAGE` has only the program's own escapes.
const JOURNALD_FIELDS: &[&str] = &[
    "__REALTIME_TIMESTAMP",
    "_BOOT_ID",
    "_HOSTNAME",
    "_TRANSPORT",
    "SYSLOG_IDENTIFIER",
];

/// syslog-ng writes each byte of `message` that is not UTF-8 as `\xNN`, and leaves a backslash as it
/// is. Returns the text that those bytes give on any other path, unless the escapes are the program's own.
pub(super) fn decode_message<'a>(message: &'a str, envelope: &Record<'a>) -> &'a str {
    if !message.contains(r"\x")
        || WEB_MARKERS.iter().any(|marker| message.contains(marker))
        || !envelope.get_any(JOURNALD_FIELDS).is_empty()
    {
        return message;
    }
    let (mut bytes, mut escape_count, mut rest) = (Vec::new(), 0, message.as_bytes());
    while let [first, tail @ ..] = rest {
        let escaped = parse_escape(rest);
        bytes.push(escaped.unwrap_or(*first));
        escape_count += usize::from(escaped.is_some());
        rest = if escaped.is_some() { &rest[4..] } else { tail };
    }
    // A program that escapes its own output does so for valid characters too.
    let invalid_count: usize = bytes.utf8_chunks().map(|chunk| chunk.invalid().len()).sum();
    match invalid_count == escape_count {
        true => envelope.arena.alloc_str(&String::from_utf8_lossy(&bytes)),
        false => message,
    }
}

fn parse_escape(text: &[u8]) -> Option<u8> {
    let digits = text.strip_prefix(br"\x")?.get(..2)?;
    let is_lowercase_hex = (digits.iter()).all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'));
    is_lowercase_hex.then(|| u8::from_str_radix(str::from_utf8(digits).ok()?, 16).ok())?
}
