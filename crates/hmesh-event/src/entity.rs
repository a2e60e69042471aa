//! The canonical form in which `group-by` values and counted values are compared.

use std::borrow::Cow;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use bumpalo::Bump;

use crate::text::take_before;

/// A value in canonical form. `Display` prints it as alerts do.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum CanonicalValue<'a> {
    /// An IP address. An IPv4-mapped IPv6 address is IPv4.
    Address(IpAddr),
    /// Any other value, in lower case.
    Text(Cow<'a, str>),
}

impl fmt::Display for CanonicalValue<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Address(address) => address.fmt(formatter),
            Self::Text(text) => text.fmt(formatter),
        }
    }
}

/// Returns whether values of `field_name` are compared without a trailing dot.
pub fn is_domain_field(field_name: &str) -> bool {
    field_name == "dns.question.name" || field_name.ends_with("domain")
}

/// Parses an IP address, and converts an IPv4-mapped IPv6 address to IPv4.
pub fn parse_ip_address(text: &str) -> Option<IpAddr> {
    match parse_ipv4_address(text) {
        Some(address) => Some(address.into()),
        None if text.contains(':') => Some(text.parse::<Ipv6Addr>().ok()?.to_canonical()),
        None => None,
    }
}

/// Accepts the same texts as the standard library.
#[inline]
fn parse_ipv4_address(text: &str) -> Option<Ipv4Addr> {
    let (mut bytes, mut bits) = (text.as_bytes(), 0);
    for index in 0..4 {
        let (hundreds, tens, ones, rest) = match *bytes {
            [
                hundreds @ b'1'..=b'2',
                tens @ b'0'..=b'9',
                ones @ b'0'..=b'9',
                ref rest @ ..,
            ] => (hundreds, tens, ones, rest),
            [tens @ b'1'..=b'9', ones @ b'0'..=b'9', ref rest @ ..] => (b'0', tens, ones, rest),
            [ones @ b'0'..=b'9', ref rest @ ..] => (b'0', b'0', ones, rest),
            _ => return None,
        };
        let octet = ((hundreds - b'0') * 100).checked_add((tens - b'0') * 10 + (ones - b'0'))?;
        bits = bits << 8 | u32::from(octet);
        match rest {
            [b'.', rest @ ..] => bytes = rest,
            _ => return (index == 3 && rest.is_empty()).then(|| bits.into()),
        }
    }
    None
}

/// Returns whether `text` is an IPv4 address in canonical form.
#[inline]
pub(crate) fn is_ipv4_address(text: &str) -> bool {
    parse_ipv4_address(text).is_some()
}

#[inline]
pub(crate) fn is_ip_address(text: &str) -> bool {
    is_ipv4_address(text) || (text.contains(':') && text.parse::<Ipv6Addr>().is_ok())
}

/// Returns the canonical form of `value` in the field `field_name`.
pub fn canonicalize_value<'a>(field_name: &str, value: &'a str) -> CanonicalValue<'a> {
    let value = match value.strip_suffix('.') {
        Some(name) if is_domain_field(field_name) => name,
        _ => value,
    };
    if let Some(address) = parse_ip_address(value) {
        return CanonicalValue::Address(address);
    }
    let is_lower_case = value
        .bytes()
        .all(|byte| byte.is_ascii() && !byte.is_ascii_uppercase());
    CanonicalValue::Text(if is_lower_case {
        value.into()
    } else {
        value.to_lowercase().into()
    })
}

/// Removes the exponent and the trailing zeros of `number`, so that 22, 22.0 and 2.2e1 are one value.
#[inline]
pub(crate) fn normalize_number<'a>(number: &'a str, arena: &'a Bump) -> &'a str {
    if number.bytes().all(|byte| byte.is_ascii_digit()) {
        return number;
    }
    // Outside this range, the plain form is long, or has digits that an `f64` lacks.
    match number.parse::<f64>() {
        Ok(0.0) => "0",
        Ok(value) if (1e-9..9e15).contains(&value.abs()) => {
            bumpalo::format!(in arena, "{}", value).into_bump_str()
        }
        _ => number,
    }
}

/// Returns the address in `name`, or else its first label in lower case, unless that is empty.
pub fn canonicalize_host(name: &str) -> Option<CanonicalValue<'_>> {
    if let Some(address) = parse_ip_address(name) {
        return Some(CanonicalValue::Address(address));
    }
    let label = take_before(name, ".");
    (!label.is_empty()).then(|| canonicalize_value("", label))
}

/// Returns whether `value` is what a log writes in place of a missing or hidden value.
#[inline]
pub(crate) fn is_placeholder(value: &str) -> bool {
    matches!(
        value,
        "-" | "?" | "N/A" | "n/a" | "(null)" | "(empty)" | "(unknown)" | "<unknown>"
    ) || value.bytes().all(|byte| byte == b'*')
}

/// Returns whether `value` can name the same thing on two hosts.
pub(crate) fn is_entity(value: &str) -> bool {
    let address = value.strip_suffix("/24").or(value.strip_suffix("/64"));
    let is_local = parse_ip_address(address.unwrap_or(value))
        .is_some_and(|address| address.is_loopback() || address.is_unspecified());
    !is_local && !is_placeholder(value) && value != "localhost"
}

#[cfg(test)]
mod tests {
    #[test]
    fn ipv4_validation_agrees_with_the_standard_library() {
        let numbers = (0..1100).flat_map(|number| [format!("{number}"), format!("0{number}")]);
        for part in numbers.chain(["", ".", "1.1", "1a", "-1"].map(String::from)) {
            for text in [
                format!("{part}.0.0.1"),
                format!("10.0.0.{part}"),
                format!("10.0.{part}"),
            ] {
                assert_eq!(
                    super::parse_ipv4_address(&text),
                    text.parse::<std::net::Ipv4Addr>().ok(),
                    "{text}"
                );
            }
        }
    }
}
