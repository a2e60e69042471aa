//! The header that Cisco's devices share.

mod asa;
mod firepower;
mod ios;

use crate::record::Record;
use crate::syslog::{Header, is_host_name, unwrap_repeated_message};
use crate::text::{
    skip_prefix, split_digits, split_first, split_last, split_while, split_word, take_before,
};
use crate::time::is_clock_right;

/// Parses `[SEQUENCE: ][TIME ][DEVICE ]: %FACILITY-[CLASS-]SEVERITY-CODE: TEXT`.
pub(super) fn parse_message<'a>(header: &mut Header<'a>, record: &mut Record<'a>) -> Option<()> {
    let (prefix, text) = split_first(header.message, "%")?;
    let (marker, text) = split_while(text, |byte| {
        byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_')
    });
    let (facility, code) = split_last(marker, "-")?;
    let (facility, severity) = split_last(facility, "-")?;
    let message_id = match take_before(facility, "-") {
        "ASA" | "FTD" | "PIX" | "FWSM" | "NGIPS" => Some(split_digits(code).0.parse().ok()?),
        facility if ios::FACILITIES.contains(&facility) => None,
        _ => return None,
    };
    parse_device_header(prefix, header, record)?;
    record.add_text(
        "event.dataset",
        message_id.map_or("cisco.ios", |_| "cisco.asa"),
    );
    record.add_text("event.code", code);
    record.add_number("event.severity", severity);
    let wrapped_text = skip_prefix(text, ":").trim_ascii_start();
    let text = unwrap_repeated_message(wrapped_text, record);
    record.set_message(if text.len() == wrapped_text.len() {
        &header.message[prefix.len()..]
    } else {
        bumpalo::format!(in record.arena, "%{}{}", marker, text).into_bump_str()
    });
    match message_id {
        Some(message_id @ 430001..=430005) => firepower::map_message(message_id, text, record),
        Some(message_id) => asa::map_message(message_id, text, record),
        None => ios::map_message(code, text, record),
    }
    Some(())
}

/// Returns whether `word` is an IOS uptime: `00:12:34`, `3d04h`, `1w2d` or `2y10w`.
fn is_uptime(word: &str) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    let units = word.split(is_digit).filter(|unit| !unit.is_empty());
    let patterns: [&[&str]; 5] = [
        &[":", ":"],
        &[":", ":", "."],
        &["d", "h"],
        &["w", "d"],
        &["y", "w"],
    ];
    word.starts_with(is_digit)
        && (patterns.iter()).any(|pattern| units.clone().eq(pattern.iter().copied()))
}

/// Takes the device's own timestamp and name from `prefix`, which may have either, in either order.
fn parse_device_header<'a>(
    prefix: &'a str,
    header: &mut Header<'a>,
    record: &mut Record<'a>,
) -> Option<()> {
    let is_sequence_number = |word: &str| split_digits(word).1.is_empty();
    let program = Some(header.program).filter(|program| !is_sequence_number(program));
    let (mut text, mut time_ms, mut device, mut word_count) = (prefix, None, "", 0);
    // Under another program's tag, a word before the device's header means that the marker is quoted.
    let mut is_anchored = program.is_none();
    // A name of several words needs a sequence number or a timestamp before it, unlike a sentence.
    let mut allows_words = program.is_none() && !header.program.is_empty();
    let mut is_unset = false;
    loop {
        // IOS marks the time with `*` if its clock has not been set, and with `.` if it has lost its source.
        is_unset |= text.trim_start_matches([' ', ':']).starts_with('*');
        text = text.trim_start_matches([' ', ':', '*', '.']);
        let (word, rest) = split_word(text);
        let has_colon = word.ends_with(':');
        let word = word.trim_end_matches(':');
        if text.is_empty() {
            break;
        } else if let Some((device_time_ms, rest)) = record.split_timestamp(text) {
            (time_ms, text, is_anchored) = (Some(device_time_ms), rest, true);
        } else if is_sequence_number(word) || is_uptime(word) {
            allows_words |= has_colon && word_count == 0;
            (text, is_anchored) = (rest, true);
        } else if is_anchored
            && word_count
                < if allows_words || time_ms.is_some() {
                    3
                } else {
                    1
                }
        {
            let is_zone = crate::time::skip_zone_abbreviation(word).is_empty();
            device = if is_zone && time_ms.is_some() {
                device
            } else {
                word
            };
            text = rest;
            word_count += 1;
        } else {
            return None;
        }
    }
    match (time_ms, record.time_ms) {
        (Some(time_ms), Some(relay_ms)) if is_unset && !is_clock_right(time_ms, relay_ms) => {}
        (_, relay_ms) => {
            record.has_unset_clock = is_unset && relay_ms.is_none();
            record.set_inner_time(time_ms);
        }
    }
    header.program = program.unwrap_or("");
    if is_host_name(device) {
        header.host = device;
    } else if header.host.is_empty() {
        header.host = std::mem::take(&mut header.program);
    }
    Some(())
}
