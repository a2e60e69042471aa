//! The canonical form of a blocked value, and the values that may not be blocked.

use std::collections::BTreeSet;
use std::net::IpAddr;

use hmesh_event::{CanonicalValue, canonicalize_value};
use ipnet::{IpNet, Ipv4Net};

const MAX_VALUE_BYTES: usize = 256;
/// The largest networks that one value may block: 65,536 IPv4 addresses, or an IPv6 provider's allocation.
const MIN_IPV4_PREFIX_LENGTH: u8 = 16;
const MIN_IPV6_PREFIX_LENGTH: u8 = 32;

/// Returns the field under which the blocks of `field` are listed. A firewall needs addresses and
/// networks in one list, so `source.network` is `source.ip`.
pub fn canonicalize_block_field(field: &str) -> Result<String, String> {
    hmesh_rules::check_block_field(field)?;
    if parse_network(field).is_some() {
        return Err(format!(
            "the field {field:?} is an address; put a field such as source.ip before it"
        ));
    }
    let field = field.to_ascii_lowercase();
    Ok(match field.strip_suffix(".network") {
        Some(prefix) => format!("{prefix}.ip"),
        None => field,
    })
}

/// Parses an address or a network. An IPv4-mapped one becomes IPv4.
pub fn parse_network(text: &str) -> Option<IpNet> {
    let network = match text.parse::<IpAddr>() {
        Ok(address) => IpNet::from(address),
        Err(_) => text.parse().ok()?,
    };
    let mapped = match network {
        IpNet::V6(network) => (network.addr().to_ipv4_mapped())
            .zip(network.prefix_len().checked_sub(96))
            .and_then(|(address, length)| Ipv4Net::new(address, length).ok()),
        IpNet::V4(_) => None,
    };
    Some(mapped.map_or(network, IpNet::V4))
}

/// Returns the form in which `value` is listed under the canonical `field`. It is always one line.
pub fn canonicalize_block_value(field: &str, value: &str) -> Result<String, String> {
    if !field.ends_with(".ip") {
        let text = match canonicalize_value(field, value) {
            CanonicalValue::Address(address) => address.to_string(),
            CanonicalValue::Text(text) => text.into_owned(),
        };
        let is_separator =
            |letter: char| letter.is_control() || "\u{2028}\u{2029}".contains(letter);
        return match (1..=MAX_VALUE_BYTES).contains(&text.len()) && !text.contains(is_separator) {
            true => Ok(text),
            false => Err(format!(
                "{value:?} must have 1 to {MAX_VALUE_BYTES} bytes, without control characters"
            )),
        };
    }
    let network = parse_network(value)
        .ok_or_else(|| format!("{value:?} is not an address or a network, as {field} requires"))?;
    if network != network.trunc() {
        return Err(format!(
            "{value} has bits after its prefix; write {} or {}",
            network.addr(),
            network.trunc()
        ));
    }
    Ok(match network.prefix_len() == network.max_prefix_len() {
        true => network.addr().to_string(),
        false => network.to_string(),
    })
}

/// Networks without overlaps, sorted.
#[derive(Default)]
struct NetworkSet(Vec<IpNet>);

impl NetworkSet {
    fn new(networks: impl Iterator<Item = IpNet>) -> Self {
        let mut networks = IpNet::aggregate(&Vec::from_iter(networks));
        networks.sort_unstable();
        Self(networks)
    }

    fn find_overlap(&self, network: IpNet) -> Option<IpNet> {
        let index = (self.0).partition_point(|other| other.broadcast() < network.network());
        (self.0.get(index).copied()).filter(|other| other.network() <= network.broadcast())
    }
}

/// What no block may cover.
#[derive(Default)]
pub struct Exemptions {
    listed_networks: NetworkSet,
    listed_names: BTreeSet<String>,
    fleet_addresses: NetworkSet,
}

impl Exemptions {
    /// `listed` are the values of the pack's `never_block` list.
    pub fn new(listed: &[String], fleet_addresses: impl Iterator<Item = IpAddr>) -> Self {
        let names = listed.iter().filter(|value| parse_network(value).is_none());
        Self {
            listed_networks: NetworkSet::new(listed.iter().filter_map(|text| parse_network(text))),
            listed_names: (names.map(|name| name.trim_end_matches('.').to_lowercase())).collect(),
            fleet_addresses: NetworkSet::new(fleet_addresses.map(|ip| ip.to_canonical().into())),
        }
    }

    /// Fails if the canonical `value` may not be blocked.
    pub fn check_value(&self, value: &str) -> Result<(), String> {
        let Some(network) = parse_network(value) else {
            return match self.listed_names.contains(value.trim_end_matches('.')) {
                true => Err(format!("{value:?} is in the pack's lists/never_block.txt")),
                false => Ok(()),
            };
        };
        let min_length = match network {
            IpNet::V4(_) => MIN_IPV4_PREFIX_LENGTH,
            IpNet::V6(_) => MIN_IPV6_PREFIX_LENGTH,
        };
        if network.prefix_len() < min_length {
            Err(format!("{value} is larger than the limit of /{min_length}"))
        } else if let Some(listed) = self.listed_networks.find_overlap(network) {
            Err(format!(
                "{value} overlaps {listed}, which is in the pack's lists/never_block.txt"
            ))
        } else if let Some(own) = self.fleet_addresses.find_overlap(network) {
            let address = own.addr().max(network.addr());
            Err(format!("{value} covers {address}, an address of the fleet"))
        } else if network.addr().is_loopback() || network.addr().is_unspecified() {
            Err(format!("{value} names the firewall itself"))
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_spelling_of_a_value_has_one_form() {
        for (field, value, expected) in [
            ("source.ip", "::FFFF:203.0.113.9", "203.0.113.9"),
            ("source.ip", "203.0.113.9/32", "203.0.113.9"),
            ("source.ip", "::ffff:203.0.113.0/120", "203.0.113.0/24"),
            ("source.ip", "2001:DB8:0::/48", "2001:db8::/48"),
            ("dns.question.name", "Evil.Example.", "evil.example"),
        ] {
            assert_eq!(canonicalize_block_value(field, value).unwrap(), expected);
        }
        for (field, value) in [
            ("source.ip", "203.0.113.9/24"),
            ("source.ip", "203.0.113.9 }; flush ruleset"),
            ("user.name", "ops\n10.0.0.1"),
            ("user.name", ""),
        ] {
            assert!(canonicalize_block_value(field, value).is_err(), "{value}");
        }
    }

    #[test]
    fn a_value_that_overlaps_an_exemption_is_refused() {
        let listed = ["198.51.100.64/26", "2001:db8::1", "Root"].map(String::from);
        let exemptions = Exemptions::new(&listed, ["10.1.0.11".parse().unwrap()].into_iter());
        for (value, expected) in [
            ("198.51.100.127", "overlaps 198.51.100.64/26"),
            ("198.51.0.0/16", "overlaps 198.51.100.64/26"),
            ("2001:db8::/64", "overlaps 2001:db8::1/128"),
            ("root", "never_block"),
            ("10.1.0.0/24", "covers 10.1.0.11"),
            ("8.0.0.0/15", "larger than"),
            ("2400::/31", "larger than"),
            ("127.0.0.2", "itself"),
        ] {
            let error = exemptions.check_value(value).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
        for value in ["198.51.100.63", "198.51.100.128/25", "2001:db8::2", "ops"] {
            assert_eq!(exemptions.check_value(value), Ok(()));
        }
    }
}
