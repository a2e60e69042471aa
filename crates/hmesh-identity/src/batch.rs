//! Checks of several signatures at once, at about half the cost of single checks.

use ed25519_zebra::VerificationKeyBytes;
use ed25519_zebra::batch::Verifier;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;

use crate::{PublicKey, Signature};

/// The number of signatures in one batch equation. More save little.
pub const SIGNATURES_PER_BATCH: usize = 32;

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
}

/// Returns whether all of `messages` pass [`SignedMessage::verify`]. The ZIP 215 rules make the two
/// checks agree, also for points of small order.
pub fn verify_batch(messages: &[SignedMessage]) -> bool {
    messages.chunks(SIGNATURES_PER_BATCH).all(|batch| {
        if let [signed] = batch {
            return signed.verify();
        }
        // The coefficients are a hash of the whole batch (Fiat-Shamir): a forger cannot choose
        // signatures to fit them, and callers need no source of randomness.
        let mut transcript = blake3::Hasher::new_keyed(b"hmesh signature batch, version 1");
        let mut verifier = Verifier::new();
        for SignedMessage {
            key,
            message,
            signature,
        } in batch
        {
            transcript
                .update(&key.0)
                .update(&signature.0)
                .update(&(message.len() as u64).to_le_bytes())
                .update(message);
            verifier.queue((
                VerificationKeyBytes::from(key.0),
                signature.0.into(),
                message,
            ));
        }
        verifier
            .verify(ChaCha20Rng::from_seed(transcript.finalize().into()))
            .is_ok()
    })
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::Scalar;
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
