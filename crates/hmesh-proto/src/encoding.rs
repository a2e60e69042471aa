//! The postcard encoding of messages, entries and stored state.

use serde::{Deserialize, Serialize};

/// Appends postcard's output to a vector.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // Most varints are this short, and a constant length needs no call of `memcpy`.
        match *bytes {
            [byte] => self.0.push(byte),
            [first, second] => self.0.extend([first, second]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends the encoding of `value` to `buffer`.
#[inline]
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(buffer))
        .expect("protocol types encode into a Vec");
}

/// Returns the encoding of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // Most values fit, which saves four reallocations.
    let mut buffer = Vec::with_capacity(128);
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
