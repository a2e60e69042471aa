//! Which entries of a revoked key stay valid.
//!
//! The server that receives `hmesh revoke` may not hold the key's logs. So each node that holds more
//! of them when it learns of the revocation signs a `Retain` record, and those records form a union.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_identity::{Identity, PublicKey, Role, SiteId, Uplink};
use hmesh_verdict::trust::Trust;

use super::precedence::{Revocation, collect_retained, select_revocations};
use super::record::{ControlCommand, export_record, sign_control};
use super::{HeldRecord, MAX_URGENT_BYTES, Records};
use crate::context::Context;
use crate::encoding::compute_hash;
use crate::fleet::directory::is_shore_node;
use crate::log::{Coverage, LogId, Piece, Position, Stream, is_response_log};

/// This many positions fit the size limit of a node's record.
const POSITIONS_PER_RECORD: usize = 256;
/// More than one, because the revoked node may be among them.
const MAX_SYNCHRONIZED_PEERS: usize = 4;
/// A node that has run this long has compared its records with the valid peers that it can reach.
const PEER_CONTACT_TIMEOUT_MS: i64 = 10_000;
/// The voided revocations of one signer may total this much. Each counts as at least [`MAX_URGENT_BYTES`].
const MAX_VOIDED_BYTES: usize = 16 << 20;
/// Beyond that total, a revoked operator may revoke each operator who has revoked a key this many times.
const MAX_COUNTER_REVOCATIONS: usize = 4;
/// Each key that has used the data directory, with its last issuer. Releases before 0.3.4 did not store it.
const DISK_KEYS_STATE: &str = "disk-keys";

/// Whether to store `piece`, a revocation of `revoked_key` whose own position is revoked. The limits
/// bound the space that a stolen key can take, and refuse no revocation that could close a cycle.
pub fn admits_voided(
    context: &mut Context,
    records: &Records,
    piece: &Piece,
    revoked_key: PublicKey,
) -> bool {
    let trust = &mut context.logs.trust;
    let Some(signer) = (piece.certificate.as_ref())
        .and_then(|certificate| trust.verify_certificate(certificate))
        .filter(|signer| signer.role == Role::Operator)
    else {
        return false;
    };
    let (mut voided_bytes, mut repeat_count, mut may_close_cycle) = (0, 0, false);
    for (&log, record) in records {
        let Some(key) = record.command.get_revoked_key() else {
            continue;
        };
        may_close_cycle |= record.signer.public_key == revoked_key;
        if record.signer.public_key == signer.public_key
            && trust.is_revoked_at(&signer, Position { log, sequence: 0 })
        {
            voided_bytes += record.byte_count.max(MAX_URGENT_BYTES);
            repeat_count += usize::from(key == revoked_key);
        }
    }
    voided_bytes < MAX_VOIDED_BYTES || may_close_cycle && repeat_count < MAX_COUNTER_REVOCATIONS
}

/// Returns up to `limit` signed records, in force, that revoke `identity` or its issuer.
pub fn read_revocations(
    context: &mut Context,
    records: &Records,
    identity: &Identity,
    limit: usize,
) -> Vec<Vec<u8>> {
    (select_revocations(records).into_iter())
        .filter(|revocation| is_signed_under(identity, revocation.key))
        .filter_map(|revocation| export_record(&mut context.logs, revocation.log))
        .take(limit)
        .collect()
}

pub fn is_signed_under(identity: &Identity, key: PublicKey) -> bool {
    identity.public_key == key || identity.issuer_key == Some(key)
}

/// Whether `record` revokes a key without keeping the history of every node that it covers.
pub fn voids_history(context: &Context, record: &HeldRecord) -> bool {
    match &record.command {
        ControlCommand::Revoke { .. } => true,
        ControlCommand::RevokeKeepingHistory {
            node,
            public_key,
            origins,
            ..
        } => !origins.contains(node) || context.logs.trust.is_known_issuer(*public_key),
        _ => false,
    }
}

/// Whether holders may retain `log`, signed under `key`: a revocation names its origin, and none
/// sets an upper bound.
fn may_retain(revocations: &[Revocation], key: PublicKey, log: LogId) -> bool {
    let iter_own = || (revocations.iter()).filter(|revocation| revocation.key == key);
    log.stream != Stream::Control
        && iter_own().all(|revocation| !revocation.is_upper_bound)
        && iter_own().any(|revocation| revocation.origins.contains(&log.origin))
}

/// Adds to `coverages` what the key's site, or a shore node as its mirror, has retained.
fn add_retained_history<'a>(
    records: &Records,
    revocations: &[Revocation],
    valid_records: impl Iterator<Item = &'a HeldRecord>,
    coverages: &mut BTreeMap<PublicKey, Coverage>,
) {
    for HeldRecord {
        signer, command, ..
    } in valid_records
    {
        if let ControlCommand::Retain {
            public_key,
            retained,
        } = command
            && let Some(coverage) = coverages.get_mut(public_key)
        {
            // The scope of a response log is not its origin's site.
            let is_own_site = revocations.iter().any(|revocation| {
                revocation.key == *public_key
                    && matches!(records[&revocation.log].command, ControlCommand::RevokeKeepingHistory { site, .. } if site == signer.site)
            });
            for end in retained {
                let is_holder = signer.site == end.log.site
                    || signer.uplink == Uplink::Terrestrial
                    || is_own_site && is_response_log(end.log);
                if is_holder && may_retain(revocations, *public_key, end.log) {
                    coverage.insert(end.log, 0..end.sequence);
                }
            }
        }
    }
}

/// Returns the records that no revocation covers.
pub fn iter_valid_records<'a>(
    records: &'a Records,
    trust: &'a Trust,
) -> impl Iterator<Item = (LogId, &'a HeldRecord)> {
    (records.iter().map(|(log, record)| (*log, record))).filter(|&(log, record)| {
        !trust.is_revoked_at(&record.signer, Position { log, sequence: 0 })
    })
}

/// Replaces the revocations of `trust` with those of `records`.
pub fn update_revocations(records: &Records, trust: &mut Trust) {
    // The operators' records alone decide which `Retain` records are valid.
    let revocations = select_revocations(records);
    let mut coverages = collect_retained(&revocations);
    trust.revocations = coverages.clone();
    let valid_records = iter_valid_records(records, trust).map(|(_, record)| record);
    add_retained_history(records, &revocations, valid_records, &mut coverages);
    trust.revocations = coverages;
    let voided_keys: BTreeSet<_> = (revocations.iter())
        .filter(|revocation| {
            // The revocations of release 0.1 do not count.
            matches!(
                &records[&revocation.log].command,
                ControlCommand::RevokeKeepingHistory { node, origins, .. } if !origins.contains(node)
            )
        })
        .map(|revocation| revocation.key)
        .collect();
    trust.voided_keys_hash = (voided_keys.iter().map(compute_hash)).fold(0, u64::wrapping_add);
}

/// What shows, without a clock, that entries did not come from a key that was already revoked.
#[derive(Default)]
pub struct HistoryKnowledge {
    /// What the disk held at the start of this process. `None` while the stored records are loaded.
    pub stored_at_start: Option<Coverage>,
    /// When a process first used this disk.
    pub first_start_ms: i64,
    /// Some peers that had the same control records as this node while it was ready.
    synchronized_peers: Vec<Arc<Identity>>,
    /// The peer that sent the newest control records, unless a client did.
    pub last_sender: Option<Arc<Identity>>,
    deferred_answers: Vec<DeferredAnswer>,
    /// The keys under which earlier identities have written this disk.
    former_keys: BTreeSet<PublicKey>,
}

/// What a node that has just started retains of a key, unless its site turns out to have answered.
struct DeferredAnswer {
    public_key: PublicKey,
    /// The ends of what it held when it learned of the revocation.
    ends: Vec<Position>,
    due_ms: i64,
}

impl HistoryKnowledge {
    /// Reads which other keys have used this disk, and adds the present one.
    pub fn load_former_keys(&mut self, context: &mut Context, records: &Records) {
        let identity = context.identity.clone();
        let mut keys: BTreeMap<PublicKey, Option<PublicKey>> = context.load_state(DISK_KEYS_STATE);
        if keys.is_empty() {
            // If this key has written nothing, any revoked key may have used the disk of an earlier release.
            let mut logs = Vec::from_iter(context.logs.held.iter_logs());
            logs.retain(|log| log.origin == identity.node);
            let mut origins = logs
                .into_iter()
                .filter_map(|log| context.logs.get_origin(log));
            if !origins.any(|origin| origin.public_key == identity.public_key) {
                let commands = records.values().map(|record| &record.command);
                keys.extend(
                    commands.filter_map(|command| Some((command.get_revoked_key()?, None))),
                );
            }
        }
        if keys.insert(identity.public_key, identity.issuer_key) != Some(identity.issuer_key) {
            context.store_state(DISK_KEYS_STATE, &keys);
        }
        keys.remove(&identity.public_key);
        self.former_keys = BTreeSet::from_iter(keys.values().flatten().chain(keys.keys()).copied());
    }

    pub fn record_synchronized_peers(&mut self, context: &Context) {
        if self.synchronized_peers.len() >= MAX_SYNCHRONIZED_PEERS || !context.membership.is_ready()
        {
            return;
        }
        let hash = Some(context.directory.control_hash);
        let links = (context.links).find_links(|link, peer| {
            link.control_hash == hash && peer.node != context.identity.node
        });
        for peer in links
            .into_iter()
            .filter_map(|link| context.links.get_peer(link))
        {
            if !self
                .synchronized_peers
                .iter()
                .any(|known| known.node == peer.node)
            {
                self.synchronized_peers.push(peer.clone());
            }
        }
    }
}

fn has_site_answered(records: &Records, key: PublicKey, site: SiteId) -> bool {
    records.values().any(|record| {
        record.signer.site == site
            && matches!(record.command, ControlCommand::Retain { public_key, .. } if public_key == key)
    })
}

/// Whether a shore node is known to have applied the revocation of a key that `is_selected` accepts.
pub fn is_known_ashore(records: &Records, is_selected: impl Fn(PublicKey) -> bool) -> bool {
    records.values().any(|record| match record.command {
        ControlCommand::Retain { public_key, .. } => {
            is_shore_node(&record.signer) && is_selected(public_key)
        }
        // No node answers a revocation of release 0.1.
        ControlCommand::Revoke { public_key, .. } => is_selected(public_key),
        _ => false,
    })
}

impl HistoryKnowledge {
    /// Whether this node has received nothing that the key signed after the new `revocation` had
    /// reached its site.
    fn has_only_earlier_entries(
        &self,
        context: &Context,
        revocation: &HeldRecord,
        is_first_of_site: bool,
    ) -> bool {
        let is_revoked = |peer: &Arc<Identity>| context.logs.trust.is_revoked(peer);
        let was_running = context.unix_ms - context.clock_ms <= revocation.issued_at_ms
            || !self.synchronized_peers.iter().all(is_revoked);
        // The revoked node has its revocation, but not the answers of its site.
        let may_lack_answers = self.last_sender.as_ref().is_some_and(is_revoked);
        // Such a node is cut off with the key, like one that kept running. The revoked node is still
        // counted as enrolled, and could hide other members from a newer disk.
        let is_cut_off = self.first_start_ms <= revocation.issued_at_ms
            && (context.clock_ms >= PEER_CONTACT_TIMEOUT_MS
                || context.membership.view.enrolled_count == 2);
        is_first_of_site && (!may_lack_answers || is_cut_off) || was_running
    }
}

/// Returns the signed `Retain` records with which this node answers the revocations in `new_logs`,
/// and replaces the `Retain` records that those have voided. The trust must already reflect
/// `new_logs`, and the log store not yet.
pub fn sign_held_history(
    context: &mut Context,
    records: &Records,
    new_logs: &[LogId],
    history_knowledge: &mut HistoryKnowledge,
) -> Vec<Vec<u8>> {
    if context.identity.role != Role::Node
        || context.logs.trust.is_revoked(&context.identity)
        || !(new_logs.iter()).any(|log| records[log].command.is_revocation())
    {
        return Vec::new();
    }
    let revocations = select_revocations(records);
    let revoked = context.logs.find_revoked();
    let mut newly_revoked = revoked.clone();
    newly_revoked.subtract(&context.logs.revoked);
    let mut received = revoked.clone();
    if let Some(stored) = &history_knowledge.stored_at_start {
        received.subtract(stored);
    }
    let mut stored = revoked.clone();
    stored.subtract(&received);

    let (new, known): (Vec<_>, Vec<_>) =
        (revocations.iter()).partition(|revocation| new_logs.contains(&revocation.log));
    let mut answered_origins = BTreeSet::new();
    let mut answers = BTreeMap::<PublicKey, Vec<Position>>::new();
    for revocation in known.into_iter().chain(new) {
        let (key, record) = (revocation.key, &records[&revocation.log]);
        let ControlCommand::RevokeKeepingHistory { site, .. } = record.command else {
            continue;
        };
        let is_new = new_logs.contains(&revocation.log);
        let is_first_of_site =
            is_new && context.is_own_site(site) && !has_site_answered(records, key, site);
        // A former key of this disk may have signed more after the disk or its site learned of the revocation.
        if history_knowledge.former_keys.contains(&key)
            && !(is_first_of_site && history_knowledge.stored_at_start.is_some())
        {
            continue;
        }
        let is_first_ashore = is_new
            && is_shore_node(&context.identity)
            && (context.directory.sites.get(&site))
                .is_some_and(|site| site.config.uplink == Uplink::Terrestrial)
            && !is_known_ashore(records, |other| other == key);
        if is_first_of_site || is_first_ashore {
            answers.entry(key).or_default();
        }
        let candidates = if !is_new {
            &newly_revoked
        } else if history_knowledge.has_only_earlier_entries(context, record, is_first_of_site) {
            &revoked
        } else {
            &stored
        };
        // A repeated revocation must not retain what has arrived since the first.
        let mut origins = revocation.origins.to_vec();
        origins.retain(|origin| answered_origins.insert((key, *origin)));
        let mut select_ends = |coverage: &Coverage| {
            Vec::from_iter(coverage.iter_log_ends().filter(|end| {
                origins.contains(&end.log.origin)
                    && may_retain(&revocations, key, end.log)
                    && (context.logs.get_origin(end.log))
                        .is_some_and(|origin| is_signed_under(&origin, key))
            }))
        };
        let (ends, held_ends) = (select_ends(candidates), select_ends(&revoked));
        if is_first_of_site
            && history_knowledge.first_start_ms <= record.issued_at_ms
            && held_ends != ends
        {
            history_knowledge.deferred_answers.push(DeferredAnswer {
                public_key: key,
                ends: held_ends,
                due_ms: context.clock_ms + PEER_CONTACT_TIMEOUT_MS,
            });
        }
        if !ends.is_empty() {
            answers.entry(key).or_default().extend(ends);
        }
    }
    sign_answers(context, answers)
}

/// Returns the signed `Retain` records of the due deferred answers that no other member has given.
pub fn sign_deferred_history(
    context: &Context,
    records: &Records,
    history_knowledge: &mut HistoryKnowledge,
) -> Vec<Vec<u8>> {
    let identity = &context.identity;
    let is_answered = |key: PublicKey| {
        iter_valid_records(records, &context.logs.trust).any(|(_, record)| {
            record.signer.site == identity.site
                && record.signer.public_key != identity.public_key
                && matches!(record.command, ControlCommand::Retain { public_key, .. } if public_key == key)
        })
    };
    let answers = (history_knowledge.deferred_answers)
        .extract_if(.., |answer| answer.due_ms <= context.clock_ms)
        .filter(|answer| !is_answered(answer.public_key))
        .map(|answer| (answer.public_key, answer.ends));
    sign_answers(context, answers)
}

fn sign_answers(
    context: &Context,
    answers: impl IntoIterator<Item = (PublicKey, Vec<Position>)>,
) -> Vec<Vec<u8>> {
    let mut signed = Vec::new();
    for (public_key, ends) in answers {
        let empty_answer = ends.is_empty().then_some(&[][..]);
        for ends in ends.chunks(POSITIONS_PER_RECORD).chain(empty_answer) {
            let command = ControlCommand::Retain {
                public_key,
                retained: ends.to_vec(),
            };
            signed.push(sign_control(&context.credentials, context.unix_ms, command));
        }
    }
    signed
}
