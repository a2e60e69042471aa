//! The signed record of a decided episode.

mod encoding;
mod export;
mod format;
mod rule_summary;
mod signed_rule;

#[cfg(any(test, feature = "fuzzing"))]
pub use self::encoding::append_signature;
pub use self::encoding::{
    Verdict, VerdictBody, VerdictHeader, encode_level, find_decider_certificate, has_later_version,
    read_rule_digest,
};
pub use self::export::{attach_pack, take_pack};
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
