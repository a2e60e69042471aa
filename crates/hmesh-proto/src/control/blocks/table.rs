//! The blocks in force, as a function of the held records.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;
use std::sync::Arc;

use hmesh_api::SharedAnnotation;
use hmesh_verdict::alert::Alert;

use ipnet::IpNet;

use super::{
    BlockList, BlockRecord, Exemptions, canonicalize_block_value, compute_log_end_id, parse_network,
};
use crate::log::{LogId, Position};

/// What [`BlockTable::new`] needs. It is cheap to collect, so that another thread can do the work.
pub struct BlockSnapshot {
    /// Differs whenever the table may.
    pub version: u64,
    /// The valid records, without the commands that have expired, oldest first.
    pub records: Vec<Arc<BlockRecord>>,
    /// Expired and voided block commands, whose values a firewall may still have.
    pub ended_records: Vec<Arc<BlockRecord>>,
    /// The addresses of the verdicts that cause no block under the pack and the revocations in use.
    pub lifted_addresses: Vec<Arc<str>>,
    /// The ends of the fleet's response logs.
    pub response_ends: Vec<Position>,
    /// The site whose blocks count.
    pub site_name: String,
    /// Their `never_block` list also lifts earlier blocks.
    pub rules: Arc<hmesh_correlate::RuleSet>,
    /// No automatic block may cover these.
    pub fleet_addresses: BTreeSet<IpAddr>,
    /// The mutes and marks that may suppress automatic blocks.
    pub annotations: Vec<Arc<SharedAnnotation>>,
}

impl BlockSnapshot {
    /// Returns the lowest issue time that follows every record with a value of the canonical `list`.
    pub fn find_min_issue_ms(&self, list: &BlockList) -> Option<i64> {
        let shares_value = |other: &BlockList| {
            let [shorter, longer] = match other.values.len() < list.values.len() {
                true => [other, list],
                false => [list, other],
            };
            (shorter.values.iter()).any(|value| longer.values.binary_search(value).is_ok())
        };
        (self.records.iter())
            .rfind(|record| record.list.field == list.field && shares_value(&record.list))
            .map(|record| record.issued_at_ms.saturating_add(1))
    }
}

/// The issue time of the last unblock of each field and value.
pub struct Unblocks<'a>(HashMap<(&'a str, &'a str), i64>);

impl<'a> Unblocks<'a> {
    /// `records` are in order of their issue times.
    pub fn new(records: &'a [Arc<BlockRecord>]) -> Self {
        let unblocks = (records.iter()).filter(|record| record.expires_at_ms.is_none());
        Self(HashMap::from_iter(unblocks.flat_map(|record| {
            (record.list.values.iter())
                .map(|value| ((&*record.list.field, &**value), record.issued_at_ms))
        })))
    }

    /// Whether `value` of `block` has an unblock that was issued no earlier.
    pub fn has_ended(&self, block: &BlockRecord, value: &str) -> bool {
        self.0.get(&(&*block.list.field, value)) >= Some(&block.issued_at_ms)
    }
}

/// The records that a site has, according to its [`hmesh_api::Health::block_ids`].
pub struct ReportedRecords<'a> {
    sorted_ids: &'a [u32],
    /// The number of entries that it has of each response log.
    log_lengths: HashMap<LogId, u64>,
}

impl<'a> ReportedRecords<'a> {
    /// `log_ends` is the result of [`BlockTable::index_log_ends`].
    pub fn new(sorted_ids: &'a [u32], log_ends: &HashMap<u32, (LogId, u64)>) -> Self {
        let log_lengths = sorted_ids.iter().filter_map(|id| log_ends.get(id).copied());
        Self {
            sorted_ids,
            log_lengths: log_lengths.collect(),
        }
    }

    /// Whether the site has `record`, or for an automatic block any verdict of its episode.
    pub fn has_record(&self, record: &BlockRecord) -> bool {
        self.sorted_ids.binary_search(&record.id).is_ok()
            || (record.copies.iter())
                .any(|copy| self.log_lengths.get(&copy.log) > Some(&copy.sequence))
    }
}

/// A value, and the record that blocks it longest.
type Block = (Box<str>, Arc<BlockRecord>);

/// The blocks of one site.
#[derive(Default)]
pub struct BlockTable {
    /// By field, sorted by value.
    blocks: BTreeMap<String, Vec<Block>>,
    /// The records of the snapshot.
    pub records: Vec<Arc<BlockRecord>>,
    /// See [`BlockSnapshot::ended_records`].
    pub ended_records: Vec<Arc<BlockRecord>>,
    /// See [`BlockSnapshot::lifted_addresses`].
    pub lifted_addresses: Vec<Arc<str>>,
    response_ends: Vec<Position>,
    /// The ids of the automatic blocks among them that an annotation or an exemption suppresses.
    pub suppressed_ids: BTreeSet<u32>,
    /// The annotations of the snapshot.
    pub annotations: Vec<Arc<SharedAnnotation>>,
    exemptions: Exemptions,
}

impl BlockTable {
    /// `is_suppressed` applies the snapshot's annotations to an alert. No clock enters the table.
    pub fn new(snapshot: BlockSnapshot, is_suppressed: impl Fn(&Alert) -> bool) -> Self {
        let unblocks = Unblocks::new(&snapshot.records);
        let never_block = snapshot.rules.pack().get_never_block();
        let exemptions = Exemptions::new(never_block, [].into_iter());
        // No server has compared an automatic block with the fleet's addresses.
        let automatic_exemptions =
            Exemptions::new(never_block, snapshot.fleet_addresses.into_iter());
        let (mut blocks, mut suppressed_ids) = (BTreeMap::<_, Vec<Block>>::new(), BTreeSet::new());
        for record in &snapshot.records {
            if let Some(alert) = &record.alert
                && (is_suppressed(alert)
                    || (record.list.values.iter())
                        .any(|value| automatic_exemptions.check_value(value).is_err()))
            {
                suppressed_ids.insert(record.id);
                continue;
            }
            if record.expires_at_ms.is_none() || !record.applies_to(&snapshot.site_name) {
                continue;
            }
            let field = &record.list.field;
            // The server that accepted the record has checked its values, but may be compromised.
            let values = record.list.values.iter().filter(|value| {
                !unblocks.has_ended(record, value)
                    && canonicalize_block_value(field, value).as_ref() == Ok(value)
                    && exemptions.check_value(value).is_ok()
            });
            (blocks.entry(field.clone()).or_default())
                .extend(values.map(|value| (value.as_str().into(), record.clone())));
        }
        for entries in blocks.values_mut() {
            entries.sort_by(|(left, left_record), (right, right_record)| {
                (left, right_record.expires_at_ms).cmp(&(right, left_record.expires_at_ms))
            });
            entries.dedup_by(|later, earlier| later.0 == earlier.0);
        }
        let records = snapshot.records;
        Self {
            blocks,
            records,
            ended_records: snapshot.ended_records,
            lifted_addresses: snapshot.lifted_addresses,
            response_ends: snapshot.response_ends,
            suppressed_ids,
            annotations: snapshot.annotations,
            exemptions,
        }
    }

    /// Returns why the table omits every block of the canonical `value`, if it does.
    pub fn find_exemption(&self, value: &str) -> Option<String> {
        self.exemptions.check_value(value).err()
    }

    /// Returns the log and the length that each id of a response log's end stands for in a site's report.
    pub fn index_log_ends(&self) -> HashMap<u32, (LogId, u64)> {
        let lengths = (self.response_ends.iter())
            .flat_map(|end| (1..=end.sequence).map(|length| (end.log, length)));
        lengths
            .map(|(log, length)| (compute_log_end_id(log, length), (log, length)))
            .collect()
    }

    /// Returns the blocked networks, of any site, that contain a value of the canonical `list` and are not in it.
    pub fn list_covering_networks(&self, list: &BlockList, unix_ms: i64) -> BTreeSet<&str> {
        let unblocks = Unblocks::new(&self.records);
        let mut networks = HashMap::new();
        for record in (self.records.iter()).filter(|record| {
            record.list.field == list.field
                && record.expires_at_ms > Some(unix_ms)
                && !self.suppressed_ids.contains(&record.id)
        }) {
            let values = record.list.values.iter().filter(|value| {
                value.contains('/')
                    && !unblocks.has_ended(record, value)
                    && list.values.binary_search(value).is_err()
            });
            networks
                .extend(values.filter_map(|value| Some((parse_network(value)?, value.as_str()))));
        }
        let values = list.values.iter().filter(|_| !networks.is_empty());
        (values.flat_map(|value| std::iter::successors(parse_network(value), IpNet::supernet)))
            .filter_map(|network| networks.get(&network).copied())
            .collect()
    }

    /// Iterates over the fields that may have blocks.
    pub fn iter_fields(&self) -> impl Iterator<Item = &str> {
        self.blocks.keys().map(String::as_str)
    }

    /// Iterates over the values of `field` that are blocked at `unix_ms`, in order.
    pub fn iter_blocks(
        &self,
        field: &str,
        unix_ms: i64,
    ) -> impl Iterator<Item = (&str, &BlockRecord)> + use<'_> {
        (self.blocks.get(field).into_iter().flatten())
            .filter(move |(_, record)| record.expires_at_ms > Some(unix_ms))
            .map(|(value, record)| (&**value, &**record))
    }

    /// Returns the record that blocks the canonical `value` at `unix_ms`.
    pub fn find_block(&self, field: &str, value: &str, unix_ms: i64) -> Option<&BlockRecord> {
        let entries = self.blocks.get(field)?;
        let index = (entries.binary_search_by(|(other, _)| (**other).cmp(value))).ok()?;
        Some(&*entries[index].1).filter(|record| record.expires_at_ms > Some(unix_ms))
    }
}
