//! The mutes and single-source marks that keep an alert from causing a block.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hmesh_api::SharedAnnotation;
use hmesh_identity::Role;
use hmesh_verdict::alert::Alert;

use crate::annotation::{Action, Annotation};
use crate::incident::Entity;
use crate::store::annotations::compute_id;
use crate::store::mutes::is_muted;

/// What the fleet's shared annotations say in one site.
#[derive(Default)]
pub struct Suppressions {
    /// The oldest is first, as in a store.
    mutes: BTreeMap<Entity, Vec<Annotation>>,
    marked_ids: BTreeSet<String>,
    cleared_ids: BTreeSet<String>,
}

impl Suppressions {
    /// A node's mute counts only in its own site, so that no node can disable another site's blocks.
    pub fn new(annotations: &[Arc<SharedAnnotation>], site_name: &str) -> Self {
        let mut parsed = Vec::from_iter(annotations.iter().filter_map(|shared| {
            let annotation: Annotation = serde_json::from_slice(&shared.payload).ok()?;
            let is_own_mute = shared.signer.site_name == site_name
                && matches!(annotation.action, Action::Mute { .. });
            (shared.signer.role == Role::Console || is_own_mute)
                .then(|| (compute_id(&shared.payload), annotation))
        }));
        parsed.sort_by_key(|(id, annotation)| (annotation.time, *id));
        let mut suppressions = Self::default();
        for (_, annotation) in parsed {
            match &annotation.action {
                Action::Mute { entity, .. } => {
                    (suppressions.mutes.entry(entity.clone()).or_default()).push(annotation)
                }
                Action::MarkSingleSource { .. } => {
                    suppressions.marked_ids.insert(annotation.alert_id);
                }
                Action::ClearSingleSource => {
                    suppressions.cleared_ids.insert(annotation.alert_id);
                }
                _ => {}
            }
        }
        suppressions
    }

    /// Whether `alert` is muted, or has one source.
    pub fn covers_alert(&self, alert: &Alert) -> bool {
        self.marked_ids.contains(&alert.id) && !self.cleared_ids.contains(&alert.id)
            || (self.mutes.get(&alert.entity)).is_some_and(|mutes| is_muted(mutes, alert))
    }
}
