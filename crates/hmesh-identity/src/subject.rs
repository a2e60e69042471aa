//! What a certificate says about its holder, and the identifiers derived from it.

use serde::{Deserialize, Serialize};

use crate::IdentityError;

/// Longest fleet, site or node name: the X.509 limit of a common name (RFC 5280, appendix A).
pub const MAX_NAME_BYTES: usize = 64;

/// A hash of a node's site name and its own name.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct NodeId(pub u64);

impl NodeId {
    /// Includes `site_name`, so that a site authority cannot issue another site's node.
    pub fn from_names(site_name: &str, name: &str) -> Self {
        Self(u64::from_le_bytes(hash_name(
            "hmesh 1 node id",
            &format!("{site_name}/{name}"),
        )))
    }
}

/// A hash of a site's name.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SiteId(pub u32);

impl SiteId {
    /// Hashes `site_name`.
    pub fn from_name(site_name: &str) -> Self {
        Self(u32::from_le_bytes(hash_name("hmesh 1 site id", site_name)))
    }
}

fn hash_name<const LENGTH: usize>(context: &str, name: &str) -> [u8; LENGTH] {
    let digest = blake3::derive_key(context, name.as_bytes());
    std::array::from_fn(|index| digest[index])
}

/// What the holder of a certificate may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// A collector: signs evidence and verdicts.
    Node,
    /// Subscribes to verdicts, and decides nothing.
    Console,
    /// Signs rule packs, retirements and revocations.
    Operator,
}

/// How a site reaches the rest of the fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Uplink {
    /// A shore site, which accepts connections from other sites.
    Terrestrial,
    /// A vessel, which only dials out.
    Satellite,
}

/// The holder of a certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subject {
    /// The holder's name; the X.509 common name.
    pub name: String,
    /// The site's name; the X.509 organization.
    pub site_name: String,
    /// With `uplink`, the X.509 organizational unit.
    pub role: Role,
    /// The site's uplink.
    pub uplink: Uplink,
}

/// The organizational unit of each role and uplink. They are short because proofs carry them.
pub(crate) const UNITS: [(&str, Role, Uplink); 6] = [
    ("shore", Role::Node, Uplink::Terrestrial),
    ("vessel", Role::Node, Uplink::Satellite),
    ("console", Role::Console, Uplink::Terrestrial),
    ("vessel-console", Role::Console, Uplink::Satellite),
    ("operator", Role::Operator, Uplink::Terrestrial),
    ("vessel-operator", Role::Operator, Uplink::Satellite),
];

pub(crate) fn validate_name(name: &str) -> Result<&str, IdentityError> {
    let is_valid = name.len() <= MAX_NAME_BYTES
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    is_valid
        .then_some(name)
        .ok_or_else(|| IdentityError::InvalidName(name.to_owned()))
}
