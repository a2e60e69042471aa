//! Rule packs: every host ends with the newest valid one, `retroactive` is right, and which episodes
//! a sequence of packs requires.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hmesh_oracle::{Episode, Oracle, RequiredEpisode};
use hmesh_proto::Alert;

use super::Run;
use super::connectivity::{find_healthy_end_ms, find_known_ms, list_scopes};
use crate::history::{CommandRecord, History, ServedAlert};
use crate::workload::{
    EPOCH_MS, Entity, describe_episode, get_identity, get_rule_kind, parse_versioned_episode,
};
use crate::{Command, HostIndex, Pack, RevokedKey, RuleKind, Topology};

pub fn find_violations(run: &Run) -> Vec<String> {
    let scopes = list_scopes(run.topology).into_iter();
    let alerts = run.history.iter_console_alerts();
    let mut ids = BTreeSet::new();
    let first_alerts = (run.history.alerts.iter()).filter(|served| ids.insert(&served.alert.id));
    (scopes.filter_map(|hosts| check_final_pack(run, hosts).err()))
        .chain(alerts.filter_map(|alert| check_retroactivity(run, alert)))
        .chain(first_alerts.filter_map(|served| check_decision_time(run, served)))
        .collect()
}

/// Returns the index of the publication that the first healthy one of `hosts` has at the end.
pub fn get_final_index(history: &History, hosts: Range<HostIndex>) -> usize {
    let mut indexes = history.final_publication_indexes.range(hosts);
    indexes.next().map_or(0, |(_, index)| *index)
}

/// Iterates over the revocations of the key that signed the pack of `record`, each with whether it
/// was to void the key's history.
fn iter_revocations<'a>(
    history: &'a History,
    record: &'a CommandRecord,
) -> impl Iterator<Item = (&'a CommandRecord, bool)> {
    (history.commands.iter()).filter_map(|other| match (record.command, other.command) {
        (
            Command::PublishRules {
                is_revocable: true, ..
            },
            Command::Revoke {
                key: RevokedKey::Operator,
                is_history_void,
            },
        ) => Some((other, is_history_void)),
        _ => None,
    })
}

/// Whether a pack of a revoked operator had the rule with the oracle's `rule_index`, in another form
/// than the first pack. A renamed detection rule changes the form of every correlation.
pub fn may_be_void_rule(history: &History, rule_index: usize) -> bool {
    history.iter_publications().any(|(_, pack, record)| {
        pack != Pack::default()
            && pack.find_rule_index(get_rule_kind(rule_index)) == Some(rule_index)
            && iter_revocations(history, record).next().is_some()
    })
}

/// Whether a pack with the rule of the oracle's `rule_index` was published by `time_ms`, and was lost
/// with its server's disk before it reached a surviving one.
pub fn may_be_lost_rule(run: &Run, rule_index: usize, time_ms: i64) -> bool {
    let history = run.history;
    let final_index = get_final_index(history, run.topology.get_hosts());
    history.iter_publications().any(|(index, pack, record)| {
        index > final_index
            && record.time_ms <= time_ms
            && pack.find_rule_index(get_rule_kind(rule_index)) == Some(rule_index)
            && history.is_disk_lost(record.server, time_ms, i64::MAX)
    })
}

fn check_final_pack(run: &Run, hosts: Range<HostIndex>) -> Result<(), String> {
    let history = run.history;
    let final_index = get_final_index(history, hosts.clone());
    let mut indexes = history.final_publication_indexes.range(hosts.clone());
    if let Some((host, index)) = indexes.find(|(_, index)| **index != final_index) {
        return Err(format!(
            "host {host} ends with pack {index}, and another with {final_index}"
        ));
    }
    let is_durable = |record: &CommandRecord| {
        record.is_acknowledged
            && hosts.contains(&record.server)
            && !history.is_disk_lost(record.server, record.time_ms, i64::MAX)
    };
    for (index, _, record) in history.iter_publications() {
        let is_retained = iter_revocations(history, record).all(|(revocation, is_history_void)| {
            !is_history_void && revocation.server_publication_index == index
        });
        if index > final_index && is_retained && is_durable(record) {
            return Err(format!(
                "the hosts end with pack {final_index}, although {index} is newer"
            ));
        }
        let revocations = Vec::from_iter(iter_revocations(history, record));
        let is_void = revocations
            .iter()
            .any(|(revocation, is_history_void)| *is_history_void && is_durable(revocation))
            || revocations
                .iter()
                .any(|(revocation, _)| is_durable(revocation))
                && (revocations.iter()).all(|(revocation, _)| revocation.time_ms < record.time_ms);
        if index == final_index && is_void {
            return Err(format!(
                "the hosts end with pack {index} of a revoked operator"
            ));
        }
    }
    Ok(())
}

/// An alert is retroactive if its time precedes the change to its version of the rule, unless a node
/// acknowledged one of its events under that pack or a later one.
fn check_retroactivity(run: &Run, alert: &Alert) -> Option<String> {
    let episode = parse_versioned_episode(alert)?;
    let (rule, time_ms) = (get_rule_kind(episode.rule), alert.event_time.0 - EPOCH_MS);
    let has_version = |pack: Pack| pack.find_rule_index(rule) == Some(episode.rule);
    let publications = &run.history.publications;
    let mut changes = (run.history.iter_publications()).filter(|(_, pack, record)| {
        has_version(*pack) && !has_version(publications[record.server_publication_index].pack)
    });
    let is_permitted = if alert.retroactive {
        changes.any(|(_, _, record)| time_ms < record.time_ms)
    } else {
        let newest_index = (run.iter_submissions((rule, episode.entity.0)))
            .map(|index| run.history.submissions[index].publication_index)
            .max();
        has_version(Pack::default())
            || changes
                .any(|(index, _, record)| record.time_ms <= time_ms || Some(index) <= newest_index)
    };
    let (name, retroactive) = (describe_episode(&episode), alert.retroactive);
    (!is_permitted).then(|| format!("{name} at {time_ms} ms has retroactive: {retroactive}"))
}

/// No restart, wipe or handoff changes which earlier episodes alert. So none appears once the fleet has
/// converged after the last command and the key's last event.
fn check_decision_time(run: &Run, served: &ServedAlert) -> Option<String> {
    let episode = parse_versioned_episode(&served.alert).filter(|_| served.alert.retroactive)?;
    let start_ms = (run.iter_submissions((get_rule_kind(episode.rule), episode.entity.0)))
        .map(|index| run.history.submissions[index].sent_ms)
        .chain(run.history.commands.iter().map(|record| record.time_ms))
        .max()?;
    let console = run.topology.get_console();
    let converged_ms = find_healthy_end_ms(
        run.topology,
        run.history,
        console,
        start_ms,
        run.convergence_ms,
    )?;
    let name = describe_episode(&episode);
    (served.time_ms > converged_ms).then(|| {
        format!(
            "{name} first alerts at {} ms, after the convergence at {converged_ms} ms",
            served.time_ms
        )
    })
}

/// Returns the last pack, and the time from which every host must have it.
pub fn find_stable_pack(topology: &Topology, history: &History) -> Option<(Pack, i64)> {
    let Some((index, pack, record)) = history.iter_publications().next_back() else {
        return Some((Pack::default(), i64::MIN));
    };
    let is_final = (history.final_publication_indexes.values()).all(|other| *other == index);
    Some((
        pack,
        find_known_ms(topology, history, record).filter(|_| is_final)?,
    ))
}

/// Returns the episodes that are required once the publication `final_index` is in force.
///
/// A cut-off server may continue an older pack than the last one, so "the previous pack" has two
/// meanings. An episode must be required under both.
pub fn select_required(
    oracle: &Oracle<Entity>,
    history: &History,
    final_index: usize,
) -> Vec<RequiredEpisode<Entity>> {
    let mut required = oracle.find_required_episodes();
    let episodes = Vec::from_iter(required.iter().map(|required| required.episode));
    let mut by_time = Vec::from_iter(
        (history.iter_publications()).map(|(_, pack, record)| (record.time_ms, pack)),
    );
    // Nobody knows when a pack returns whose successor was lost or undone.
    by_time.push((i64::MAX, history.publications[final_index].pack));
    let mut by_descent = Vec::new();
    let mut publication = &history.publications[final_index];
    while let Some(record) = publication
        .command_index
        .map(|index| &history.commands[index])
    {
        by_descent.insert(0, (record.time_ms, publication.pack));
        publication = &history.publications[record.server_publication_index];
    }
    let mut later_episodes = BTreeMap::new();
    let mut is_later = |episode: &Episode<Entity>, time_ms: i64| {
        let list_later = || {
            let later = oracle.find_required_episodes_after(EPOCH_MS.saturating_add(time_ms));
            BTreeSet::from_iter(later.into_iter().map(|required| required.episode))
        };
        (later_episodes.entry(time_ms).or_insert_with(list_later)).contains(episode)
    };
    let final_pack = history.publications[final_index].pack;
    for packs in [by_time, by_descent] {
        let identities = BTreeSet::from_iter(
            (RuleKind::ALL.into_iter())
                .flat_map(|rule| follow_packs(rule, &episodes, &packs, &mut is_later)),
        );
        required.retain(|&RequiredEpisode { episode, .. }| {
            final_pack.find_rule_index(get_rule_kind(episode.rule)) == Some(episode.rule)
                && identities.contains(&get_identity(episode))
        });
    }
    required
}

/// Returns the identities of those `episodes` of `rule` that are required after `packs`. Each change
/// keeps those that follow it, and those that both versions have. A rule that returns unchanged is
/// evaluated for the time of its absence too.
fn follow_packs(
    rule: RuleKind,
    episodes: &[Episode<Entity>],
    packs: &[(i64, Pack)],
    is_later: &mut impl FnMut(&Episode<Entity>, i64) -> bool,
) -> BTreeSet<Episode<Entity>> {
    let iter_version =
        |index| (episodes.iter().copied()).filter(move |episode| Some(episode.rule) == index);
    let mut version = Pack::default().find_rule_index(rule);
    let mut identities = BTreeSet::from_iter(iter_version(version).map(get_identity));
    for &(time_ms, pack) in packs {
        let next = pack.find_rule_index(rule).or(version);
        if std::mem::replace(&mut version, next) != next {
            identities = iter_version(next)
                .filter(|episode| {
                    identities.contains(&get_identity(*episode)) || is_later(episode, time_ms)
                })
                .map(get_identity)
                .collect();
        }
    }
    identities
}
