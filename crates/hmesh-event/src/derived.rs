//! Fields that are computed on request, from an event's addresses and from its collector.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use bumpalo::collections::Vec as ArenaVec;

use crate::event::find_values;
use crate::{Event, Field, parse_ip_address};

/// The names of the derived fields. The parser discards a sender's values for them.
pub const DERIVED_FIELD_NAMES: [&str; 4] = [
    "source.network",
    "destination.network",
    "hmesh.site",
    "hmesh.uplink",
];

/// Returns whether `name` is one of [`DERIVED_FIELD_NAMES`].
#[inline]
pub fn is_derived_field(name: &str) -> bool {
    let [source, destination, site, uplink] = DERIVED_FIELD_NAMES;
    name == source || name == destination || name == site || name == uplink
}

/// The node that acknowledges an event.
#[derive(Clone, Copy, Debug)]
pub struct Collector<'a> {
    /// The value of `hmesh.site`.
    pub site_name: &'a str,
    /// Whether `hmesh.uplink` is `satellite`, and not `terrestrial`.
    pub is_satellite: bool,
}

impl<'a> Event<'a> {
    /// Returns this event with `hmesh.site` and `hmesh.uplink` set to those of `collector`.
    #[inline]
    pub fn with_collector(&self, collector: Collector<'a>) -> Self {
        Self {
            collector: Some(collector),
            ..*self
        }
    }

    /// Returns this event with the derived fields appended to [`Self::fields`], which otherwise
    /// omits them. [`Self::get`] and [`Self::get_all`] do not need this.
    pub fn with_derived_fields(&self) -> Self {
        let mut fields = ArenaVec::with_capacity_in(self.fields.len() + 4, self.arena);
        fields.extend_from_slice_copy(self.fields);
        for name in DERIVED_FIELD_NAMES {
            fields.extend_from_slice_copy(self.derive_field(name));
        }
        Self {
            fields: fields.into_bump_slice(),
            ..*self
        }
    }

    /// Computes the values of the derived field `name`.
    pub(crate) fn derive_field(&self, name: &str) -> &'a [Field<'a>] {
        let (name, value) = match (name, self.collector) {
            ("source.network", _) => return self.derive_networks("source.network", "source.ip"),
            ("destination.network", _) => {
                return self.derive_networks("destination.network", "destination.ip");
            }
            ("hmesh.site", Some(collector)) => ("hmesh.site", collector.site_name),
            (_, Some(collector)) if collector.is_satellite => ("hmesh.uplink", "satellite"),
            (_, Some(_)) => ("hmesh.uplink", "terrestrial"),
            (_, None) => return &[],
        };
        self.arena.alloc([Field::from_text(name, value)])
    }

    /// Returns a field `name` with the /24 or /64 of each address in the field `address_name`.
    fn derive_networks(&self, name: &'static str, address_name: &str) -> &'a [Field<'a>] {
        let addresses = find_values(self.fields, address_name).filter_map(parse_ip_address);
        let fields = addresses.map(|address| {
            let (network, prefix_length): (IpAddr, u8) = match address {
                IpAddr::V4(address) => (Ipv4Addr::from(address.to_bits() >> 8 << 8).into(), 24),
                IpAddr::V6(address) => (Ipv6Addr::from(address.to_bits() >> 64 << 64).into(), 64),
            };
            let value = bumpalo::format!(in self.arena, "{}/{}", network, prefix_length);
            Field::from_text(name, value.into_bump_str())
        });
        ArenaVec::from_iter_in(fields, self.arena).into_bump_slice()
    }
}
