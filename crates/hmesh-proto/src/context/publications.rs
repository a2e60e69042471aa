//! When rule packs were published, and which events were acknowledged after a rule's change.
//!
//! A publication is identified by its *date*, which its publisher's clock supplied. If that is wrong, its
//! *time* comes from the process that supplies the pack, so an outage in between does not change it.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_correlate::{Rule, RuleSet, RuleSource};
use hmesh_rules::RenameHistory;

use super::Context;
use crate::wire::PublicationTimes;

/// How far clocks may differ before a publication's date counts as wrong.
pub const MAX_CLOCK_SKEW_MS: i64 = 60_000;
/// A rule that returns within this time is evaluated for its absence too. After a longer one, that
/// would raise many old alerts.
pub const MAX_ROLLBACK_DELAY_MS: i64 = 3 * 86_400_000;

const TIMES_STATE: &str = "publication-arrivals";
const KNOWN_TIMES_STATE: &str = "publication-known-times";

#[derive(Default)]
pub struct Publications {
    /// The time of each publication whose date is wrong, by date.
    times_ms: BTreeMap<i64, i64>,
    /// The dates whose time is known. The other times are estimated from the pack's arrival.
    known_dates_ms: BTreeSet<i64>,
    /// The wall clock's offset from the uptime when this run recorded each time, by date.
    wall_offsets_ms: BTreeMap<i64, i64>,
    /// The dates in the lineages of all held packs.
    held_dates_ms: BTreeSet<i64>,
    /// For the id of each held pack, the dates of the last changes of its correlations.
    changes_by_pack: BTreeMap<u32, BTreeSet<i64>>,
    /// For the original name of each correlation that was removed, the dates of the held packs that lack it.
    absent_dates_ms: BTreeMap<String, BTreeSet<i64>>,
    /// For the id of each held pack that lacks a removed correlation, its date.
    dates_by_pack: BTreeMap<u32, i64>,
}

/// The consecutive publications between the removal of a rule and its return.
pub struct Absence<'a> {
    /// Their dates, starting with that of the removal. Never empty.
    pub dates_ms: &'a [i64],
    /// Whether the rule returned within [`MAX_ROLLBACK_DELAY_MS`].
    pub is_rolled_back: bool,
}

impl Publications {
    pub fn load(context: &mut Context) -> Self {
        Self {
            times_ms: context.load_state(TIMES_STATE),
            known_dates_ms: context.load_state(KNOWN_TIMES_STATE),
            ..Self::default()
        }
    }

    /// Registers the held pack `sources`, whose lineage is `history`.
    pub fn insert_pack(&mut self, sources: &[RuleSource], history: &RenameHistory) {
        self.held_dates_ms.extend(history.iter_publications());
        let changes_ms = history.iter_last_changes().collect();
        let pack_id = RuleSet::compute_pack_id(sources);
        self.changes_by_pack.insert(pack_id, changes_ms);
        for (name, date_ms) in history.iter_removed_correlations() {
            (self.absent_dates_ms.entry(name.to_owned()).or_default()).insert(date_ms);
            self.dates_by_pack.insert(pack_id, date_ms);
        }
    }

    /// Whether the held pack `pack_id` is dated `since_ms` or later, and `rule` had been removed from it.
    pub fn is_rule_absent(&self, rule: &Rule, pack_id: u32, since_ms: i64) -> bool {
        (self.dates_by_pack.get(&pack_id))
            .zip(self.absent_dates_ms.get(&rule.definition().original_name))
            .is_some_and(|(date_ms, absent_ms)| *date_ms >= since_ms && absent_ms.contains(date_ms))
    }

    /// Returns the absences of `rule` from the packs that `rules` descend from, oldest first.
    pub fn list_absences<'a>(&self, rules: &'a RuleSet, rule: &Rule) -> Vec<Absence<'a>> {
        let Some(absent_ms) = self.absent_dates_ms.get(&rule.definition().original_name) else {
            return Vec::new();
        };
        (rules.pack().get_publications_ms())
            .split_inclusive(|date_ms| !absent_ms.contains(date_ms))
            .filter_map(|run| {
                let (returned_ms, dates_ms) = run.split_last()?;
                let duration_ms = returned_ms.saturating_sub(*dates_ms.first()?);
                Some(Absence {
                    dates_ms,
                    is_rolled_back: duration_ms <= MAX_ROLLBACK_DELAY_MS,
                })
            })
            .collect()
    }

    /// Whether the pack `pack_id` is held.
    pub fn has_pack(&self, pack_id: u32) -> bool {
        self.changes_by_pack.contains_key(&pack_id)
    }

    /// Whether the pack `pack_id` has a correlation that last changed at the date `changed_ms`.
    pub fn has_change(&self, pack_id: u32, changed_ms: i64) -> bool {
        (self.changes_by_pack.get(&pack_id)).is_some_and(|dates_ms| dates_ms.contains(&changed_ms))
    }

    /// Returns the known or estimated time of each publication whose date is wrong, by date.
    pub fn get_times(&self) -> &BTreeMap<i64, i64> {
        &self.times_ms
    }

    /// Returns the time of the publication with `date_ms`, if it is known to differ from that date.
    pub fn get_known_time(&self, date_ms: i64) -> Option<i64> {
        (self.times_ms.get(&date_ms).copied()).filter(|_| self.known_dates_ms.contains(&date_ms))
    }
}

impl PublicationTimes {
    /// Returns the time of the publication with `date_ms` by a clock that showed `requested_ms` at the
    /// request, or `None` if the sender does not know it. So a delay in transit makes it no later.
    fn convert_time(&self, date_ms: i64, requested_ms: i64) -> Option<i64> {
        let sender_ms = self.times_ms.get(&date_ms).copied().unwrap_or(date_ms);
        if sender_ms > self.unix_ms.saturating_add(MAX_CLOCK_SKEW_MS) {
            return None;
        }
        // A smaller difference may be the request's time in transit.
        let offset_ms = Some(requested_ms.saturating_sub(self.unix_ms))
            .filter(|offset_ms| offset_ms.saturating_abs() > MAX_CLOCK_SKEW_MS);
        let converted_ms = sender_ms.saturating_add(offset_ms.unwrap_or(0));
        // The sender's clock may have stepped either way since the publication. A later time can
        // suppress alerts, so a difference of two clocks yields one only if that confirms the date.
        Some(
            if sender_ms > requested_ms.saturating_add(MAX_CLOCK_SKEW_MS) {
                converted_ms
            } else if converted_ms.abs_diff(date_ms) <= MAX_CLOCK_SKEW_MS as u64 {
                sender_ms.max(date_ms)
            } else {
                sender_ms
            },
        )
    }
}

impl Context {
    /// Returns the earlier of the wall clock and the median of the peers' clocks, because this
    /// process may share a publisher's clock.
    fn get_publication_clock_ms(&self) -> i64 {
        self.unix_ms.saturating_sub(self.clock_error_ms.max(0))
    }

    /// Returns what a peer needs to know the time of the packs that it fetches from this process.
    pub fn describe_publication_times(&self) -> PublicationTimes {
        let unix_ms = self.get_publication_clock_ms();
        let mut times_ms = self.publications.times_ms.clone();
        times_ms.retain(|date_ms, time_ms| {
            self.publications.known_dates_ms.contains(date_ms) && *time_ms <= unix_ms.max(*date_ms)
        });
        PublicationTimes { unix_ms, times_ms }
    }

    /// Records the times of the new publications of the pack `sources`, which an operator has submitted here.
    pub fn record_submitted_pack(&mut self, sources: &[RuleSource]) {
        // Peers' clock reports lag by their time in transit, so a small error is none.
        let error_ms = Some(self.clock_error_ms)
            .filter(|error_ms| error_ms.saturating_abs() > MAX_CLOCK_SKEW_MS);
        let median_ms = self.unix_ms.saturating_sub(error_ms.unwrap_or(0));
        // This process may also share a publisher's clock that is slow.
        self.record_times(sources, |date_ms, now_ms| {
            let is_date_ahead = date_ms.saturating_sub(now_ms) > MAX_CLOCK_SKEW_MS;
            (if is_date_ahead { now_ms } else { median_ms }, true)
        });
    }

    /// Records the times of the new publications of the pack `sources`, which a peer has sent with
    /// `sender_times`, for a request at the uptime `requested_ms`. This process had all packs of other sites at `contact_ms`.
    pub fn record_fetched_pack(
        &mut self,
        sources: &[RuleSource],
        sender_times: Option<&PublicationTimes>,
        requested_ms: i64,
        contact_ms: Option<i64>,
    ) {
        let elapsed_ms = self.clock.get_uptime_ms() - requested_ms;
        self.record_times(sources, |date_ms, now_ms| {
            match sender_times.and_then(|times| times.convert_time(date_ms, now_ms - elapsed_ms)) {
                Some(time_ms) => (time_ms.min(now_ms), true),
                None if date_ms.saturating_sub(now_ms) > MAX_CLOCK_SKEW_MS => {
                    (contact_ms.unwrap_or(now_ms).min(now_ms), false)
                }
                None => (date_ms, false),
            }
        });
    }

    /// `find_time` maps a date and the present to a time, and whether that is known.
    fn record_times(
        &mut self,
        sources: &[RuleSource],
        find_time: impl Fn(i64, i64) -> (i64, bool),
    ) {
        let now_ms = self.get_publication_clock_ms();
        let wall_offset_ms = self.unix_ms - self.clock.get_uptime_ms();
        let publications = &mut self.publications;
        let former_count = publications.times_ms.len();
        for date_ms in RenameHistory::read(sources).iter_publications() {
            let (time_ms, is_known) = find_time(date_ms, now_ms);
            if publications.held_dates_ms.insert(date_ms)
                && date_ms.abs_diff(time_ms) > MAX_CLOCK_SKEW_MS as u64
                && !publications.times_ms.contains_key(&date_ms)
            {
                publications.times_ms.insert(date_ms, time_ms);
                (publications.known_dates_ms).extend(is_known.then_some(date_ms));
                publications.wall_offsets_ms.insert(date_ms, wall_offset_ms);
            }
        }
        if publications.times_ms.len() > former_count {
            self.store_publication_times();
        }
    }

    /// Removes the time of each publication whose date differed only because the wall clock was wrong
    /// until a step.
    pub fn remove_confirmed_dates(&mut self) {
        let wall_offset_ms = self.unix_ms - self.clock.get_uptime_ms();
        let Publications {
            times_ms,
            known_dates_ms,
            wall_offsets_ms,
            ..
        } = &mut self.publications;
        let former_count = times_ms.len();
        for (date_ms, _) in wall_offsets_ms
            .extract_if(.., |date_ms, offset_ms| {
                let stepped_ms = times_ms[date_ms].saturating_add(wall_offset_ms - *offset_ms);
                stepped_ms.abs_diff(*date_ms) <= MAX_CLOCK_SKEW_MS as u64
            })
            .collect::<Vec<_>>()
        {
            times_ms.remove(&date_ms);
            known_dates_ms.remove(&date_ms);
        }
        if times_ms.len() < former_count {
            self.store_publication_times();
        }
    }

    fn store_publication_times(&mut self) {
        self.store_state(TIMES_STATE, &self.publications.times_ms.clone());
        self.store_state(KNOWN_TIMES_STATE, &self.publications.known_dates_ms.clone());
    }
}
