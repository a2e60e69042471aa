//! What a pack may say about blocks: the name of a blocked field, and the lines of `never_block.txt`.

use std::net::{IpAddr, Ipv4Addr};

use ipnet::IpNet;

use crate::error::LineError;
use crate::iter_list_values;

pub(crate) const NEVER_BLOCK_LIST: &str = "never_block";
const MAX_FIELD_BYTES: usize = 64;

/// Fails unless blocks can be listed under `field`.
pub fn check_block_field(field: &str) -> Result<(), String> {
    let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    if !(1..=MAX_FIELD_BYTES).contains(&field.len()) || !field.bytes().all(is_valid) {
        return Err(format!(
            "the field {field:?} is not a name such as source.ip or user.name"
        ));
    }
    Ok(())
}

/// Whether `word` is an address, or a mistyped one such as `192.0.2` or `2001:db8:::1`.
fn resembles_address(word: &str) -> bool {
    let consists_of = |is_digit: fn(&char) -> bool, separator| {
        word.matches(separator).count() >= 2
            && word.contains(|letter| is_digit(&letter))
            && (word.chars()).all(|letter| is_digit(&letter) || ".:".contains(letter))
    };
    consists_of(char::is_ascii_digit, '.') || consists_of(char::is_ascii_hexdigit, ':')
}

/// Returns why `value` would exempt less than its author expects. A value is compared as a whole.
fn find_exemption_error(value: &str) -> Option<&'static str> {
    let is_separator = |letter: char| !letter.is_alphanumeric() && !".:".contains(letter);
    let is_host_name = (value.split('.').next_back()).is_some_and(|label| {
        label.starts_with(char::is_alphabetic)
            && label.chars().all(char::is_alphanumeric)
            && !value.contains([' ', '\t', ',', ';', '#', '/', ':'])
            && value
                .strip_suffix(".x")
                .is_none_or(|prefix| format!("{prefix}.0").parse::<Ipv4Addr>().is_err())
    });
    if value.parse::<IpAddr>().is_ok() || value.parse::<IpNet>().is_ok() {
        None
    } else if value.contains('*') {
        Some("has a wildcard; write a network such as 192.0.2.0/24, or each name")
    } else if !is_host_name
        && (value.split(is_separator)).any(|word| resembles_address(word.trim_end_matches(".x")))
    {
        Some("is not one address or one network such as 192.0.2.0/24")
    } else if value
        .split_whitespace()
        .skip(1)
        .any(|word| word.starts_with('#'))
    {
        Some("ends in a comment, which is part of such a value; put it on its own line")
    } else {
        None
    }
}

/// Returns an error for each line of `never_block.txt` that cannot work.
pub(crate) fn check_exemptions(text: &str) -> impl Iterator<Item = LineError> {
    iter_list_values(text).filter_map(|(line, value)| {
        let reason = format!("{value:?} {}", find_exemption_error(value)?);
        Some(LineError { line, reason })
    })
}
