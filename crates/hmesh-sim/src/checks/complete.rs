//! P6: after the faults, the console lists every episode whose evidence survives under P4.

use std::collections::BTreeSet;

use hmesh_oracle::{Episode, Oracle, RequiredEpisode};

use super::survival::may_need_corrupt_chunk;
use super::{Run, build_oracle, iter_copies};
use crate::RuleKind;
use crate::workload::{
    EPOCH_MS, Entity, describe_episode, get_identity, get_rule_kind, parse_episode,
};

pub fn find_violations(run: &Run) -> Vec<String> {
    // Without a shore site, each vessel is on its own, and its nodes must list its episodes.
    let has_shore = !run.topology.get_shore_sites().is_empty();
    let (scopes, listed): (Vec<_>, BTreeSet<_>) = if has_shore {
        (vec![run.topology.get_nodes()], run.console_episodes.clone())
    } else {
        let served = run
            .history
            .alerts
            .iter()
            .filter_map(|served| parse_episode(&served.alert));
        (
            run.topology
                .get_sites()
                .map(|site| run.topology.get_site_hosts(site))
                .collect(),
            served.collect(),
        )
    };
    let required = scopes.into_iter().flat_map(|nodes| {
        let submissions = (run.history.submissions.iter().enumerate())
            .filter(|(_, submission)| nodes.contains(&submission.host));
        let copies = submissions.flat_map(|(submission_index, submission)| {
            // What a flooded node withholds is on its own disk alone.
            let is_origin_lost =
                run.history
                    .is_disk_lost(submission.host, submission.sent_ms, i64::MAX);
            iter_copies(submission, run.survivals[submission_index])
                .enumerate()
                .map(move |(index, mut copy)| {
                    if is_origin_lost && run.may_be_withheld(submission_index, copy.event.get_key())
                        || may_need_corrupt_chunk(run.topology, run.history, submission, index)
                    {
                        copy.acknowledged_ms = None;
                    }
                    copy
                })
        });
        select_required(
            &build_oracle(run.topology, copies),
            run.history.published_ms,
        )
    });
    required
        .filter(|required| !listed.contains(&get_identity(required.episode)))
        .map(|required| {
            format!(
                "no alert for {} at {} ms, completed at {} ms by {:?}; withheld: {}, only by node: {}",
                describe_episode(&required.episode),
                required.event_time_ms - EPOCH_MS,
                required.completed_ms,
                required.sources,
                required.needs_withheld_events,
                required.is_only_by_node
            )
        })
        .collect()
}

/// Returns the episodes of the newest pack that follow its publication, or that both packs have.
fn select_required(
    oracle: &Oracle<Entity>,
    published_ms: Option<i64>,
) -> Vec<RequiredEpisode<Entity>> {
    let is_in_first_pack = |episode: Episode<Entity>| {
        episode.rule < RuleKind::ALL.len() && episode.rule != RuleKind::Published as usize
    };
    let mut required = oracle.find_required_episodes();
    let episodes = required.iter().map(|required| required.episode);
    let first_episodes = BTreeSet::from_iter(episodes.filter(|episode| is_in_first_pack(*episode)));
    let Some(published_ms) = published_ms else {
        required.retain(|required| first_episodes.contains(&required.episode));
        return required;
    };
    let later = oracle.find_required_episodes_after(EPOCH_MS + published_ms);
    let later_episodes = BTreeSet::from_iter(later.iter().map(|required| required.episode));
    required.retain(|&RequiredEpisode { episode, .. }| {
        episode.rule == get_rule_kind(episode.rule).get_second_index()
            && (later_episodes.contains(&episode)
                || first_episodes.contains(&get_identity(episode)))
    });
    required
}
