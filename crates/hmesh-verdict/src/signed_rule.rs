//! A rule as verdicts carry it: its definition as compressed JSON. The JSON has field names, so a
//! later release can add a field without changing any rule that does not use it.
//!
//! A large rule is carried as the JSON of its summary, followed by its [`LargeRuleDigests`].

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use hmesh_correlate::{Rule, RuleSet};
use hmesh_log::encoding::{decode, encode, encode_into};
use hmesh_rules::{Correlation, CorrelationV1};
use serde::{Deserialize, Serialize};

use super::rule_summary::summarize_rule;

/// A hash of a rule's encoding in one verdict version.
pub type RuleDigest = [u8; 32];

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LargeRuleDigests {
    digest: RuleDigest,
    undated_digest: RuleDigest,
}

/// The rule of a verdict.
#[derive(Clone)]
pub struct DecodedRule {
    pub rule: Arc<Rule>,
    pub digest: RuleDigest,
    /// If `rule` is only a summary, the [`compute_undated_digest`] of the whole rule.
    pub undated_digest: Option<RuleDigest>,
}

const MAX_CACHED_RULES: usize = 32;
const MAX_CACHED_RULE_BYTES: usize = 64 << 10;
/// A rule is large if its compressed JSON exceeds this, which takes 1 s of a 64 kbit/s link.
const MAX_COMPRESSED_BYTES: usize = 8 << 10;
/// A rule is also large if its JSON exceeds this. No summary does.
const MAX_JSON_BYTES: usize = MAX_CACHED_RULE_BYTES - MAX_COMPRESSED_BYTES;
/// The digests of the built-in rules of release 0.1, whose verdicts may still be in transit.
const VERSION_1_BUILTIN_DIGESTS: [&str; 5] = [
    "5b7547800758cdffbd12c5235678a61bdda87a763da80b67764e4b4810717e6d",
    "6abdf30909663a7efd6b55f03920c7e9699e8688a88a0eb021f12f48bc573302",
    "126dde0f22fb82389373afa1f24e468637633018cd79f81305877480a06120e0",
    "f95c441ea57b86e854273aee93957b9b2e1720cd40b22b80e6f9cbc8ea986d52",
    "95a42637000452137437c923e62484992aa2cc6a01493aa9fcb653393196f9dc",
];

fn compress_json(json: &[u8]) -> Vec<u8> {
    zstd::bulk::compress(json, 0).expect("compression into a Vec succeeds")
}

fn decode_json(json: &[u8]) -> Option<Rule> {
    Rule::new(serde_json::from_slice(json).ok()?).ok()
}

/// Returns the compressed JSON of `rule`, or its digests if it is large.
fn compress_rule(rule: &Arc<Rule>) -> Result<Vec<u8>, LargeRuleDigests> {
    thread_local! {
        /// Hashing a large rule takes milliseconds.
        static CACHE: RefCell<Vec<(Weak<Rule>, LargeRuleDigests)>> = RefCell::default();
    }
    CACHE.with_borrow_mut(|cache| {
        cache.retain(|(cached, _)| cached.strong_count() > 0);
        if let Some((_, digests)) = (cache.iter()).find(|(cached, _)| cached.as_ptr() == &**rule) {
            return Err(*digests);
        }
        let json = rule.definition().encode_json();
        let compressed = (json.len() <= MAX_JSON_BYTES).then(|| compress_json(&json));
        (compressed.filter(|bytes| bytes.len() <= MAX_COMPRESSED_BYTES)).ok_or_else(|| {
            let digests = LargeRuleDigests {
                digest: blake3::hash(&json).into(),
                undated_digest: compute_undated_digest(rule),
            };
            cache.push((Arc::downgrade(rule), digests));
            digests
        })
    })
}

/// Returns the encoding of `rule` in a verdict.
pub fn encode_rule(rule: &Arc<Rule>) -> Vec<u8> {
    compress_rule(rule).unwrap_or_else(|digests| {
        let mut bytes = compress_json(&summarize_rule(rule).encode_json());
        encode_into(&digests, &mut bytes);
        bytes
    })
}

/// Reverses [`encode_rule`]. Returns `None` if the rule is invalid or has an unknown field.
pub fn decode_rule(bytes: &[u8]) -> Option<DecodedRule> {
    thread_local! {
        /// Compiling a rule takes as long as checking the rest of a verdict.
        static CACHE: RefCell<BTreeMap<Vec<u8>, DecodedRule>> = RefCell::default();
    }
    CACHE.with_borrow_mut(|cache| {
        if let Some(decoded) = cache.get(bytes) {
            return Some(decoded.clone());
        }
        let frame_bytes = zstd::zstd_safe::find_frame_compressed_size(bytes).ok()?;
        let (frame, suffix) = bytes.split_at_checked(frame_bytes)?;
        let json = zstd::bulk::decompress(frame, MAX_JSON_BYTES).ok()?;
        let digests: Option<LargeRuleDigests> = match suffix {
            [] => None,
            _ => Some(decode(suffix)?),
        };
        let decoded = DecodedRule {
            rule: Arc::new(decode_json(&json)?),
            digest: digests.map_or_else(|| blake3::hash(&json).into(), |digests| digests.digest),
            undated_digest: digests.map(|digests| digests.undated_digest),
        };
        if bytes.len() + json.len() <= MAX_CACHED_RULE_BYTES {
            if cache.len() >= MAX_CACHED_RULES {
                cache.clear();
            }
            cache.insert(bytes.to_vec(), decoded.clone());
        }
        Some(decoded)
    })
}

/// Returns the digest and the compressed JSON of `rule`, if verdicts carry only its summary.
pub fn encode_large_rule(rule: &Arc<Rule>) -> Option<(RuleDigest, Vec<u8>)> {
    let digest = compress_rule(rule).err()?.digest;
    Some((digest, compress_json(&rule.definition().encode_json())))
}

/// Reverses [`encode_large_rule`]. Its memory is not limited, so `bytes` must not come from a peer.
pub fn decode_large_rule(bytes: &[u8]) -> Option<Rule> {
    decode_json(&zstd::stream::decode_all(bytes).ok()?)
}

/// Returns whether verdicts carry `rule` only as a summary with `digest`.
pub fn is_large_rule_with_digest(rule: &Arc<Rule>, digest: &RuleDigest) -> bool {
    compress_rule(rule).is_err_and(|digests| digests.digest == *digest)
}

/// Returns the digest by which verdicts name `rule`.
pub fn compute_rule_digest(rule: &Rule) -> RuleDigest {
    blake3::hash(&rule.definition().encode_json()).into()
}

pub fn compute_version_1_digest(definition: &CorrelationV1) -> RuleDigest {
    blake3::hash(&encode(definition)).into()
}

/// Whether version 1 can express which episodes `definition` has.
fn fits_version_1(definition: &Correlation) -> bool {
    definition.site_local.is_none()
        && definition.alternatives.is_empty()
        && (definition.rules.iter()).all(|listed| {
            listed.cap.is_none()
                && !listed.is_alert_evidence
                && listed.nested.as_deref().is_none_or(fits_version_1)
        })
}

/// Returns the digests that verdicts under `rule` have, in every version.
pub fn list_rule_digests(rule: &Rule) -> impl Iterator<Item = RuleDigest> + use<> {
    let definition = rule.definition();
    let version_1 =
        fits_version_1(definition).then(|| compute_version_1_digest(&definition.clone().into()));
    version_1.into_iter().chain([compute_rule_digest(rule)])
}

/// Returns whether `digest` names a rule of an earlier release's built-in pack.
pub fn is_former_builtin_rule(digest: &RuleDigest) -> bool {
    VERSION_1_BUILTIN_DIGESTS.contains(&&*hex::encode(digest))
}

/// Returns the definition of `rule` after applying `edit` to it and to each nested one.
fn edit_definitions(rule: &Rule, mut edit: impl FnMut(&mut Correlation)) -> Correlation {
    fn visit(definition: &mut Correlation, edit: &mut impl FnMut(&mut Correlation)) {
        edit(definition);
        for listed in &mut definition.rules {
            (listed.nested.iter_mut()).for_each(|nested| visit(nested, edit));
        }
    }
    let mut definition = rule.definition().clone();
    visit(&mut definition, &mut edit);
    definition
}

/// Hashes `rule` without its change times, which a rule directory does not record.
pub fn compute_undated_digest(rule: &Rule) -> RuleDigest {
    let definition = edit_definitions(rule, |definition| definition.changed_ms = None);
    blake3::hash(&definition.encode_json()).into()
}

/// Returns the rule of `rules` with the name of `summary`, under the original name in `summary`.
pub fn restore_original_name(summary: &Rule, rules: &RuleSet) -> Option<Arc<Rule>> {
    let mut definition = rules.find_rule(summary.name())?.definition().clone();
    (definition.original_name).clone_from(&summary.definition().original_name);
    Rule::new(definition).ok().map(Arc::new)
}

/// Like [`compute_undated_digest`], after the renames that the published pack `rules` records.
pub fn compute_renamed_digest(rule: &Rule, rules: &RuleSet) -> RuleDigest {
    let apply_rename = |name: &mut String, original_name: &str| {
        if let Some(current_name) = rules.pack().find_current_name(name, original_name) {
            *name = current_name.to_owned();
        }
    };
    let definition = edit_definitions(rule, |definition| {
        definition.changed_ms = None;
        apply_rename(&mut definition.name, &definition.original_name);
        for listed in &mut definition.rules {
            apply_rename(&mut listed.name, &listed.original_name);
        }
    });
    blake3::hash(&definition.encode_json()).into()
}

/// Like [`compute_undated_digest`], as if nothing had been renamed: a rule directory records no original
/// names either. One that is a detection rule of `rules` stays, since it selects that rule's events.
pub fn compute_directory_digest(rule: &Rule, rules: &RuleSet) -> RuleDigest {
    let detection_names = BTreeSet::from_iter(rules.pack().detection_original_names());
    let definition = edit_definitions(rule, |definition| {
        definition.changed_ms = None;
        definition.original_name.clone_from(&definition.name);
        for listed in &mut definition.rules {
            if !detection_names.contains(&listed.original_name) {
                listed.original_name.clone_from(&listed.name);
            }
        }
    });
    blake3::hash(&definition.encode_json()).into()
}
