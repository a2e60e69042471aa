//! Incidents: the alerts of one entity whose windows overlap or touch, of any rule.

use std::collections::{BTreeMap, BTreeSet};

use hmesh_api::{DescribedEvent, SiteEvidence};
use hmesh_correlate::{Correlation, RuleSet};
use hmesh_verdict::alert::{Timestamp, Window};
use serde::{Deserialize, Serialize};

use crate::StoredAlert;

/// Sigma's levels in ascending order.
pub const LEVELS: [&str; 5] = ["informational", "low", "medium", "high", "critical"];

/// The most values in each of an incident's lists. A scanner reaches every node.
pub(crate) const MAX_LIST_LENGTH: usize = 128;

/// The most unlisted values of one detection rule, and of an incident.
const MAX_UNLISTED_COUNTS: (usize, usize) = (1024, 4096);

/// The most accounts and hosts in [`Incident::successes`].
const MAX_SUCCESS_COUNT: usize = 1024;

/// The most fields in [`Incident::values`].
const MAX_FIELD_COUNT: usize = 16;
/// Longer hosts and field values are left out of an incident. It fits the longest domain name.
const MAX_VALUE_BYTES: usize = 256;
/// Far above the mesh's detection latency plus a log shipper's usual batching.
pub(crate) const LATE_THRESHOLD_MS: i64 = 60_000;

/// The `group-by` fields of a rule and their values.
pub type Entity = BTreeMap<String, String>;

/// Returns the nearest time that RFC 3339 can hold.
pub(crate) fn clamp_time(time_ms: i64) -> Timestamp {
    const YEAR_9999_MS: i64 = 253_370_764_800_000;
    Timestamp(time_ms.clamp(0, YEAR_9999_MS))
}

/// Returns the index of `level` in [`LEVELS`].
pub fn get_level_rank(level: &str) -> Option<usize> {
    LEVELS.iter().position(|known| *known == level)
}

/// The triage state of an incident.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IncidentState {
    /// Nobody is working on it.
    Open,
    /// An analyst is working on it. New alerts leave it in this state.
    Acknowledged,
    /// Resolved. A new alert, site, detection rule or success opens it again.
    Closed,
}

impl IncidentState {
    /// Returns the name that the API uses.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Acknowledged => "acknowledged",
            Self::Closed => "closed",
        }
    }
}

/// A property of some alert of an incident.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AlertFlag {
    /// It arrived more than a minute after its `event_time`. If it is older than the store, its decision did.
    Late,
    /// Its `event_time` precedes the last change of its rule.
    Retroactive,
    /// Its decider or one of its sources has been revoked.
    Revoked,
    /// One node had acknowledged all of its evidence.
    SingleSource,
}

/// Returns the flags of `stored`.
pub(crate) fn list_alert_flags(stored: &StoredAlert) -> BTreeSet<AlertFlag> {
    let delay_ms = stored.received_at.0 - stored.alert.event_time.0;
    let flags = [
        (delay_ms > LATE_THRESHOLD_MS).then_some(AlertFlag::Late),
        stored.alert.retroactive.then_some(AlertFlag::Retroactive),
        stored.alert.revoked.then_some(AlertFlag::Revoked),
        stored.single_source.then_some(AlertFlag::SingleSource),
    ];
    flags.into_iter().flatten().collect()
}

/// The events of an incident's entity in one site, whether or not an alert lists them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SiteActivity {
    /// A lower bound of their number.
    pub event_count: u64,
    /// The time of the latest event of each detection rule.
    pub last_event_times: BTreeMap<String, Timestamp>,
}

/// The values that occur in the events of an entity. Each list is bounded.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RelatedValues {
    /// The hosts that logged the events.
    pub hosts: BTreeSet<String>,
    /// The recorded values, by field, other than the entity's.
    pub values: BTreeMap<String, BTreeSet<String>>,
}

impl RelatedValues {
    pub(crate) fn add_event(
        &mut self,
        entity: &Entity,
        host: &Option<String>,
        fields: &BTreeMap<String, String>,
    ) {
        extend_list(&mut self.hosts, host);
        for (field, value) in fields
            .iter()
            .filter(|(field, _)| !entity.contains_key(*field))
        {
            self.add_values(field, [value]);
        }
    }

    fn contains(&self, value: &String) -> bool {
        self.values
            .values()
            .chain([&self.hosts])
            .any(|list| list.contains(value))
    }

    fn add_values<'a>(&mut self, field: &str, values: impl IntoIterator<Item = &'a String>) {
        if self.values.len() < MAX_FIELD_COUNT || self.values.contains_key(field) {
            extend_list(self.values.entry(field.to_owned()).or_default(), values);
        }
    }
}

/// A summary of related alerts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Incident {
    /// The first 52 bits of the id of the alert that was stored first. Under release 0.2 it was that
    /// alert's sequence, which such an incident keeps.
    pub id: i64,
    /// The id of its earliest alert, which names the incident on every server.
    pub stable_id: String,
    /// The sequence of its last alert.
    pub last_sequence: i64,
    /// The triage state.
    pub state: IncidentState,
    /// The user who works on it.
    pub assignee: Option<String>,
    /// The reason that a user gave for closing it.
    pub close_reason: Option<String>,
    /// Why it is open although a user closed it.
    pub reopen_reason: Option<String>,
    /// Whether it is closed because all its alerts are muted.
    pub muted: bool,
    /// The `group-by` fields and their values.
    pub entity: Entity,
    /// The highest level among its alerts.
    pub level: String,
    /// The title of a rule with that level.
    pub title: String,
    /// The number of alerts.
    pub alert_count: u64,
    /// The union of the alerts' windows.
    pub window: Window,
    /// The times of the events that belong to it: from a timespan before its first alert until a
    /// timespan after its last window.
    pub evidence_window: Window,
    /// The earliest `event_time`.
    pub first_event_time: Timestamp,
    /// The latest `event_time`, or `reopened_at` if that is later. It orders the list.
    pub last_event_time: Timestamp,
    /// When this server last opened it again, unless it has been closed since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reopened_at: Option<Timestamp>,
    /// The latest `received_at`.
    pub received_at: Timestamp,
    /// The flags of its alerts.
    pub flags: BTreeSet<AlertFlag>,
    /// The names of the correlation rules.
    pub rules: BTreeSet<String>,
    /// The rules' tags.
    pub tags: BTreeSet<String>,
    /// The sites that supplied evidence.
    pub sites: BTreeSet<String>,
    /// The nodes that supplied evidence.
    pub sources: BTreeSet<String>,
    /// The detection rules that the evidence matched.
    pub detection_rules: BTreeSet<String>,
    /// The first name of each of those that has been renamed.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub original_detection_rules: BTreeMap<String, String>,
    /// What else the evidence names.
    #[serde(flatten)]
    pub related: RelatedValues,
    /// The hosts and values for which those lists had no room, by detection rule. Only the search uses
    /// them. A rule with very many does not displace the one login that succeeded.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unlisted_values: BTreeMap<String, BTreeSet<String>>,
    /// The sum of the counts in `activity`. An event that two sites received counts twice.
    pub event_count: u64,
    /// The entity's events by site.
    pub activity: BTreeMap<String, SiteActivity>,
    /// The accounts and hosts against which the entity has succeeded, each with the earliest such event.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub successes: BTreeMap<String, Timestamp>,
    /// Grows when it gains a site, detection rule or success that none of its alerts shows.
    #[serde(default)]
    pub scope_revision: u64,
}

/// Describes the account and the host of an event, as keys of [`Incident::successes`].
pub(crate) fn list_targets(
    site: &str,
    host: &Option<String>,
    fields: &BTreeMap<String, String>,
) -> Vec<String> {
    let account = (fields.get("user.name")).map(|name| format!("account {name}"));
    let host = (host.as_ref()).map(|host| format!("host {host} in {site}"));
    account.into_iter().chain(host).collect()
}

fn extend_list<'a>(list: &mut BTreeSet<String>, values: impl IntoIterator<Item = &'a String>) {
    for value in values {
        if list.len() < MAX_LIST_LENGTH && value.len() <= MAX_VALUE_BYTES {
            list.insert(value.clone());
        }
    }
}

impl Incident {
    /// Returns an open incident that holds `alert` alone. The caller chooses its `id`.
    pub(crate) fn from_alert(stored: &StoredAlert) -> Self {
        let alert = &stored.alert;
        let timespan_ms = alert.window.end.0 - alert.window.start.0;
        let mut incident = Self {
            id: 0,
            stable_id: alert.id.clone(),
            last_sequence: stored.sequence,
            state: IncidentState::Open,
            assignee: None,
            close_reason: None,
            reopen_reason: None,
            muted: false,
            entity: alert.entity.clone(),
            level: alert.level.clone(),
            title: alert.title.clone(),
            alert_count: 1,
            window: alert.window,
            evidence_window: Window {
                start: clamp_time(alert.event_time.0 - timespan_ms),
                end: clamp_time(alert.window.end.0 + timespan_ms),
            },
            first_event_time: alert.event_time,
            last_event_time: alert.event_time,
            reopened_at: None,
            received_at: stored.received_at,
            flags: list_alert_flags(stored),
            rules: BTreeSet::from([alert.rule.clone()]),
            tags: BTreeSet::new(),
            sites: BTreeSet::new(),
            sources: BTreeSet::new(),
            detection_rules: BTreeSet::new(),
            original_detection_rules: BTreeMap::new(),
            related: RelatedValues::default(),
            unlisted_values: BTreeMap::new(),
            event_count: 0,
            activity: BTreeMap::new(),
            successes: BTreeMap::new(),
            scope_revision: 0,
        };
        extend_list(&mut incident.tags, &alert.tags);
        for item in &alert.evidence {
            extend_list(&mut incident.sites, [&item.site]);
            extend_list(
                &mut incident.sources,
                item.copied_by.iter().chain([&item.node]),
            );
            let rules = item.matches.iter().map(|item| &item.rule);
            extend_list(&mut incident.detection_rules, rules.chain([&item.rule]));
            incident.add_event(&item.rule, &item.host, &item.fields);
        }
        incident
    }

    fn add_event(&mut self, rule: &str, host: &Option<String>, fields: &BTreeMap<String, String>) {
        self.related.add_event(&self.entity, host, fields);
        // An account's events may have its name with a domain.
        for (field, value) in fields {
            if self.entity.get(field).is_some_and(|own| own != value) {
                self.related.add_values(field, [value]);
            }
        }
        self.add_unlisted_values(rule, fields.values().chain(host));
    }

    fn add_unlisted_values<'a>(
        &mut self,
        rule: &str,
        values: impl IntoIterator<Item = &'a String>,
    ) {
        for value in values {
            if value.len() > MAX_VALUE_BYTES
                || self.related.contains(value)
                || self.entity.values().any(|own| own == value)
            {
                continue;
            }
            let rule_count = self.unlisted_values.get(rule).map_or(0, BTreeSet::len);
            let total_count: usize = self.unlisted_values.values().map(BTreeSet::len).sum();
            if rule_count < MAX_UNLISTED_COUNTS.0 && total_count < MAX_UNLISTED_COUNTS.1 {
                self.unlisted_values
                    .entry(rule.to_owned())
                    .or_default()
                    .insert(value.clone());
            }
        }
    }

    /// Returns the incident as the API serves it: `unlisted_values` is only counted, and `successes` is left out.
    pub(crate) fn into_json(mut self) -> serde_json::Value {
        self.successes.clear();
        let unlisted = BTreeSet::from_iter(
            std::mem::take(&mut self.unlisted_values)
                .into_values()
                .flatten(),
        );
        let mut json = serde_json::json!(self);
        json["unlisted_value_count"] = unlisted.len().into();
        json
    }

    /// Records the successes among the events of `site`. The caller advances `scope_revision`.
    pub(crate) fn add_successes(&mut self, site: &str, evidence: &SiteEvidence, rules: &RuleSet) {
        let is_success = |event: &&DescribedEvent| {
            (event.rules.iter()).any(|rule| rules.pack().is_success_rule(rule))
        };
        for event in (evidence.samples.iter().chain(&evidence.events)).filter(is_success) {
            for target in list_targets(site, &event.host, &event.fields) {
                self.merge_success(target, clamp_time(event.key.time_ms));
            }
        }
    }

    /// Beyond the limit the oldest success is dropped, so that a new one is never hidden.
    fn merge_success(&mut self, mut target: String, time: Timestamp) {
        target.truncate(target.floor_char_boundary(MAX_VALUE_BYTES));
        let first_time = self.successes.entry(target).or_insert(time);
        *first_time = time.min(*first_time);
        if self.successes.len() > MAX_SUCCESS_COUNT
            && let Some((oldest, _)) = self.successes.iter().min_by_key(|(_, time)| **time)
        {
            self.successes.remove(&oldest.clone());
        }
    }

    /// Adds what `site` holds in the evidence window. The caller derives the triage state.
    pub(crate) fn add_evidence(&mut self, site: &str, evidence: SiteEvidence) {
        // An alert names only its own detection rules. A site's first answer adds the others that the
        // same events match, which are no new activity.
        if self.sites.contains(site) && !self.activity.contains_key(site) {
            let (known, others): (Vec<_>, Vec<_>) = (evidence.last_times_ms.iter())
                .partition(|(rule, _)| self.detection_rules.contains(*rule));
            let simultaneous = (others.into_iter())
                .filter(|(_, time_ms)| known.iter().any(|(_, known_ms)| known_ms == time_ms));
            extend_list(
                &mut self.detection_rules,
                simultaneous.map(|(rule, _)| rule),
            );
        }
        let former_counts = (self.sites.len(), self.detection_rules.len());
        extend_list(&mut self.sources, &evidence.nodes);
        for event in evidence.samples.iter().chain(&evidence.events) {
            let rule = event.rules.first().map_or("", String::as_str);
            self.add_event(rule, &event.host, &event.fields);
        }
        let last_times = evidence.last_times_ms.into_iter();
        let activity = SiteActivity {
            event_count: evidence.event_count,
            last_event_times: last_times
                .map(|(rule, time_ms)| (rule, clamp_time(time_ms)))
                .collect(),
        };
        self.merge_activity(site.to_owned(), activity);
        self.scope_revision +=
            u64::from(former_counts != (self.sites.len(), self.detection_rules.len()));
    }

    /// Records which of its detection rules `correlation` lists under a new name.
    pub(crate) fn add_original_names(&mut self, correlation: &Correlation) {
        for listed in &correlation.rules {
            if let Some(nested) = &listed.nested {
                self.add_original_names(nested);
            } else if listed.name != listed.original_name
                && self.detection_rules.contains(&listed.name)
            {
                (self.original_detection_rules)
                    .insert(listed.name.clone(), listed.original_name.clone());
            }
        }
    }

    /// Adds the alerts of `other`, which has the same entity. The caller derives the triage state.
    pub(crate) fn merge(&mut self, other: Self) {
        if (other.first_event_time, &other.stable_id) < (self.first_event_time, &self.stable_id) {
            (self.first_event_time, self.stable_id) = (other.first_event_time, other.stable_id);
        }
        self.last_sequence = self.last_sequence.max(other.last_sequence);
        if get_level_rank(&other.level) > get_level_rank(&self.level) {
            self.level = other.level;
            self.title = other.title;
        }
        self.alert_count += other.alert_count;
        for (window, other) in [
            (&mut self.window, other.window),
            (&mut self.evidence_window, other.evidence_window),
        ] {
            (window.start, window.end) = (window.start.min(other.start), window.end.max(other.end));
        }
        self.last_event_time = self.last_event_time.max(other.last_event_time);
        self.received_at = self.received_at.max(other.received_at);
        self.reopen_reason = self.reopen_reason.take().or(other.reopen_reason);
        self.reopened_at = self.reopened_at.max(other.reopened_at);
        self.scope_revision += other.scope_revision;
        for (target, time) in other.successes {
            self.merge_success(target, time);
        }
        self.flags.extend(other.flags);
        extend_list(&mut self.rules, &other.rules);
        extend_list(&mut self.tags, &other.tags);
        extend_list(&mut self.sites, &other.sites);
        extend_list(&mut self.sources, &other.sources);
        extend_list(&mut self.detection_rules, &other.detection_rules);
        (self.original_detection_rules).extend(other.original_detection_rules);
        extend_list(&mut self.related.hosts, &other.related.hosts);
        for (field, values) in &other.related.values {
            self.related.add_values(field, values);
        }
        // The listed values of `other` may have found no room. Their events' rules are not known.
        let rule = Vec::from_iter(other.detection_rules).join(" ");
        let lists = other.related.values.values().chain([&other.related.hosts]);
        self.add_unlisted_values(&rule, lists.flatten());
        for (rule, values) in &other.unlisted_values {
            self.add_unlisted_values(rule, values);
        }
        for (site, activity) in other.activity {
            self.merge_activity(site, activity);
        }
    }

    /// Keeps the higher count and the later times. The bounds of the lists also bound `activity`.
    fn merge_activity(&mut self, site: String, mut other: SiteActivity) {
        extend_list(&mut self.sites, [&site]);
        extend_list(&mut self.detection_rules, other.last_event_times.keys());
        if !self.sites.contains(&site) {
            return;
        }
        (other.last_event_times).retain(|rule, _| self.detection_rules.contains(rule));
        let activity = self.activity.entry(site).or_default();
        activity.event_count = activity.event_count.max(other.event_count);
        for (rule, time) in other.last_event_times {
            let last_time = activity.last_event_times.entry(rule).or_default();
            *last_time = time.max(*last_time);
        }
        let counts = self.activity.values().map(|activity| activity.event_count);
        self.event_count = counts.fold(0, u64::saturating_add);
    }
}
