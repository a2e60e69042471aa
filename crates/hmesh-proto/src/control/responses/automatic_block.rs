//! The block that a verdict causes, as a function of the verdict, the pack and the revocations.

use std::sync::Arc;

use hmesh_verdict::alert::Alert;
use hmesh_verdict::{Verdict, VerdictHeader};

use crate::context::Context;
use crate::control::blocks::{BlockList, BlockRecord, MAX_DURATION_DAYS, canonicalize_block_value};
use crate::encoding::compute_hash;
use crate::log::{Coverage, Stream};
use crate::timing::DAY_MS;

/// The field that a site-local entity has in addition to its rule's `group-by`.
const SITE_FIELD: &str = "hmesh.site";

pub type EpisodeId = [u8; 16];

/// Returns the episode that the unchecked `verdict` claims.
pub fn find_episode_id(verdict: &[u8]) -> Option<EpisodeId> {
    Some(VerdictHeader::decode(verdict)?.into_episode().get_id())
}

/// Returns the addresses and networks in the entity that the unchecked `verdict` claims.
pub fn list_entity_addresses(verdict: &[u8]) -> Vec<Arc<str>> {
    let entity = Verdict::decode(verdict)
        .map(|verdict| verdict.body.rule.describe_entity(&verdict.body.key));
    let values = entity.into_iter().flatten().map(|(_, value)| value);
    let addresses = values.filter_map(|value| canonicalize_block_value("source.ip", &value).ok());
    addresses.map(Arc::from).collect()
}

/// Returns the block of an episode that has the blocks `left` and `right`. It counts as issued by the first
/// decision, so that no later verdict brings it back after an unblock.
pub fn merge_blocks(left: &BlockRecord, right: &BlockRecord) -> BlockRecord {
    let get_order = |block: &&BlockRecord| {
        (
            block.alert.as_ref().map(|alert| alert.detected_at),
            block.id,
        )
    };
    BlockRecord {
        issued_at_ms: left.issued_at_ms.min(right.issued_at_ms),
        expires_at_ms: left.expires_at_ms.max(right.expires_at_ms),
        copies: [&left.copies[..], &right.copies].concat(),
        ..std::cmp::min_by_key(left, right, get_order).clone()
    }
}

/// Returns the end of the block that the unchecked `verdict` claims, if its rule has `respond`.
pub fn find_block_end_ms(context: &Context, verdict: &[u8]) -> Option<i64> {
    let header = VerdictHeader::decode(verdict)?;
    let response = context.rules.get_response(header.key.rule)?;
    Some(header.time_ms.saturating_add(response.duration_ms))
}

/// Returns the block of `verdict`, if the signed events of two valid keys meet the condition of the
/// rule in use. The rule that it carries may be weaker, have `evidence-of`, or be known to only some nodes.
pub fn derive_block(context: &mut Context, verdict: &[u8]) -> Option<BlockRecord> {
    let mut decoded = Verdict::decode(verdict).ok()?;
    let rule_id = decoded.body.key.rule;
    let response = context.rules.get_response(rule_id)?;
    // Marks and unblocks refer to the episode as it was decided, whatever the timespan is now.
    let episode = decoded.body.get_episode();
    let (alert_id, rule) = (
        hex::encode(episode.get_id()),
        context.rules.get_rule(rule_id)?,
    );
    decoded.body.score = rule.threshold();
    decoded.replace_rule(rule.clone());
    let trust = &mut context.logs.trust;
    let checked = decoded.verify(trust).ok()?;
    // A retained verdict keeps its episode from being decided again, so its block stays.
    let is_decider_void = trust.is_revoked(&checked.decider)
        && !(trust.revocations.values().flat_map(Coverage::iter_logs))
            .any(|log| log.origin == checked.decider.node && log.stream == Stream::Verdict);
    let has_revoked_source = (checked.facts.iter()).any(|proven| trust.is_revoked(&proven.origin));
    let alert = checked.build_alert(true);
    if !alert.verified || alert.finding || is_decider_void || has_revoked_source {
        return None;
    }
    let (field, value) = (
        &response.listed_field,
        alert.entity.get(&response.blocked_field)?,
    );
    // A log's text must not make a network of an address.
    if field.ends_with(".ip") && value.contains('/') {
        return None;
    }
    let list = BlockList::new(field, [value.as_str()]).ok()?;
    let is_site_local = alert.entity.contains_key(SITE_FIELD);
    let sites = alert.evidence.iter().map(|item| item.site.clone());
    // An unblock thus ends the blocks of all verdicts of the episode, and of all that count earlier events.
    let start_ms = alert
        .evidence
        .first()?
        .time
        .0
        .min(episode.get_time_range().start);
    // Later commands are dated after this time, so events that are dated ahead must not raise it.
    let issued_at_ms = start_ms.min(alert.detected_at.0);
    let end_ms = alert.event_time.0 + response.duration_ms;
    Some(BlockRecord {
        id: compute_hash(blake3::hash(verdict).as_bytes()) as u32,
        list: BlockList {
            reason: format!("alert {alert_id}"),
            ..list
        },
        created_by: format!("rule {}", alert.rule),
        issued_at_ms,
        expires_at_ms: Some(end_ms.min(issued_at_ms + MAX_DURATION_DAYS * DAY_MS)),
        site_names: sites.take(usize::from(is_site_local)).collect(),
        copies: Vec::new(),
        alert: Some(Box::new(Alert {
            id: alert_id,
            rule: alert.rule,
            original_rule: alert.original_rule,
            entity: alert.entity,
            event_time: alert.event_time,
            detected_at: alert.detected_at,
            ..Alert::default()
        })),
    })
}
