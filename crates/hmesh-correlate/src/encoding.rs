//! The byte formats of [`crate::Key::entity`] and [`crate::Contribution::value`].
//!
//! An entity is a sequence of postcard-encoded [`EntityValue`]s. A contribution's value is a sequence
//! of varint *tokens*, whose meaning the rule defines: counted values and the groups of nested rules.

use std::net::{IpAddr, Ipv4Addr};

use hmesh_event::CanonicalValue;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{CompactBytes, MAX_ENTITY_BYTES};

/// The tag and the length of a text value.
const TEXT_HEADER_BYTES: usize = 3;

/// The encoded variant indexes of [`EntityValue`].
const IPV4_TAG: u8 = 0;
const IPV6_TAG: u8 = 1;
const TEXT_TAG: u8 = 2;

#[derive(Serialize, Deserialize)]
enum EntityValue<'a> {
    Ipv4([u8; 4]),
    Ipv6([u8; 16]),
    Text(&'a str),
}

/// Returns the postcard encoding of `value`.
pub(crate) fn serialize_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("serializing plain data to a vector cannot fail")
}

/// Appends slices at once. [`postcard::to_extend`] appends byte by byte.
struct Appender<'a>(&'a mut CompactBytes);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[inline]
fn append_encoded(bytes: &mut CompactBytes, value: &impl Serialize) {
    postcard::serialize_with_flavor(value, Appender(bytes)).expect("extending a vector cannot fail")
}

/// Encodes a tuple. A text that exceeds its share of [`MAX_ENTITY_BYTES`] is cut, and ends in a hash
/// of the whole, so that it stays distinct.
pub(crate) fn encode_entity<'a>(
    values: impl ExactSizeIterator<Item = &'a CanonicalValue<'a>>,
) -> CompactBytes {
    let max_text_bytes = MAX_ENTITY_BYTES / values.len().max(1) - TEXT_HEADER_BYTES;
    let mut bytes = CompactBytes::new();
    for value in values {
        match value {
            CanonicalValue::Address(IpAddr::V4(address)) => {
                bytes.extend_from_slice(&encode_ipv4_entity(*address))
            }
            CanonicalValue::Address(IpAddr::V6(address)) => {
                append_encoded(&mut bytes, &EntityValue::Ipv6(address.octets()))
            }
            CanonicalValue::Text(text) if text.len() <= max_text_bytes => {
                append_encoded(&mut bytes, &EntityValue::Text(text))
            }
            CanonicalValue::Text(text) => {
                let suffix = format!("…{:.32}", blake3::hash(text.as_bytes()).to_hex());
                let prefix = &text[..text.floor_char_boundary(max_text_bytes - suffix.len())];
                append_encoded(&mut bytes, &EntityValue::Text(&format!("{prefix}{suffix}")))
            }
        }
    }
    bytes
}

/// The most values of which [`encode_entity`] cuts none for which [`is_short_value`] holds.
pub(crate) const MAX_UNCUT_VALUES: usize = MAX_ENTITY_BYTES / (0x80 + TEXT_HEADER_BYTES);

/// Returns whether the well-formed value `bytes` is an address or a text of under 128 bytes, in the
/// encoding of [`encode_entity`].
#[inline]
pub(crate) fn is_short_value(bytes: &[u8]) -> bool {
    matches!(bytes, [IPV4_TAG | IPV6_TAG, ..] | [TEXT_TAG, ..0x80, ..])
}

/// Returns whether the well-formed value `bytes` is a text.
#[inline]
pub(crate) fn is_text_value(bytes: &[u8]) -> bool {
    // The tag is a varint, which may have a continuation byte.
    bytes[0] & 0x7f == TEXT_TAG
}

/// Returns the address of an entity that is one IPv4 address.
#[inline]
pub(crate) fn decode_ipv4_entity(entity: &[u8]) -> Option<Ipv4Addr> {
    let [IPV4_TAG, octets @ ..] = <[u8; 5]>::try_from(entity).ok()? else {
        return None;
    };
    Some(octets.into())
}

/// Reverses [`decode_ipv4_entity`].
#[inline]
pub(crate) fn encode_ipv4_entity(address: Ipv4Addr) -> [u8; 5] {
    let [first, second, third, fourth] = address.octets();
    [IPV4_TAG, first, second, third, fourth]
}

/// Splits one value from the start of `bytes`.
#[inline]
pub(crate) fn decode_value(bytes: &[u8]) -> Option<(CanonicalValue<'_>, &[u8])> {
    // The usual values are decoded here, because postcard takes several times as long.
    let (value, rest) = match bytes {
        [IPV4_TAG, rest @ ..] => rest
            .split_first_chunk()
            .map(|(octets, rest)| (EntityValue::Ipv4(*octets), rest))?,
        [TEXT_TAG, length @ ..0x80, rest @ ..] => {
            let (text, rest) = rest.split_at_checked((*length).into())?;
            (EntityValue::Text(str::from_utf8(text).ok()?), rest)
        }
        _ => postcard::take_from_bytes(bytes).ok()?,
    };
    let value = match value {
        EntityValue::Ipv4(octets) => CanonicalValue::Address(octets.into()),
        EntityValue::Ipv6(octets) => CanonicalValue::Address(octets.into()),
        EntityValue::Text(text) => CanonicalValue::Text(text.into()),
    };
    Some((value, rest))
}

/// Returns the values of an entity as alerts print them, up to the first malformed one.
pub(crate) fn decode_entity(bytes: &[u8]) -> impl Iterator<Item = String> {
    decode_sequence(bytes).map(|value| match value {
        EntityValue::Ipv4(octets) => IpAddr::from(octets).to_string(),
        EntityValue::Ipv6(octets) => IpAddr::from(octets).to_string(),
        EntityValue::Text(text) => text.to_owned(),
    })
}

/// Returns the number of values in an entity.
#[inline]
pub(crate) fn count_values(bytes: &[u8]) -> usize {
    if decode_ipv4_entity(bytes).is_some() {
        return 1;
    }
    decode_sequence::<EntityValue<'_>>(bytes).count()
}

/// Returns the token that stands for an encoded tuple: its bytes if they are few, else their hash.
pub(crate) fn tokenize_tuple(encoded: &[u8]) -> u128 {
    if encoded.len() < 8 {
        encoded
            .iter()
            .fold(1, |token, &byte| token << 8 | u128::from(byte))
    } else {
        u128::from(xxh3_64(encoded) >> 2 | 1 << 62)
    }
}

/// Reverses [`tokenize_tuple`] for a tuple of one value, as far as that is possible.
pub(crate) fn describe_token(token: u128) -> String {
    let bytes = token.to_be_bytes();
    match &bytes[token.leading_zeros() as usize / 8..] {
        [1, encoded @ ..] => decode_entity(encoded).collect(),
        _ => format!("#{token:x}"),
    }
}

#[inline]
pub(crate) fn append_token(mut value: CompactBytes, token: u128) -> CompactBytes {
    // Both varints have the same bytes.
    match u64::try_from(token) {
        Ok(token) => append_encoded(&mut value, &token),
        Err(_) => append_encoded(&mut value, &token),
    }
    value
}

/// Returns the tokens of a contribution's value, up to the first malformed one.
pub(crate) fn decode_tokens(value: &[u8]) -> impl Iterator<Item = u128> {
    decode_sequence(value)
}

/// Returns the number of [`decode_tokens`].
#[inline]
pub(crate) fn count_tokens(value: &[u8]) -> usize {
    // In so few bytes, no varint overflows.
    match value.len() <= u128::BITS as usize / 7 {
        true => value.iter().filter(|byte| **byte < 0x80).count(),
        false => decode_tokens(value).count(),
    }
}

/// Returns the token at `index`, or 0 if there is none.
#[inline]
pub(crate) fn get_token(value: &[u8], index: Option<usize>) -> u128 {
    index
        .and_then(|index| decode_tokens(value).nth(index))
        .unwrap_or(0)
}

fn decode_sequence<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
        bytes = rest;
        Some(value)
    })
}
