//! P5: an episode has one id wherever it is decided, and every alert that a surviving disk holds
//! reaches the console. The alert store lists each id once.

use std::collections::{BTreeMap, BTreeSet};

use super::Run;
use crate::workload::parse_episode;

pub fn find_violations(run: &Run) -> Vec<String> {
    let mut violations = Vec::new();
    let (mut ids, mut episodes) = (BTreeMap::new(), BTreeMap::new());
    let verified = run
        .history
        .iter_console_alerts()
        .filter(|alert| alert.verified);
    let mut accounted_ids: BTreeSet<_> = verified.map(|alert| &alert.id).collect();
    for served in &run.history.alerts {
        let (id, episode) = (&served.alert.id, parse_episode(&served.alert));
        if *ids.entry(episode).or_insert(id) != id
            || *episodes.entry(id).or_insert(episode) != episode
        {
            violations.push(format!(
                "{episode:?} and id {id} do not correspond one to one"
            ));
        }
        let can_reach_console = !run.topology.get_shore_sites().is_empty();
        if can_reach_console
            && !run
                .history
                .is_disk_lost(served.host, served.time_ms, i64::MAX)
            && accounted_ids.insert(id)
        {
            violations.push(format!(
                "host {} served {episode:?} at {} ms, but the console has no verified alert",
                served.host, served.time_ms
            ));
        }
    }
    violations
}
