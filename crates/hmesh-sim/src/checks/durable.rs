//! P4: a healthy node acknowledges promptly, and what it acknowledged stays in the scores.
//!
//! During a run, a ready node's score must include what the node itself acknowledged. At the end,
//! it must include all surviving events of its site. A node may refuse the query at `end_ms`, but
//! not the retry.

use std::collections::{BTreeMap, BTreeSet};

use super::{Run, build_oracle, iter_copies};
use crate::history::ScoreReply;
use crate::workload::EPOCH_MS;

const ACKNOWLEDGEMENT_MS: i64 = 250;

pub fn find_violations(run: &Run) -> Vec<String> {
    let mut violations = Vec::new();
    let mut submissions_by_key = BTreeMap::<_, BTreeSet<usize>>::new();
    for (index, submission) in run.history.submissions.iter().enumerate() {
        let (host, sent_ms) = (submission.host, submission.sent_ms);
        let deadline_ms = sent_ms + ACKNOWLEDGEMENT_MS;
        let is_healthy = run
            .history
            .timeline
            .find_disconnection_ms(host, host, sent_ms)
            > deadline_ms;
        if is_healthy
            && submission
                .acknowledged_ms
                .is_none_or(|time_ms| time_ms > deadline_ms)
        {
            violations.push(format!(
                "host {host} acknowledged the request of {sent_ms} ms at {:?}",
                submission.acknowledged_ms
            ));
        }
        for event in &submission.events {
            submissions_by_key
                .entry((event.rule, event.entity))
                .or_default()
                .insert(index);
        }
    }
    for reply in &run.history.scores {
        let ScoreReply {
            host,
            time_ms,
            event,
            score,
        } = *reply;
        let indexes = submissions_by_key
            .entry((event.rule, event.entity))
            .or_default();
        let (lowest, highest) = compute_score_bounds(run, reply, indexes);
        let is_valid = match score {
            Some(score) => (lowest * (1.0 - 1e-6)..=highest * (1.0 + 1e-9)).contains(&score),
            None => time_ms <= run.history.end_ms,
        };
        if !is_valid {
            violations.push(format!("host {host} had score {score:?} at {time_ms} ms, expected {lowest} to {highest}, for {event:?}"));
        }
    }
    violations
}

/// Returns the scores of the events that `reply` must count and may count. `indexes` are the
/// submissions that contain its key.
fn compute_score_bounds(run: &Run, reply: &ScoreReply, indexes: &BTreeSet<usize>) -> (f64, f64) {
    let ScoreReply {
        host,
        time_ms,
        event,
        ..
    } = *reply;
    let mut copies = Vec::new();
    for &index in indexes {
        let submission = &run.history.submissions[index];
        if submission.sent_ms <= time_ms && run.topology.get_peers(host).contains(&submission.host)
        {
            let is_on_own_disk = submission.host == host
                && submission.acknowledged_ms.is_some_and(|acknowledged_ms| {
                    acknowledged_ms < time_ms
                        && !run.history.is_disk_lost(host, submission.sent_ms, time_ms)
                });
            let is_required =
                is_on_own_disk || (time_ms >= run.history.end_ms && run.survivals[index]);
            copies.extend(
                iter_copies(submission, is_required)
                    .filter(|copy| (copy.0.rule, copy.0.entity) == (event.rule, event.entity)),
            );
        }
    }
    let compute_score = |copies: &[_]| {
        build_oracle(copies.iter().copied()).get_score(
            event.rule as usize,
            &event.entity,
            EPOCH_MS + event.time_ms,
        )
    };
    let highest = compute_score(&copies);
    copies.retain(|(_, origin, acknowledged_ms)| {
        acknowledged_ms.is_some() && !run.is_flooded(*origin, &event)
    });
    (compute_score(&copies), highest)
}
