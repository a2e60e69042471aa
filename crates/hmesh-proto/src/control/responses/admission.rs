//! Which verdicts are copied while the response logs are crowded. Only blocks in force count, and a new
//! value is preferred to an extension. No verdict is dropped for a limit: it waits until its end.

use std::collections::HashMap;
use std::sync::Arc;

use hmesh_api::{Audience, MAX_BLOCK_RECORDS, SharedAnnotation};
use hmesh_verdict::alert::Alert;

use super::Responses;
use crate::context::Context;
use crate::control::blocks::Exemptions;
use crate::control::{BlockRecord, Unblocks};
use crate::encoding::compute_hash;

type AlertPredicate = Box<dyn Fn(&Alert) -> bool + Send>;
/// Returns whether the consoles' mutes and marks among some annotations cover an alert.
pub type SuppressionParser = fn(&[Arc<SharedAnnotation>]) -> AlertPredicate;

/// Identifies a blocked value, with its field and sites.
pub type TargetId = u64;

pub fn compute_target_id(block: &BlockRecord) -> TargetId {
    compute_hash(&(&block.list.field, &block.list.values, &block.site_names))
}

/// The automatic blocks that were in force at one time, and those that this process has copied since.
pub struct Admission {
    ends_ms: HashMap<TargetId, i64>,
    exemptions: Exemptions,
    is_suppressed: Option<AlertPredicate>,
}

impl Admission {
    pub fn new(
        context: &Context,
        responses: &Responses,
        commands: &[Arc<BlockRecord>],
        parse_suppressions: Option<SuppressionParser>,
    ) -> Self {
        let mut annotations = responses.list_annotations();
        annotations.retain(|annotation| annotation.audience == Audience::Fleet);
        let mut admission = Self {
            ends_ms: HashMap::new(),
            exemptions: Exemptions::new(context.rules.pack().get_never_block(), [].into_iter()),
            is_suppressed: parse_suppressions.map(|parse| parse(&annotations)),
        };
        let unblocks = Unblocks::new(commands);
        for block in responses.blocks.values() {
            if block.expires_at_ms > Some(context.get_fleet_time_ms())
                && !unblocks.has_ended(block, &block.list.values[0])
                && admission.has_effect(block)
            {
                admission.insert_block(block);
            }
        }
        admission
    }

    /// Whether neither `never_block`, a mute nor a mark covers `block`.
    pub fn has_effect(&self, block: &BlockRecord) -> bool {
        let suppression = self.is_suppressed.as_ref().zip(block.alert.as_ref());
        self.exemptions.check_value(&block.list.values[0]).is_ok()
            && !suppression.is_some_and(|(is_suppressed, alert)| is_suppressed(alert))
    }

    pub fn insert_block(&mut self, block: &BlockRecord) {
        let end_ms = self.ends_ms.entry(compute_target_id(block)).or_default();
        *end_ms = block.expires_at_ms.unwrap_or(0).max(*end_ms);
    }

    /// Whether `target` is blocked, or the limit of values allows it.
    pub fn has_room_for(&self, target: TargetId) -> bool {
        self.ends_ms.len() < MAX_BLOCK_RECORDS || self.ends_ms.contains_key(&target)
    }

    /// Whether a block of `target` until `end_ms` at least doubles the time for which it stays blocked.
    pub fn is_due(&self, target: TargetId, end_ms: i64, now_ms: i64) -> bool {
        (self.ends_ms.get(&target)).is_none_or(|former_ms| former_ms - now_ms <= end_ms - former_ms)
    }
}
