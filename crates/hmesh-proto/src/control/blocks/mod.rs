//! Blocks: control records that tell firewalls which values to refuse, until an absolute time.
//!
//! Issue times order a block and an unblock of one value. A new record is issued after every one of
//! its values that its server holds, so a wrong clock cannot reverse two commands that one server has seen. A record is
//! deleted once it can no longer matter. Its values stay on the disk until a client asks for blocks.

mod table;
mod value;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use hmesh_api::MAX_BLOCK_RECORDS;
use hmesh_identity::Role;
use hmesh_verdict::alert::{Alert, Timestamp};
use serde::{Deserialize, Serialize};

pub use self::table::{BlockSnapshot, BlockTable, ReportedRecords, Unblocks};
pub(super) use self::value::Exemptions;
pub use self::value::{canonicalize_block_field, canonicalize_block_value, parse_network};
use super::revocation::iter_valid_records;
use super::{Control, ControlCommand, ControlEntry, ControlError, read_entry};
use crate::context::{Context, MAX_CLOCK_SKEW_MS};
use crate::encoding::compute_hash;
use crate::log::{LogId, MAX_CONTROL_BYTES, Position};
use crate::timing::DAY_MS;

/// An unblock is kept this long, so it outlasts every block that it ends.
pub(super) const MAX_DURATION_DAYS: i64 = 366;
const MAX_NOTE_CHARACTERS: usize = 200;

/// The values that a block or an unblock names.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BlockList {
    /// In canonical form, like `values`.
    pub field: String,
    /// Sorted and distinct.
    pub values: Vec<String>,
    /// The console's user who gave the command. It is empty in an operator's.
    pub user: String,
    /// Why, in that person's words.
    pub reason: String,
}

impl BlockList {
    /// Brings `field` and `values` into canonical form.
    pub fn new<'a>(
        field: &str,
        values: impl IntoIterator<Item = &'a str>,
    ) -> Result<Self, ControlError> {
        let field = canonicalize_block_field(field).map_err(ControlError::InvalidBlock)?;
        let values = (values.into_iter()).map(|value| canonicalize_block_value(&field, value));
        let mut values: Vec<_> =
            (values.collect::<Result<_, _>>()).map_err(ControlError::InvalidBlock)?;
        values.sort_unstable();
        values.dedup();
        Ok(Self {
            field,
            values,
            ..Self::default()
        })
    }
}

/// A held block or unblock, or an automatic block.
#[derive(Clone, Debug)]
pub struct BlockRecord {
    /// What [`hmesh_api::Health::block_ids`] lists.
    pub id: u32,
    /// Its values.
    pub list: BlockList,
    /// The signer, after the user if there is one.
    pub created_by: String,
    /// Orders the records.
    pub issued_at_ms: i64,
    /// `None` for an unblock.
    pub expires_at_ms: Option<i64>,
    /// The sites in which it is in force. Empty means all.
    pub site_names: Vec<String>,
    /// For an automatic block, the id, rule, entity and times of its alert.
    pub alert: Option<Box<Alert>>,
    /// For an automatic block, the entries of the response logs that have a verdict of its episode.
    pub copies: Vec<Position>,
}

impl BlockRecord {
    /// Returns the event time of an automatic block's alert.
    pub fn get_event_time_ms(&self) -> Option<i64> {
        self.alert.as_ref().map(|alert| alert.event_time.0)
    }

    /// Whether it is in force in the site `site_name`.
    pub fn applies_to(&self, site_name: &str) -> bool {
        self.site_names.is_empty() || self.site_names.iter().any(|name| name == site_name)
    }
}

fn compute_block_id(log: LogId) -> u32 {
    compute_hash(&log) as u32
}

/// Returns what [`hmesh_api::Health::block_ids`] lists for a site that has `entry_count` entries of a response log.
pub(super) fn compute_log_end_id(log: LogId, entry_count: u64) -> u32 {
    compute_hash(&(log, entry_count)) as u32
}

/// Returns the time after which a block, an unblock or a renewal has no effect.
fn find_end_ms(command: &ControlCommand, issued_at_ms: i64) -> Option<i64> {
    let max_ms = issued_at_ms.saturating_add(MAX_DURATION_DAYS * DAY_MS);
    match command {
        ControlCommand::Block { expires_at_ms, .. } => Some(max_ms.min(*expires_at_ms)),
        ControlCommand::Unblock(_) => Some(max_ms),
        ControlCommand::Renew(renewal) => Some(renewal.expires_ms),
        _ => None,
    }
}

/// Whether what has no effect after `end_ms` is to be deleted. Whole days make the peers' hashes change
/// together, once a day.
pub(super) fn is_past_deletion(context: &Context, end_ms: i64) -> bool {
    (context.logs.history.confirmed_ms)
        .is_some_and(|confirmed_ms| end_ms / DAY_MS + 1 < confirmed_ms / DAY_MS)
}

pub(super) fn is_obsolete(context: &Context, command: &ControlCommand, issued_at_ms: i64) -> bool {
    find_end_ms(command, issued_at_ms).is_some_and(|end_ms| is_past_deletion(context, end_ms))
}

/// Iterates over the addresses of this site's members, and of the other sites' seeds and servers.
pub(super) fn iter_fleet_addresses(context: &Context) -> impl Iterator<Item = IpAddr> {
    let members = (context.membership.list_members()).map(|(_, (_, address))| address);
    let contacts = context.directory.sites.values().flat_map(|site| {
        let servers = site.servers.iter().map(|(_, address)| address);
        site.contacts.iter().chain(servers).copied()
    });
    members.chain(contacts).map(|address| address.ip())
}

fn check_block(
    context: &Context,
    list: &BlockList,
    expires_at_ms: i64,
    site_names: &[String],
) -> Result<(), String> {
    let now_ms = context.unix_ms.saturating_sub(context.clock_error_ms);
    if !(1..=MAX_DURATION_DAYS * DAY_MS).contains(&expires_at_ms.saturating_sub(now_ms)) {
        return Err(format!(
            "it would end at {}, but must end within {MAX_DURATION_DAYS} days after the server's time, {}",
            Timestamp(expires_at_ms),
            Timestamp(now_ms)
        ));
    }
    let sites = || context.directory.sites.values();
    if let Some(name) =
        (site_names.iter()).find(|name| sites().all(|site| site.config.name != **name))
    {
        return Err(format!("this server knows no site {name:?}"));
    }
    let addresses = iter_fleet_addresses(context);
    let exemptions = Exemptions::new(context.rules.pack().get_never_block(), addresses);
    (list.values.iter()).try_for_each(|value| exemptions.check_value(value))
}

impl Control {
    fn iter_block_logs<'a>(&'a self, context: &'a Context) -> impl Iterator<Item = LogId> + 'a {
        iter_valid_records(&self.records, &context.logs.trust)
            .filter(|(_, record)| record.command.is_about_blocks())
            .map(|(log, _)| log)
    }

    /// Iterates over the valid unblocks, and the valid blocks that have not expired.
    fn iter_current_logs<'a>(&'a self, context: &'a Context) -> impl Iterator<Item = LogId> + 'a {
        self.iter_block_logs(context).filter(|log| {
            let record = &self.records[log];
            find_end_ms(&record.command, record.issued_at_ms) > Some(context.get_fleet_time_ms())
        })
    }

    /// Returns the lowest issue time that follows every held block and unblock.
    pub fn find_min_block_issue_ms(&self, context: &Context) -> Option<i64> {
        (self.iter_block_logs(context))
            .map(|log| self.records[&log].issued_at_ms.saturating_add(1))
            .max()
    }

    /// Checks a command that a client has submitted here, if it is a block or an unblock.
    pub(super) fn check_submitted_block(
        &self,
        context: &Context,
        entry: &ControlEntry,
        min_issue_ms: Option<i64>,
    ) -> Result<(), ControlError> {
        let refuse = |reason| Err(ControlError::InvalidBlock(reason));
        let list = match &entry.command {
            ControlCommand::Block {
                list,
                expires_at_ms,
                site_names,
            } => {
                check_block(context, list, *expires_at_ms, site_names).or_else(refuse)?;
                let blocks = (self.iter_current_logs(context)).filter(|log| {
                    matches!(self.records[log].command, ControlCommand::Block { .. })
                });
                if blocks.count() >= MAX_BLOCK_RECORDS {
                    return refuse(format!(
                        "the fleet has {MAX_BLOCK_RECORDS} block commands that have not expired, which is the limit; one command can name many values"
                    ));
                }
                list
            }
            ControlCommand::Unblock(list) => list,
            _ => return Ok(()),
        };
        let canonical = BlockList::new(&list.field, list.values.iter().map(String::as_str))?;
        if list.values.is_empty()
            || (&list.field, &list.values) != (&canonical.field, &canonical.values)
        {
            return refuse("it needs at least one value, and all in canonical form".to_owned());
        }
        let note_length = list.user.chars().count().max(list.reason.chars().count());
        if note_length > MAX_NOTE_CHARACTERS {
            return refuse(format!(
                "the reason has {note_length} characters, and the limit is {MAX_NOTE_CHARACTERS}"
            ));
        }
        let now_ms = context.unix_ms.saturating_sub(context.clock_error_ms);
        if entry.issued_at_ms.abs_diff(now_ms) > MAX_CLOCK_SKEW_MS as u64
            && !(now_ms..=min_issue_ms.unwrap_or(now_ms)).contains(&entry.issued_at_ms)
        {
            return refuse(format!(
                "it is dated {}, but the server's time is {}; check both clocks",
                Timestamp(entry.issued_at_ms),
                Timestamp(now_ms)
            ));
        }
        Ok(())
    }

    /// Returns the [`BlockRecord::id`] of each valid record that has not expired.
    pub fn list_block_ids(&self, context: &Context) -> Vec<u32> {
        self.iter_current_logs(context)
            .map(compute_block_id)
            .collect()
    }

    /// Selects the expired and voided blocks that a firewall may still have: the small ones, and of the
    /// large ones those that end last, up to the size of one command.
    fn select_ended_logs(&self, current_logs: &BTreeSet<LogId>, now_ms: i64) -> Vec<LogId> {
        let mut ended =
            Vec::from_iter(
                self.records
                    .iter()
                    .filter_map(|(log, record)| match record.command {
                        ControlCommand::Block { expires_at_ms, .. }
                            if !current_logs.contains(log) =>
                        {
                            Some((Reverse(expires_at_ms.min(now_ms)), *log, record))
                        }
                        _ => None,
                    }),
            );
        ended.sort_unstable_by_key(|(end_ms, log, _)| (*end_ms, *log));
        let mut byte_count = 0;
        ended.retain(|(.., record)| {
            byte_count += usize::from(record.is_large()) * record.byte_count;
            !record.is_large() || byte_count <= MAX_CONTROL_BYTES
        });
        ended.into_iter().map(|(_, log, _)| log).collect()
    }

    /// Returns the record in `log` with its values, which stay in memory.
    fn load_block(&mut self, context: &mut Context, log: LogId) -> Option<Arc<BlockRecord>> {
        let held = self.records.get_mut(&log)?;
        if held.block.is_none() {
            let command = read_entry(context, log)?.command;
            let end_ms = find_end_ms(&command, held.issued_at_ms);
            let (list, expires_at_ms, site_names) = match command {
                ControlCommand::Block {
                    list, site_names, ..
                } => (list, end_ms, site_names),
                ControlCommand::Unblock(list) => (list, None, Vec::new()),
                _ => return None,
            };
            held.block = Some(Arc::new(BlockRecord {
                id: compute_block_id(log),
                created_by: match held.signer.role {
                    Role::Console => format!("{} at {}", list.user, held.signer.name),
                    _ => held.signer.name.clone(),
                },
                list,
                issued_at_ms: held.issued_at_ms,
                expires_at_ms,
                site_names,
                alert: None,
                copies: Vec::new(),
            }));
        }
        held.block.clone()
    }

    /// Returns the valid records, or `None` if one cannot be read. Frees the values of the others.
    pub fn read_blocks(&mut self, context: &mut Context) -> Option<BlockSnapshot> {
        let logs = BTreeSet::from_iter(self.iter_current_logs(context));
        let ended_logs =
            BTreeSet::from_iter(self.select_ended_logs(&logs, context.get_fleet_time_ms()));
        for (log, record) in &mut self.records {
            (record.block).take_if(|_| !logs.contains(log) && !ended_logs.contains(log));
        }
        let records = logs.iter().map(|log| self.load_block(context, *log));
        let mut records = records.collect::<Option<Vec<_>>>()?;
        records.sort_by_key(|record| record.issued_at_ms);
        let ended_records = (ended_logs.iter()).filter_map(|log| self.load_block(context, *log));
        Some(BlockSnapshot {
            ended_records: ended_records.collect(),
            version: compute_hash(&(logs, ended_logs, context.rules.version())),
            records,
            site_name: context.identity.site_name.clone(),
            rules: context.rules.clone(),
            fleet_addresses: BTreeSet::new(),
            annotations: Vec::new(),
            lifted_addresses: Vec::new(),
            response_ends: Vec::new(),
        })
    }

    pub(super) fn delete_obsolete_blocks(&mut self, context: &mut Context) {
        self.records.retain(|log, record| {
            let is_kept = !is_obsolete(context, &record.command, record.issued_at_ms);
            if !is_kept {
                context.logs.remove_log(*log);
                self.transfers.retry_skipped_records();
            }
            is_kept
        });
    }
}
