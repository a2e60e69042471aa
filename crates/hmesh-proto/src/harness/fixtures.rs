//! Rules, contributions, and the signed records that a test peer makes by hand.

use std::sync::{Arc, LazyLock};

use hmesh_correlate::{
    Contribution, Key, Observation, ObservedField, Provenance, Rule, RuleSet, RuleSource, Value,
    hash_name,
};
use hmesh_identity::{Authority, Credentials, NEVER_EXPIRES_MS, Role, Uplink};
use hmesh_verdict::VerdictBody;

use crate::log::{
    Chunk, ChunkId, Entries, Head, LogId, Piece, Proof, Stream, encode_observation, hash_leaf,
};

/// The wall time at which a fleet starts: 20 minutes into a window of the rules.
pub const START_MS: i64 = 1_799_403_600_000;
/// A rule that needs 3 events, so that a verdict carries its whole proof.
pub const SMALL_RULE: &str = "small";
/// A rule that needs 480 events, so that a verdict carries a sample.
pub const LARGE_RULE: &str = "large";
/// A rule that needs 900 events, so that even the decider checks only a sample.
pub const HUGE_RULE: &str = "huge";

pub static AUTHORITY: LazyLock<Authority> =
    LazyLock::new(|| Authority::from_seed([1; 32], "fleet"));
pub static OPERATOR: LazyLock<Credentials> =
    LazyLock::new(|| issue_credentials(&AUTHORITY, "operator", "office", Role::Operator));
pub static RULES: LazyLock<Arc<RuleSet>> = LazyLock::new(|| {
    let sources = build_rule_pack(&[(SMALL_RULE, 3), (LARGE_RULE, 480), (HUGE_RULE, 900)]);
    Arc::new(RuleSet::compile(&sources).unwrap())
});

/// Issues a key. A site whose name starts with `vessel` has a satellite uplink.
pub fn issue_credentials(authority: &Authority, name: &str, site: &str, role: Role) -> Credentials {
    let uplink = if site.starts_with("vessel") {
        Uplink::Satellite
    } else {
        Uplink::Terrestrial
    };
    let key_seed = blake3::keyed_hash(&authority.trust_root().public_key().0, name.as_bytes());
    authority.issue_credentials(name, site, role, uplink, key_seed.into(), NEVER_EXPIRES_MS)
}

/// Each rule has a detection of its own, so that an observation is one contribution.
fn get_detection_name(rule: &str) -> String {
    match rule {
        SMALL_RULE => "login".to_owned(),
        _ => format!("login_{rule}"),
    }
}

/// Returns one `event_count` rule for each name and threshold.
pub fn build_rule_pack(thresholds: &[(&str, u32)]) -> Vec<RuleSource> {
    let mut text = String::new();
    for (name, threshold) in thresholds {
        let detection = get_detection_name(name);
        text += &format!(
            "---\ntitle: Login\nname: {detection}\nlogsource: {{product: test}}\n\
             detection: {{selection: {{event.action: {name}}}, condition: selection}}\n\
             ---\ntitle: {name}\nname: {name}\ncorrelation: {{type: event_count, rules: [{detection}], \
             group-by: [user.name], timespan: 1h, condition: {{gte: {threshold}}}}}\n"
        );
    }
    let path = "rules.yml".to_owned();
    vec![RuleSource { path, text }]
}

pub fn get_rule(key: &Key) -> &'static Rule {
    RULES.get_rule(key.rule).unwrap()
}

pub fn build_key(rule: &str, user: &str) -> Key {
    RULES.find_rule(rule).unwrap().build_key(&[user]).unwrap()
}

/// Returns one contribution for each of `event_ids`, dated that many milliseconds after the start.
pub fn build_contributions(
    key: &Key,
    event_ids: impl IntoIterator<Item = u32>,
) -> Vec<Contribution> {
    let rule = get_rule(key);
    let matched_rule = rule
        .find_matched_rule(&get_detection_name(rule.name()))
        .unwrap();
    let build_contribution = |event_id| Contribution {
        key: key.clone(),
        provenance: Provenance::new(None, false),
        matched_rule,
        time_ms: START_MS + i64::from(event_id),
        fingerprint: event_id,
        value: Default::default(),
    };
    event_ids.into_iter().map(build_contribution).collect()
}

/// Returns the observation, with no host, from which [`RULES`] derive `contribution`.
pub fn build_observation(contribution: &Contribution) -> Observation {
    let user = Value::split_first(&contribution.key.entity).map(|(value, _)| ObservedField {
        tag: hash_name("user.name"),
        is_entity: true,
        value,
    });
    Observation {
        time_ms: contribution.time_ms,
        fingerprint: contribution.fingerprint,
        detections: [contribution.matched_rule][..].into(),
        fields: user.into_iter().collect(),
        ..Observation::default()
    }
}

/// Returns the observations of [`build_contributions`], each naming `host`.
pub fn build_named_events(
    key: &Key,
    host: Option<&str>,
    event_ids: impl IntoIterator<Item = u32>,
) -> Vec<Observation> {
    let host = host.map(|name| {
        Value::split_first(&build_key(SMALL_RULE, name).entity)
            .unwrap()
            .0
    });
    let contributions = build_contributions(key, event_ids);
    Vec::from_iter(contributions.iter().map(|contribution| Observation {
        host: host.clone(),
        ..build_observation(contribution)
    }))
}

pub fn encode_contributions(contributions: &[Contribution]) -> Entries {
    contributions
        .iter()
        .map(|contribution| encode_observation(&build_observation(contribution)))
        .collect()
}

pub fn build_log_id(origin: &Credentials, stream: Stream, epoch: u64) -> LogId {
    let identity = origin.identity();
    LogId {
        site: identity.site,
        stream,
        origin: identity.node,
        epoch,
    }
}

/// Returns the first chunk of `log` with a head and a certificate of `signer`.
pub fn sign_piece(signer: &Credentials, log: LogId, entries: Entries) -> Piece {
    sign_chunk(signer, ChunkId { log, index: 0 }, entries)
}

pub fn sign_chunk(signer: &Credentials, chunk: ChunkId, entries: Entries) -> Piece {
    let leaves: Vec<_> = entries.iter().map(hash_leaf).collect();
    Piece {
        chunk,
        offset: 0,
        entries,
        head: Some(Head::sign(signer, chunk, &leaves)),
        certificate: Some(signer.identity().certificate.clone()),
    }
}

/// Returns a new evidence log of `origin` that holds `event_ids`.
pub fn sign_events(origin: &Credentials, key: &Key, event_ids: std::ops::Range<u32>) -> Piece {
    let log = build_log_id(origin, Stream::Evidence, event_ids.start.into());
    sign_piece(
        origin,
        log,
        encode_contributions(&build_contributions(key, event_ids)),
    )
}

/// Returns the proof of every entry of results of [`sign_piece`], without checking them.
pub fn build_proof<'a>(pieces: impl IntoIterator<Item = &'a Piece>) -> Proof {
    let mut proof = Proof::default();
    for piece in pieces {
        proof.add_entries(
            piece.chunk,
            &Chunk::from_piece(piece),
            u64::MAX,
            piece.certificate.as_ref().unwrap(),
        );
    }
    proof
}

/// Returns the claim that the events `0..threshold` of `key` make an episode.
pub fn build_verdict(key: &Key, proof: Proof) -> VerdictBody {
    let rule = get_rule(key);
    VerdictBody {
        rule: rule.clone().into(),
        key: key.clone(),
        time_ms: START_MS + rule.threshold() as i64 - 1,
        score: rule.threshold(),
        detected_ms: START_MS,
        fact_count: rule.threshold() as u64,
        oldest_ms: START_MS,
        sites: proof
            .chunks
            .iter()
            .map(|proof| proof.chunk.log.site)
            .collect(),
        proof,
        is_retroactive: None,
        is_finding: false,
        delays_seconds: Vec::new(),
    }
}
