//! Verdicts, the signed records of decided episodes, with their proofs and the trust that checks them.
//! This crate does no I/O.

pub mod alert;
mod encoding;
mod export;
mod followed;
mod format;
pub mod proof;
mod rule_summary;
mod signed_rule;
pub mod trust;

pub use self::encoding::{
    Verdict, VerdictBody, VerdictHeader, append_signature, encode_level, find_decider_certificate,
    has_later_version, is_finding, list_repeated_strings, read_episode, read_rule_digest,
    toggle_finding_key,
};
pub use self::export::{ProofPart, attach_pack, build_export, take_pack};
pub use self::followed::UNCONFIRMED_REASON;
pub use self::format::{CheckedVerdict, UNKNOWN_RULE_REASON, VerdictError, verify_proof};
pub use self::signed_rule::{
    RuleDigest, compute_rule_digest, decode_large_rule, decode_rule, encode_large_rule,
    encode_rule, is_former_builtin_rule, is_large_rule_with_digest, list_rule_digests,
};

/// A decider checks the proof of every fact of a witness up to this size, in about 60 ms at most.
/// One message holds the proof of this many entries of the largest size.
pub const MAX_PROVEN_FACTS: usize = 480;
/// An exported proof that would be larger keeps only the verdict's sample.
pub const MAX_EXPORTED_BYTES: usize = 256 << 20;
