//! Postcard's integers and byte strings, for loops that run once per contribution. Unlike the calls
//! through serde, these are inlined.

/// Appends the encoding of `value` to `output`.
#[inline(always)]
pub fn put_varint(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Appends the zigzag encoding of `value` to `output`.
#[inline(always)]
pub fn put_signed_varint(value: i64, output: &mut Vec<u8>) {
    put_varint(((value << 1) ^ (value >> 63)) as u64, output);
}

/// Appends the length and the content of `bytes` to `output`.
#[inline(always)]
pub fn put_bytes(bytes: &[u8], output: &mut Vec<u8>) {
    put_varint(bytes.len() as u64, output);
    output.extend_from_slice(bytes);
}

/// Reverses [`put_varint`], and advances `input`. Returns `None` on truncation or overflow.
#[inline(always)]
pub fn take_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for index in 0..9 {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            return Some(value);
        }
    }
    let last_byte = *input.split_off_first()?;
    (last_byte <= 1).then_some(value | u64::from(last_byte) << 63)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::encode;

    #[test]
    fn integers_of_every_width_are_encoded_as_in_postcard() {
        for value in (0..64).flat_map(|shift| [1 << shift, u64::MAX >> shift, u64::MAX << shift]) {
            let mut output = Vec::new();
            put_varint(value, &mut output);
            put_signed_varint(value as i64, &mut output);
            assert_eq!(output, encode(&(value, value as i64)));
            let mut input = &output[..];
            assert_eq!(take_varint(&mut input), Some(value));
            assert_eq!(take_signed_varint(&mut input), Some(value as i64));
            assert_eq!(take_varint(&mut input), None);
        }
    }

    #[test]
    fn an_integer_of_over_64_bits_is_refused() {
        let input = [&[0xff; 9][..], &[2]].concat();
        assert_eq!(take_varint(&mut &input[..]), None);
    }
}
