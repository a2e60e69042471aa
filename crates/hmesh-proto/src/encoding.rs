//! The postcard encoding of messages, entries and stored state.

use serde::{Deserialize, Serialize};

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_io(value, buffer).expect("protocol types encode into a Vec");
}

/// Returns the encoding of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    encode_into(value, &mut buffer);
    buffer
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    let (value, remainder) = postcard::take_from_bytes(bytes).ok()?;
    remainder.is_empty().then_some(value)
}

/// The version of every message, probe, verdict, control record and stored state value.
pub const FORMAT_VERSION: u8 = 1;

/// Returns [`FORMAT_VERSION`] followed by the encoding of `value`.
pub fn encode_versioned<T: Serialize>(value: &T) -> Vec<u8> {
    encode(&(FORMAT_VERSION, value))
}

/// Decodes the result of [`encode_versioned`]. Any other version yields `None`.
pub fn decode_versioned<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    decode(bytes.strip_prefix(&[FORMAT_VERSION])?)
}

/// Returns a non-cryptographic hash of the encoding of `value`, to detect changes.
pub fn compute_digest<T: Serialize>(value: &T) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&encode(value))
}
