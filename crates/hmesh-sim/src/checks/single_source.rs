//! An alert whose second source was a copy is marked `single_source` once the original is known, and
//! no alert with two sources is.

use std::collections::BTreeMap;

use hmesh_alerts::StoredAlert;
use hmesh_oracle::{Delivery, Episode, Violation};

use super::connectivity::find_healthy_end_ms;
use super::{Run, TIMELY_MS, build_surviving_oracle};
use crate::workload::{
    EPOCH_MS, Entity, describe_episode, get_host, get_rule_kind, parse_versioned_episode,
};

pub fn find_violations(run: &Run) -> Vec<String> {
    let (history, console) = (run.history, run.topology.get_console());
    let oracle = build_surviving_oracle(run, run.topology.get_nodes());
    let required = oracle.find_required_episodes().into_iter();
    let completions_ms =
        BTreeMap::from_iter(required.map(|required| (required.episode, required.completed_ms)));
    // Another time of the window may have two sources, even if no alert is required for it.
    let may_exist = |episode: &Episode<Entity>| {
        let key = (get_rule_kind(episode.rule), episode.entity.0);
        let events =
            (run.iter_submissions(key)).flat_map(|index| &history.submissions[index].events);
        events.filter(|event| event.get_key() == key).any(|event| {
            let claims = hmesh_oracle::Alert {
                episode: *episode,
                event_time_ms: EPOCH_MS + event.time_ms,
                score: 0.0,
                detected_ms: i64::MAX,
            };
            run.oracle.check_alert(&claims, |_| true).is_ok()
        })
    };
    let find_converged_ms = |start_ms| {
        find_healthy_end_ms(run.topology, history, console, start_ms, run.convergence_ms)
    };
    let check_alert = |stored: &StoredAlert| {
        let (alert, episode) = (&stored.alert, parse_versioned_episode(&stored.alert)?);
        let name = describe_episode(&episode);
        if let Some(&marked_ms) = history.single_source_marks_ms.get(&alert.id) {
            // The console may not yet reach the events that make it an episode.
            let known_ms = find_converged_ms(*completions_ms.get(&episode)?)?;
            return (known_ms < marked_ms)
                .then(|| format!("{name} has two sources, but is marked at {marked_ms} ms"));
        }
        let mut served = history.alerts.iter().rev();
        let listed_ms = served
            .clone()
            .find(|served| served.alert.id == alert.id)?
            .time_ms;
        let (_, decided_ms) = run.find_decision(served.find(|served| {
            served.alert.id == alert.id && served.alert.detected_by == alert.detected_by
        })?)?;
        let claims = hmesh_oracle::Alert {
            episode,
            event_time_ms: alert.event_time.0,
            score: 0.0,
            // Every copy from before the decision counts as known.
            detected_ms: decided_ms + TIMELY_MS,
        };
        let result = oracle.check_alert(&claims, |_: &Delivery| true);
        // The mark is due when that node returns, which a revoked or retired one never does.
        let is_enrolled = |node| history.find_exclusion_ms(get_host(node)) == i64::MAX;
        let is_due = matches!(result, Err(Violation::SingleSource(node)) if is_enrolled(node))
            && alert.verified
            && !alert.revoked
            && listed_ms + run.convergence_ms < history.end_ms
            && !(run.expiry).may_have_expired(alert.event_time.0 - EPOCH_MS, history.end_ms)
            && !may_exist(&episode);
        is_due.then(|| format!("{name} has one source, but is not marked"))
    };
    history
        .console_alerts
        .iter()
        .filter_map(check_alert)
        .collect()
}
