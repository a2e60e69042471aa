//! Blocks: connected hosts end with the same ones, none is lost, and none comes back.

use std::collections::BTreeSet;
use std::ops::Range;

use super::Run;
use super::connectivity::list_scopes;
use crate::history::CommandRecord;
use crate::{Command, HostIndex};

pub fn find_violations(run: &Run) -> Vec<String> {
    let scopes = list_scopes(run.topology).into_iter();
    scopes
        .filter_map(|hosts| check_scope(run, hosts).err())
        .collect()
}

fn check_scope(run: &Run, hosts: Range<HostIndex>) -> Result<(), String> {
    let history = run.history;
    let is_durable = |record: &CommandRecord| {
        record.is_acknowledged
            && hosts.contains(&record.server)
            && !history.is_disk_lost(record.server, record.time_ms, i64::MAX)
    };
    let iter_later_unblocks = |index: usize, blocked_user: u8| {
        history.commands[index..].iter().filter(move |record| {
            matches!(record.command, Command::Block { user, duration_ms: None, .. } if user == blocked_user)
        })
    };
    let final_blocks = || history.final_block_indexes.range(hosts.clone());
    let listed: BTreeSet<_> = final_blocks().flat_map(|(_, indexes)| indexes).collect();
    for (index, record) in history.commands.iter().enumerate() {
        let Command::Block {
            user,
            duration_ms: Some(duration_ms),
            site,
        } = record.command
        else {
            continue;
        };
        let end_ms = record.time_ms + duration_ms;
        let has_ended =
            end_ms <= history.end_ms || iter_later_unblocks(index, user).any(is_durable);
        let is_required = listed.contains(&index)
            || is_durable(record) && iter_later_unblocks(index, user).next().is_none();
        // A host lists only the longest block of a user.
        let is_as_long = |other: &usize| {
            let other = &history.commands[*other];
            matches!(other.command, Command::Block { user: other_user, duration_ms: Some(other_ms), .. }
                if other_user == user && other.time_ms + other_ms >= end_ms)
        };
        for (host, indexes) in final_blocks() {
            let applies = !has_ended
                && site.is_none_or(|site| run.topology.get_site_hosts(site).contains(host));
            if indexes.contains(&index) && !applies {
                return Err(format!("host {host} has the block of command {index}"));
            } else if applies && is_required && !indexes.iter().any(is_as_long) {
                return Err(format!("host {host} lacks the block of command {index}"));
            }
        }
    }
    Ok(())
}
