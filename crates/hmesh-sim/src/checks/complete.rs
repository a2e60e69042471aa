//! P6: after the faults, the console lists every episode whose evidence survives under P4.

use std::collections::BTreeSet;

use hmesh_oracle::RequiredEpisode;

use super::connectivity::{find_healthy_end_ms, list_scopes};
use super::rule_changes::{get_final_index, select_required};
use super::{Run, build_surviving_oracle};
use crate::HostIndex;
use crate::timeline::{Period, RECONNECTION_MS};
use crate::workload::{
    EPOCH_MS, Entity, EventKey, describe_episode, get_identity, get_rule_kind, parse_episode,
};

/// The filter of a flooded event is on other disks after this time.
const FILTER_DELAY_MS: i64 = 5000;

pub fn find_violations(run: &Run) -> Vec<String> {
    // Without a shore site, a vessel's own nodes must list its episodes.
    let listed: BTreeSet<_> = if run.topology.get_shore_sites().is_empty() {
        let served = run.history.alerts.iter();
        served
            .filter_map(|served| parse_episode(&served.alert))
            .collect()
    } else {
        run.console_episodes.clone()
    };
    let required = list_scopes(run.topology).into_iter().flat_map(|nodes| {
        let final_index = get_final_index(run.history, nodes.clone());
        select_required(
            &build_surviving_oracle(run, nodes),
            run.history,
            final_index,
        )
    });
    required
        .filter(|required| !listed.contains(&get_identity(required.episode)))
        .filter(|required| !may_expire_unlisted(run, required) && !is_in_lost_flood(run, required))
        .map(|required| {
            format!(
                "no alert for {} at {} ms, completed at {} ms by {:?}; withheld: {}, only by node: {}, needs_flood_comparison: {}",
                describe_episode(&required.episode),
                required.event_time_ms - EPOCH_MS,
                required.completed_ms,
                required.sources,
                required.needs_withheld_events,
                required.is_only_by_node,
 required.needs_flood_comparison
            )
        })
        .collect()
}

/// Whether the episode has two sources only by node, and is dated within a flood whose withheld events are lost,
/// and whose filters may not tell them from others.
fn is_in_lost_flood(run: &Run, required: &RequiredEpisode<Entity>) -> bool {
    let key = (
        get_rule_kind(required.episode.rule),
        required.episode.entity.0,
    );
    required.is_only_by_node
        && run.iter_submissions(key).any(|index| {
            let submission = &run.history.submissions[index];
            run.may_be_withheld(index, key)
                && (run.history).is_disk_lost(submission.host, submission.sent_ms, i64::MAX)
                && may_lack_filters(run, submission.host, key)
                && (submission.events.iter()).any(|event| {
                    event.get_key() == key && EPOCH_MS + event.time_ms >= required.event_time_ms
                })
        })
}

/// Iterates over the indexes of the submissions in which `origin` may have withheld events of `key`.
fn iter_flood<'a>(
    run: &'a Run,
    origin: HostIndex,
    key: EventKey,
) -> impl Iterator<Item = usize> + 'a {
    (run.iter_submissions(key)).filter(move |index| {
        run.history.submissions[*index].host == origin && run.may_be_withheld(*index, key)
    })
}

/// Whether a filter of the flood of `key` at `origin` may be missing, or may have only the base budget.
fn may_lack_filters(run: &Run, origin: HostIndex, key: EventKey) -> bool {
    let history = run.history;
    let peers = Vec::from_iter(
        run.topology
            .get_peers(origin)
            .filter(|peer| *peer != origin),
    );
    peers.is_empty()
        || iter_flood(run, origin, key).any(|index| {
            let sent_ms = history.submissions[index].sent_ms;
            let has_failed = |&peer: &HostIndex| {
                let is_available = |period: &Period| period.hosts[peer].is_healthy && period.is_same_side(origin, peer);
                history.is_disk_lost(peer, sent_ms, i64::MAX)
                    || history.timeline.find_end_ms(sent_ms - RECONNECTION_MS, is_available) < i64::MAX
            };
            let has_earlier_alert = (run.iter_verdicts()).any(|served| {
                served.time_ms <= sent_ms + FILTER_DELAY_MS
                    && parse_episode(&served.alert).is_some_and(|episode| {
 iter_flood(run, origin, (get_rule_kind(episode.rule), episode.entity.0)).next().is_some()
})
            });
            !run.survivals[index]
                || history.may_be_void(origin, sent_ms, i64::MAX)
                // A crash loses the events that no filter has yet.
                || history.timeline.find_end_ms(sent_ms, |period| period.hosts[origin].is_healthy) <= sent_ms + FILTER_DELAY_MS
                || peers.iter().any(has_failed)
                || has_earlier_alert
        })
}

/// Whether the episode may have expired before its first deadline that the console's last disk saw.
pub(super) fn may_expire_unlisted(run: &Run, required: &RequiredEpisode<Entity>) -> bool {
    let (history, console) = (run.history, run.topology.get_console());
    let losses = history.disk_losses.iter().filter(|loss| loss.1 == console);
    // A command can change which episodes exist, and which verdicts are valid.
    let start_ms = (losses.map(|loss| loss.0))
        .chain(history.commands.iter().map(|record| record.time_ms))
        .fold(required.completed_ms, i64::max);
    let deadline_ms =
        find_healthy_end_ms(run.topology, history, console, start_ms, run.convergence_ms);
    let deadline_ms = deadline_ms.unwrap_or(i64::MAX).min(history.end_ms);
    (run.expiry).may_have_expired(required.event_time_ms - EPOCH_MS, deadline_ms)
}
