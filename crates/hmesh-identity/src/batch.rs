//! Checks of several signatures at once, at about half the cost of single checks.

use std::cell::RefCell;
use std::collections::HashMap;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use crate::{PublicKey, Signature};

/// The number of signatures in one batch equation. More save little.
pub const SIGNATURES_PER_BATCH: usize = 32;
/// The cache of decompressed keys starts again at this size, which takes 200 KB.
const MAX_CACHED_KEYS: usize = 896;

/// A signature that has yet to be checked.
#[derive(Clone, Debug)]
pub struct SignedMessage {
    /// The claimed signer.
    pub key: PublicKey,
    /// The signed bytes.
    pub message: Vec<u8>,
    /// The claimed signature.
    pub signature: Signature,
}

impl SignedMessage {
    /// Returns the result of [`PublicKey::verify`].
    pub fn verify(&self) -> bool {
        self.key.verify(&self.message, &self.signature)
    }

    /// Returns SHA-512 of the signature's commitment `R`, the key and the message.
    fn hash_challenge(&self) -> [u8; 64] {
        Sha512::new()
            .chain_update(&self.signature.0[..32])
            .chain_update(self.key.0)
            .chain_update(&self.message)
            .finalize()
            .into()
    }
}

/// Returns whether all of `messages` pass [`SignedMessage::verify`]. The ZIP 215 rules make the two
/// checks agree, also for points of small order.
pub fn verify_batch(messages: &[SignedMessage]) -> bool {
    messages
        .chunks(SIGNATURES_PER_BATCH)
        .all(|batch| match batch {
            [signed] => signed.verify(),
            _ => sum_equations(batch).is_some_and(|sum| sum.mul_by_cofactor().is_identity()),
        })
}

/// Returns the sum of `z * (R + k * A - s * B)` over `batch`, in the notation of RFC 8032, with a
/// 128-bit coefficient `z` for each signature. Returns `None` if a point or a scalar is malformed.
fn sum_equations(batch: &[SignedMessage]) -> Option<EdwardsPoint> {
    let mut batch: Vec<_> = batch.iter().collect();
    batch.sort_by_key(|signed| &signed.key.0);
    // The coefficients are a hash of the whole batch (Fiat-Shamir): a forger cannot choose
    // signatures to fit them, and callers need no source of randomness.
    let transcript: Vec<_> = batch
        .iter()
        .map(|signed| [signed.hash_challenge(), signed.signature.0])
        .collect();
    let mut coefficients = [[0; 16]; SIGNATURES_PER_BATCH];
    blake3::Hasher::new_keyed(b"hmesh signature batch, version 1")
        .update(transcript.as_flattened().as_flattened())
        .finalize_xof()
        .fill(coefficients[..batch.len()].as_flattened_mut());

    let mut terms = Vec::with_capacity(2 * batch.len() + 1);
    let (mut base_scalar, mut key_scalar) = (Scalar::ZERO, Scalar::ZERO);
    for (index, [challenge, signature]) in transcript.iter().enumerate() {
        let coefficient = Scalar::from(u128::from_le_bytes(coefficients[index]));
        let commitment = CompressedEdwardsY(*signature.first_chunk()?).decompress()?;
        let response = Scalar::from_canonical_bytes(*signature.last_chunk()?).into_option()?;
        terms.push((coefficient, commitment));
        base_scalar -= coefficient * response;
        key_scalar += coefficient * Scalar::from_bytes_mod_order_wide(challenge);
        let key = batch[index].key;
        if batch.get(index + 1).is_none_or(|next| next.key != key) {
            terms.push((std::mem::take(&mut key_scalar), decompress_key(key)?));
        }
    }
    terms.push((base_scalar, ED25519_BASEPOINT_POINT));
    Some(EdwardsPoint::vartime_multiscalar_mul(
        terms.iter().map(|(scalar, _)| scalar),
        terms.iter().map(|(_, point)| point),
    ))
}

fn decompress_key(key: PublicKey) -> Option<EdwardsPoint> {
    thread_local! {
        static POINTS: RefCell<HashMap<[u8; 32], EdwardsPoint>> = RefCell::default();
    }
    POINTS.with_borrow_mut(|points| {
        if let Some(point) = points.get(&key.0) {
            return Some(*point);
        }
        if points.len() == MAX_CACHED_KEYS {
            points.clear();
        }
        let point = CompressedEdwardsY(key.0).decompress()?;
        points.insert(key.0, point);
        Some(point)
    })
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::PrivateKey;

    fn sign_messages(message_count: usize) -> Vec<SignedMessage> {
        let sign_message = |index: u8| {
            let key = PrivateKey::from_seed([index % 7; 32]);
            SignedMessage {
                key: key.public_key(),
                message: vec![index],
                signature: key.sign(&[index]),
            }
        };
        (0..message_count as u8).map(sign_message).collect()
    }

    #[test]
    fn one_alteration_at_any_index_fails_a_batch() {
        let alterations: [fn(&mut SignedMessage); 4] = [
            |signed| signed.key.0[0] ^= 1,
            |signed| signed.message.push(0),
            |signed| signed.signature.0[0] ^= 1,
            |signed| signed.signature.0[32] ^= 1,
        ];
        for message_count in [0, 1, 2, 2 * SIGNATURES_PER_BATCH + 1] {
            let messages = sign_messages(message_count);
            assert!(verify_batch(&messages));
            for index in 0..message_count {
                for alter_message in alterations {
                    let mut altered = messages.clone();
                    alter_message(&mut altered[index]);
                    assert!(!verify_batch(&altered));
                }
            }
        }
    }

    #[test]
    fn errors_whose_sum_is_zero_fail_a_batch() {
        let mut messages = sign_messages(2);
        for (signed, error) in messages.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            let scalar = signed.signature.0.last_chunk_mut().unwrap();
            *scalar = (Scalar::from_bytes_mod_order(*scalar) + error).to_bytes();
        }
        assert!(!verify_batch(&messages));
    }

    #[test]
    fn batch_and_single_checks_agree_on_non_canonical_encodings() {
        // The identity point with y = p + 1 is valid.
        let mut identity = [0xff; 32];
        (identity[0], identity[31]) = (0xee, 0x7f);
        // The scalar 0 with the group order added is not.
        let mut group_order = (-Scalar::ONE).to_bytes();
        group_order[0] += 1;
        for (response, expected) in [([0; 32], true), (group_order, false)] {
            let mut messages = sign_messages(2);
            messages[0].key = PublicKey(identity);
            messages[0]
                .signature
                .0
                .copy_from_slice([identity, response].as_flattened());
            assert_eq!(
                [verify_batch(&messages), messages[0].verify()],
                [expected; 2]
            );
        }
    }

    #[test]
    fn batch_and_single_checks_agree_on_points_of_small_order() {
        let mut messages = sign_messages(2);
        for key in EIGHT_TORSION {
            for commitment in EIGHT_TORSION {
                for scalar in [Scalar::ZERO, Scalar::ONE] {
                    let signature = [commitment.compress().0, scalar.to_bytes()];
                    messages[0].key = PublicKey(key.compress().0);
                    messages[0]
                        .signature
                        .0
                        .copy_from_slice(signature.as_flattened());
                    assert_eq!(verify_batch(&messages), messages[0].verify());
                }
            }
        }
    }
}
