//! P4: a healthy node acknowledges promptly, and what it acknowledged stays in the scores.
//!
//! During a run, a ready node's score must include what the node itself acknowledged. At the end,
//! it must include all surviving events of its site. A node may refuse the query at `end_ms`, but
//! not the retry. A score that claims to be complete must include them at any time.

use std::ops::Range;

use super::survival::may_need_corrupt_chunk;
use super::{Run, build_oracle, iter_copies};
use crate::HostIndex;
use crate::history::{ScoreReply, Submission};
use crate::timeline::Period;
use crate::workload::EPOCH_MS;

const ACKNOWLEDGEMENT_MS: i64 = 250;
/// A site may refuse events this long after its archives have room again.
const NOTICE_MS: i64 = 30_000;
/// A complete score may lack the events that other nodes have acknowledged this recently.
const PROPAGATION_MS: i64 = 5000;
const BURST_EVENTS: usize = 4096;
const BUSY_EVENTS: usize = 64;

/// Whether the peers of a node may be behind: after a burst, or if it is busy while its site has a fault.
fn may_throttle(run: &Run, submission: &Submission) -> bool {
    let Submission { host, sent_ms, .. } = *submission;
    let count_events = |duration_ms: i64| {
        let recent = (run.history.submissions.iter()).filter(|other| {
            other.host == host && (sent_ms - duration_ms..=sent_ms).contains(&other.sent_ms)
        });
        recent.map(|other| other.events.len()).sum::<usize>()
    };
    let has_fault = (run.topology.get_peers(host)).any(|peer| {
        run.history
            .timeline
            .find_disconnection_ms(host, peer, sent_ms)
            <= sent_ms
    });
    count_events(2000) >= BURST_EVENTS || has_fault && count_events(NOTICE_MS) >= BUSY_EVENTS
}

/// Whether the process of `host` stutters or is slow at one of `times_ms`, or may still have a queue.
fn is_slow(run: &Run, host: HostIndex, times_ms: Range<i64>) -> bool {
    (run.history.slow_periods.iter()).any(|(_, slow_host, period_ms)| {
        *slow_host == host
            && period_ms.start <= times_ms.end
            && times_ms.start <= period_ms.end.saturating_add(NOTICE_MS)
    })
}

pub fn find_violations(run: &Run) -> Vec<String> {
    let mut violations = Vec::new();
    for submission in &run.history.submissions {
        let (host, sent_ms) = (submission.host, submission.sent_ms);
        let deadline_ms = sent_ms + ACKNOWLEDGEMENT_MS;
        let is_healthy = run
            .history
            .timeline
            .find_disconnection_ms(host, host, sent_ms)
            > deadline_ms
            && !is_slow(run, host, sent_ms..deadline_ms);
        let has_room = |period: &Period| {
            let mut peers = run.topology.get_peers(host);
            peers.all(|peer| !period.hosts[peer].is_over_budget)
        };
        let may_refuse = submission.is_site_full
            && (run
                .history
                .timeline
                .find_end_ms(sent_ms - NOTICE_MS, has_room))
                <= sent_ms;
        if is_healthy
            && !may_refuse
            && !(submission.is_throttled && may_throttle(run, submission))
            && submission
                .acknowledged_ms
                .is_none_or(|time_ms| time_ms > deadline_ms)
        {
            violations.push(format!(
                "host {host} acknowledged the request of {sent_ms} ms at {:?}",
                submission.acknowledged_ms
            ));
        }
    }
    let replies = run.history.scores.iter();
    for reply in
        replies.filter(|reply| !(run.history).may_be_void(reply.host, reply.time_ms, reply.time_ms))
    {
        let ScoreReply {
            host,
            time_ms,
            event,
            score,
            ..
        } = *reply;
        let (lowest, highest) = compute_score_bounds(run, reply);
        let is_valid = match score {
            _ if run.expiry.may_have_expired(event.time_ms, time_ms) => score <= Some(highest),
            Some(score) => (lowest..=highest).contains(&score),
            None => time_ms <= run.history.end_ms,
        };
        if !is_valid {
            violations.push(format!("host {host} had score {score:?} at {time_ms} ms, expected {lowest} to {highest}, for {event:?}"));
        }
    }
    violations
}

/// Returns the scores of the events that `reply` must count and may count.
fn compute_score_bounds(run: &Run, reply: &ScoreReply) -> (f64, f64) {
    let ScoreReply {
        host,
        time_ms,
        event,
        ..
    } = *reply;
    let mut copies = Vec::new();
    for index in run.iter_submissions(event.get_key()) {
        let submission = &run.history.submissions[index];
        if submission.sent_ms <= time_ms && run.topology.get_peers(host).contains(&submission.host)
        {
            let is_on_own_disk = submission.host == host
                && submission.acknowledged_ms.is_some_and(|acknowledged_ms| {
                    acknowledged_ms < time_ms
                        && !run.history.is_disk_lost(host, submission.sent_ms, time_ms)
                });
            let is_claimed = reply.is_complete
                && (submission.acknowledged_ms)
                    .is_some_and(|acknowledged_ms| acknowledged_ms + PROPAGATION_MS < time_ms);
            let is_required = is_on_own_disk
                || (time_ms >= run.history.end_ms || is_claimed) && run.survivals[index];
            for (event_index, mut copy) in iter_copies(submission, is_required).enumerate() {
                if copy.event.get_key() != event.get_key() {
                    continue;
                }
                if !is_on_own_disk
                    && may_need_corrupt_chunk(run.topology, run.history, submission, event_index)
                {
                    copy.acknowledged_ms = None;
                }
                copies.push(copy);
            }
        }
    }
    let entity = event.get_entity(run.topology, host);
    build_oracle(run.topology, copies.into_iter())
        .get_score_range(
            event.rule as usize,
            &entity,
            EPOCH_MS + event.time_ms,
            |_| true,
        )
        .into_inner()
}
