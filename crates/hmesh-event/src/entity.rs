//! The canonical form in which `group-by` values and counted values are compared.

use std::{borrow::Cow, fmt, net::IpAddr};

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
    Some(text.parse::<IpAddr>().ok()?.to_canonical())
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
    let is_local = parse_ip_address(value)
        .is_some_and(|address| address.is_loopback() || address.is_unspecified());
    !is_local && !is_placeholder(value) && value != "localhost"
}
