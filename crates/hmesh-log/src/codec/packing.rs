//! Replaces the long strings that the messages of one ordered stream repeat, such as certificates, by references.
//!
//! A packed message alternates between length-prefixed literal bytes and dictionary references, and ends with a literal.

use super::dictionary::{StringIndex, Strings};
use crate::encoding::{put_bytes, take_bytes, take_varint};

/// A dictionary restarts at 512 KiB, which holds the certificates of a large site and of those that it mirrors.
const CAPACITY: usize = 16_384;

/// The sending end of one stream.
#[derive(Default)]
pub struct Packer(StringIndex);

impl Packer {
    /// Returns `payload` with references in place of those `strings` that it contains in this order.
    pub fn pack_message(&mut self, mut payload: &[u8], strings: &[impl AsRef<[u8]>]) -> Vec<u8> {
        let mut output = Vec::with_capacity(payload.len());
        for string in strings.iter().map(AsRef::as_ref) {
            if let Some(start) = memchr::memmem::find(payload, string) {
                put_bytes(&payload[..start], &mut output);
                self.0.put_string(string, 0, CAPACITY, &mut output);
                payload = &payload[start + string.len()..];
            }
        }
        put_bytes(payload, &mut output);
        output
    }
}

/// The receiving end of one stream.
#[derive(Default)]
pub struct Unpacker(Strings);

impl Unpacker {
    /// Reverses [`Packer::pack_message`]. Returns `None` if `input` is malformed or expands beyond `max_bytes`.
    /// The dictionary is then undefined, and the stream must be closed.
    pub fn unpack_message(&mut self, mut input: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
        let mut payload = Vec::with_capacity(2 * input.len());
        loop {
            payload.extend_from_slice(take_bytes(&mut input)?);
            if payload.len() > max_bytes {
                return None;
            } else if input.is_empty() {
                return Some(payload);
            }
            let index =
                (self.0).resolve_reference(take_varint(&mut input)?, &mut input, CAPACITY)?;
            payload.extend_from_slice(self.0.get(index)?);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn messages_survive_restarts_of_the_dictionary_and_absent_strings() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(9);
        let mut generate_bytes = |max_length| {
            let length = random.random_range(0..max_length);
            Vec::<u8>::from_iter((&mut random).random_iter().take(length))
        };
        let pool = Vec::from_iter((0..3000).map(|_| generate_bytes(1000)));
        let (mut packer, mut unpacker) = (Packer::default(), Unpacker::default());
        for _ in 0..5000 {
            let strings = [(); 4].map(|()| pool.choose(&mut random).unwrap());
            let mut payload = Vec::new();
            for string in strings {
                payload.extend(vec![7; random.random_range(0..3)]);
                payload.extend(string.iter().take(random.random_range(0..4000)));
            }
            let packed = packer.pack_message(&payload, &strings);
            assert_eq!(unpacker.unpack_message(&packed, 5000), Some(payload));
        }
    }

    #[test]
    fn an_unknown_reference_or_an_oversized_message_is_refused() {
        let (mut packer, strings) = (Packer::default(), [[1; 100]; 3]);
        let packed = [(); 2].map(|()| packer.pack_message(strings.as_flattened(), &strings));
        assert!(packed[1].len() < 10);
        let unpack = |input: &[u8], max_bytes| Unpacker::default().unpack_message(input, max_bytes);
        assert!(unpack(&packed[0], 300).is_some());
        assert_eq!(unpack(&packed[0], 299), None);
        assert_eq!(unpack(&[0, 1, 0], 300), None);
    }
}
