//! Automatic blocks: each has a verified alert, connected hosts end with the same ones, and none
//! outlasts an unblock. Shared annotations reach their whole audience, and no other vessel.

use std::ops::Range;

use hmesh_proto::Alert;

use super::Run;
use super::connectivity::list_scopes;
use crate::history::{CommandRecord, FinalResponses};
use crate::responses::RESPONDING_RULES;
use crate::workload::{EPOCH_MS, EventKey, get_rule_kind, parse_episode};
use crate::{Command, HostIndex};

/// The time in which a console copies a verdict whose decider has not, and the copy spreads.
const COPY_DELAY_MS: i64 = 20_000;

pub fn find_violations(run: &Run) -> Vec<String> {
    let results = list_scopes(run.topology).into_iter().flat_map(|hosts| {
        [
            check_blocks(run, &hosts),
            check_required_blocks(run, &hosts),
            check_annotations(run, &hosts),
        ]
    });
    results.filter_map(Result::err).collect()
}

/// Returns the blocked entity of `alert`, the only site of a site-local one, and the end of its block.
fn find_block(alert: &Alert) -> Option<(EventKey, Option<usize>, i64)> {
    let episode = parse_episode(alert)?;
    let rule = get_rule_kind(episode.rule);
    let (_, duration_ms) = RESPONDING_RULES.iter().find(|(other, _)| *other == rule)?;
    Some((
        (rule, episode.entity.0),
        episode.entity.1,
        alert.event_time.0 + duration_ms,
    ))
}

fn iter_unblocks<'a>(run: &'a Run, key: EventKey) -> impl Iterator<Item = &'a CommandRecord> {
    run.history.commands.iter().filter(move |record| {
        matches!(record.command, Command::UnblockEntity { rule, entity } if (rule, entity) == key)
    })
}

/// A vessel that has used its budget exchanges no response logs with the shore.
fn is_metered(run: &Run, host: HostIndex) -> bool {
    host != run.topology.get_console()
        && run
            .topology
            .metered_vessels
            .contains(&run.topology.get_site(host))
}

fn is_in_site(run: &Run, host: HostIndex, site: Option<usize>) -> bool {
    site.is_none_or(|site| run.topology.get_site_hosts(site).contains(&host))
}

fn iter_hosts<'a>(
    run: &'a Run,
    hosts: &Range<HostIndex>,
) -> impl Iterator<Item = (HostIndex, &'a FinalResponses)> + use<'a> {
    (run.history.final_responses.range(hosts.clone())).map(|(host, responses)| (*host, responses))
}

/// Fails if a host that should have the block of `alert` lacks it, or one as long.
fn check_spread(
    run: &Run,
    hosts: &Range<HostIndex>,
    alert: &Alert,
    holder: Option<HostIndex>,
) -> Result<(), String> {
    let Some((key, site, end_ms)) = find_block(alert) else {
        return Ok(());
    };
    let first_served = run.history.alerts.iter().find(|served| {
        (&served.alert.id, served.alert.event_time) == (&alert.id, alert.event_time)
            && served.host == run.topology.get_console()
    });
    if first_served.is_some_and(|served| served.time_ms > run.history.end_ms - COPY_DELAY_MS) {
        return Ok(());
    }
    for (host, responses) in iter_hosts(run, hosts) {
        if !is_metered(run, host)
            && is_in_site(run, host, site)
            && responses
                .blocks
                .get(&key)
                .is_none_or(|block| block.end_ms < end_ms)
        {
            return Err(format!(
                "host {host} lacks the block of {key:?} until {end_ms}, which {holder:?} has"
            ));
        }
    }
    Ok(())
}

fn check_blocks(run: &Run, hosts: &Range<HostIndex>) -> Result<(), String> {
    let history = run.history;
    for (host, responses) in iter_hosts(run, hosts) {
        if !responses.is_served {
            return Err(format!("host {host} still awaits the automatic blocks"));
        }
        for (&key, block) in &responses.blocks {
            let mut alerts = history.alerts.iter().map(|served| &served.alert);
            let cause = alerts.find(|alert| {
                alert.id == block.alert_id
                    && alert.verified
                    && find_block(alert).is_some_and(|(other, site, end_ms)| {
                        (other, end_ms) == (key, block.end_ms) && is_in_site(run, host, site)
                    })
            });
            let Some(alert) = cause else {
                return Err(format!(
                    "host {host} blocks {key:?} without a verified alert"
                ));
            };
            let has_ended = iter_unblocks(run, key).any(|record| {
                record.is_acknowledged
                    && hosts.contains(&record.server)
                    && !history.is_disk_lost(record.server, record.time_ms, i64::MAX)
                    && EPOCH_MS + record.time_ms >= alert.window.start.0
            });
            if has_ended {
                return Err(format!("host {host} blocks {key:?} after its unblock"));
            }
            if !is_metered(run, host) {
                check_spread(run, hosts, alert, Some(host))?;
            }
        }
    }
    Ok(())
}

/// An alert that the console lists needs its block, if a node could verify it and no key is revoked.
fn check_required_blocks(run: &Run, hosts: &Range<HostIndex>) -> Result<(), String> {
    let (history, console) = (run.history, run.topology.get_console());
    let is_verified_on_node = |alert: &Alert| {
        (history.alerts.iter()).any(|served| {
            served.host != console
                && served.alert.verified
                && (&served.alert.id, served.alert.detected_at) == (&alert.id, alert.detected_at)
        })
    };
    let is_required = |alert: &&Alert| {
        alert.verified
            && !alert.revoked
            && hosts.contains(&console)
            && find_block(alert).is_some_and(|(key, _, end_ms)| {
                end_ms > EPOCH_MS + history.end_ms && iter_unblocks(run, key).next().is_none()
            })
            && is_verified_on_node(alert)
    };
    (history.iter_console_alerts().filter(is_required))
        .try_for_each(|alert| check_spread(run, hosts, alert, None))
}

fn check_annotations(run: &Run, hosts: &Range<HostIndex>) -> Result<(), String> {
    let (topology, console) = (run.topology, run.topology.get_console());
    for (index, record) in run.history.commands.iter().enumerate() {
        let Command::Annotate { vessel } = record.command else {
            continue;
        };
        let is_audience = |host| host == console || is_in_site(run, host, vessel);
        // Each metered vessel is a side of its own.
        let get_side = |host| is_metered(run, host).then(|| topology.get_site(host));
        let iter_holders = || {
            iter_hosts(run, hosts)
                .filter(|(_, responses)| responses.annotation_indexes.contains(&index))
        };
        for (host, responses) in iter_hosts(run, hosts) {
            let is_held = responses.annotation_indexes.contains(&index);
            let is_required = is_audience(host)
                && iter_holders()
                    .any(|(holder, _)| is_audience(holder) && get_side(holder) == get_side(host));
            if is_required && !is_held {
                return Err(format!(
                    "host {host} lacks the annotation of command {index}"
                ));
            } else if is_held && !is_audience(host) && topology.is_on_vessel(host) {
                return Err(format!(
                    "host {host} has another vessel's annotation of command {index}"
                ));
            }
        }
    }
    Ok(())
}
