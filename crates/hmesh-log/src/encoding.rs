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

/// Decodes the value at the start of `input`, and advances `input`.
#[inline]
pub fn take_value<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Option<T> {
    let (value, remainder) = postcard::take_from_bytes(input).ok()?;
    *input = remainder;
    Some(value)
}

/// Appends the varint of `value` to `output`.
#[inline(always)]
pub fn put_varint(mut value: u64, output: &mut Vec<u8>) {
    // This equals postcard's encoding, whose code is not inlined.
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Appends the zigzag varint of `value` to `output`.
#[inline(always)]
pub fn put_signed_varint(value: i64, output: &mut Vec<u8>) {
    put_varint((value << 1 ^ value >> 63) as u64, output);
}

/// Appends the length and the content of `bytes` to `output`.
#[inline(always)]
pub fn put_bytes(bytes: &[u8], output: &mut Vec<u8>) {
    put_varint(bytes.len() as u64, output);
    output.extend_from_slice(bytes);
}

/// Reverses [`put_varint`], and advances `input`.
#[inline(always)]
pub fn take_varint(input: &mut &[u8]) -> Option<u64> {
    // Most lengths and dictionary numbers are this short, and postcard's loop is not inlined.
    if let [byte @ ..0x80, remainder @ ..] = *input {
        *input = remainder;
        return Some((*byte).into());
    }
    if let [low, high @ ..0x80, remainder @ ..] = *input {
        *input = remainder;
        return Some(u64::from(*high) << 7 | u64::from(low & 0x7f));
    }
    take_value(input)
}

/// Reverses [`put_signed_varint`], and advances `input`.
#[inline(always)]
pub fn take_signed_varint(input: &mut &[u8]) -> Option<i64> {
    take_varint(input).map(|value| (value >> 1) as i64 ^ -(value as i64 & 1))
}

/// Reverses [`put_bytes`], and advances `input`.
#[inline(always)]
pub fn take_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(take_varint(input)?).ok()?;
    input.split_off(..length)
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    let (value, remainder) = postcard::take_from_bytes(bytes).ok()?;
    remainder.is_empty().then_some(value)
}

/// Returns `version` followed by the encoding of `value`. Each format has a version of its own.
pub fn encode_versioned<T: Serialize>(version: u8, value: &T) -> Vec<u8> {
    encode(&(version, value))
}

/// Decodes the result of [`encode_versioned`]. Any other version yields `None`.
pub fn decode_versioned<'a, T: Deserialize<'a>>(version: u8, bytes: &'a [u8]) -> Option<T> {
    decode(bytes.strip_prefix(&[version])?)
}

/// Returns a non-cryptographic hash of the encoding of `value`, to detect changes.
pub fn compute_hash<T: Serialize>(value: &T) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&encode(value))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn varints_equal_those_of_postcard() {
        let powers = (0..u64::BITS).map(|bit| 1u64 << bit);
        for value in powers.flat_map(|power| [power - 1, power, power.wrapping_neg()]) {
            let mut output = Vec::new();
            put_varint(value, &mut output);
            put_signed_varint(value as i64, &mut output);
            assert_eq!(output, encode(&(value, value as i64)));
            let input = &mut &output[..];
            assert_eq!(take_varint(input), Some(value));
            assert_eq!(take_signed_varint(input), Some(value as i64));
        }
    }
}
