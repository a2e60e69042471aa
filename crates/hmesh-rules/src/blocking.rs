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

/// Whether `value` is a MAC address or a key's fingerprint, such as `00:1a:2b:3c:4d:5e` or `0011.2233.4455`.
fn is_hex_identifier(value: &str) -> bool {
    let count_groups = |separator, digit_count| {
        value.split(separator).try_fold(0, |count, group: &str| {
            let is_hex = group.bytes().all(|byte| byte.is_ascii_hexdigit());
            (is_hex && group.len() == digit_count).then_some(count + 1)
        })
    };
    count_groups(':', 2) >= Some(6) || count_groups('.', 4) == Some(3)
}

fn is_address_or_network(text: &str) -> bool {
    text.parse::<IpAddr>().is_ok() || text.parse::<IpNet>().is_ok()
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
    // A name may contain an address, as `root@192.0.2.1` does.
    let starts_with_address = (value.split(is_separator).find(|word| !word.is_empty()))
        .is_some_and(|word| resembles_address(word.trim_end_matches(".x")));
    let lists_address = (value.split([' ', '\t', ',', ';'])).any(is_address_or_network);
    if is_address_or_network(value) || is_hex_identifier(value) {
        None
    } else if value.contains('*') {
        Some("has a wildcard; write a network such as 192.0.2.0/24, or each name")
    } else if !is_host_name && (starts_with_address || lists_address) {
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
