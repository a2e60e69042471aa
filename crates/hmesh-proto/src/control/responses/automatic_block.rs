//! The block that a verdict causes, as a function of the verdict, the pack and the revocations.

use hmesh_verdict::alert::Alert;
use hmesh_verdict::{Verdict, VerdictHeader};

use crate::context::Context;
use crate::control::blocks::{BlockList, BlockRecord, MAX_DURATION_DAYS};
use crate::encoding::compute_hash;
use crate::timing::DAY_MS;

/// The field that a site-local entity has in addition to its rule's `group-by`.
const SITE_FIELD: &str = "hmesh.site";

pub type VerdictHash = [u8; 32];

pub fn hash_verdict(verdict: &[u8]) -> VerdictHash {
    blake3::hash(verdict).into()
}

/// Returns the end of the block that the unchecked `verdict` claims, if its rule has `respond`.
pub fn find_block_end_ms(context: &Context, verdict: &[u8]) -> Option<i64> {
    let header = VerdictHeader::decode(verdict)?;
    let response = context.rules.get_response(header.key.rule)?;
    Some(header.time_ms.saturating_add(response.duration_ms))
}

/// Returns the block of `verdict`, if the signed events of two valid keys prove its whole score under the
/// rule in use. The rule that it carries may be weaker, have `evidence-of`, or be known to only some nodes.
pub fn derive_block(context: &mut Context, verdict: &[u8]) -> Option<BlockRecord> {
    let mut decoded = Verdict::decode(verdict).ok()?;
    let rule_id = decoded.body.key.rule;
    let response = context.rules.get_response(rule_id)?;
    decoded.replace_rule(context.rules.get_rule(rule_id)?.clone());
    let alert = decoded
        .verify(&mut context.logs.trust)
        .ok()?
        .build_alert(true);
    if !alert.verified || alert.revoked || alert.finding {
        return None;
    }
    let field = &response.blocked_field;
    let list = BlockList::new(field, [alert.entity.get(field)?.as_str()]).ok()?;
    let is_site_local = alert.entity.contains_key(SITE_FIELD);
    let sites = alert.evidence.iter().map(|item| item.site.clone());
    // An unblock thus ends the blocks of all verdicts of the episode, and of all that count earlier events.
    let start_ms = alert.evidence.first()?.time.0.min(alert.window.start.0);
    // Later commands are dated after this time, so events that are dated ahead must not raise it.
    let issued_at_ms = start_ms.min(alert.detected_at.0);
    let end_ms = alert.event_time.0 + response.duration_ms;
    Some(BlockRecord {
        id: compute_hash(&hash_verdict(verdict)) as u32,
        list: BlockList {
            reason: format!("alert {}", alert.id),
            ..list
        },
        created_by: format!("rule {}", alert.rule),
        issued_at_ms,
        expires_at_ms: Some(end_ms.min(issued_at_ms + MAX_DURATION_DAYS * DAY_MS)),
        site_names: sites.take(usize::from(is_site_local)).collect(),
        alert: Some(Box::new(Alert {
            id: alert.id,
            rule: alert.rule,
            original_rule: alert.original_rule,
            entity: alert.entity,
            event_time: alert.event_time,
            detected_at: alert.detected_at,
            ..Alert::default()
        })),
    })
}
