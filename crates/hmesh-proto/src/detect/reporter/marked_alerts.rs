//! The alerts that a console has marked as single-source, and the alerts that follow others.
//!
//! The evidence of a marked alert is no evidence of an episode. So a follower that needs it is marked too, and is
//! checked again whenever the mark of an alert that it follows changes.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::Episode;

use super::recheck_schedule::{AlertKey, MAX_ALERTS, RecheckSchedule};
use crate::context::Context;

const STATE_NAME: &str = "marked-alerts";

pub type AlertId = [u8; 16];
/// For each marked alert, the end of its window and the name of its single source.
pub type Marks = BTreeMap<AlertId, (i64, String)>;

#[derive(Default)]
pub struct MarkedAlerts {
    /// The content of [`STATE_NAME`], once it is loaded.
    marks: Option<Marks>,
    /// The alerts that each checked verdict follows.
    followers: BTreeMap<AlertKey, BTreeSet<AlertId>>,
}

impl MarkedAlerts {
    pub fn load_marks(&mut self, context: &mut Context) -> &mut Marks {
        (self.marks).get_or_insert_with(|| context.load_state(STATE_NAME))
    }

    pub fn add_follower(
        &mut self,
        schedule: &RecheckSchedule,
        follower: AlertKey,
        followed_ids: BTreeSet<AlertId>,
    ) {
        self.followers.insert(follower, followed_ids);
        if self.followers.len() > 2 * MAX_ALERTS {
            (self.followers).retain(|follower, _| schedule.has_alert(follower));
        }
    }

    /// Records the single source of `episode`, or with `None` that it has two. A change makes its followers in
    /// `schedule` due.
    pub fn set_mark(
        &mut self,
        context: &mut Context,
        schedule: &mut RecheckSchedule,
        episode: &Episode,
        node: Option<String>,
    ) {
        let (id, marks) = (episode.get_id(), self.load_marks(context));
        if marks.contains_key(&id) == node.is_some() {
            return;
        }
        // A follower's evidence is older than its window by up to a horizon.
        let start_ms = (context.logs.get_retention_start_ms()) - context.logs.history.horizon_ms;
        marks.retain(|other, (end_ms, _)| *other != id && *end_ms > start_ms);
        marks.extend(node.map(|node| (id, (episode.get_time_range().end, node))));
        context.store_state(STATE_NAME, marks);
        for (follower, followed_ids) in &self.followers {
            if followed_ids.contains(&id) {
                schedule.add_extra_check(*follower, context.clock_ms);
            }
        }
    }
}
