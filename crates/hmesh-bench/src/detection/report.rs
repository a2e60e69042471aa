//! Recall by intruder class, and false entities by cause.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::detection::hops::EARLIER_HOP_CLASS;
use crate::detection::{Dataset, Label};

const SITE_FIELD: &str = "hmesh.site";

/// An alert, a finding or a watchlist entry, as `hmesh rules test` prints it.
#[derive(Debug, Deserialize)]
pub struct Detection {
    rule: String,
    level: String,
    entity: BTreeMap<String, String>,
    event_time: Option<Timestamp>,
    #[serde(default)]
    watchlist: bool,
    #[serde(default)]
    finding: bool,
}

impl Detection {
    fn is_in_site_of(&self, label: &Label) -> bool {
        self.entity
            .get(SITE_FIELD)
            .zip(label.site.as_ref())
            .is_none_or(|(site, label_site)| site == label_site)
    }

    fn is_during_attack(&self, label: &Label) -> bool {
        let period_s = label.attack_period_s.as_ref();
        period_s.is_some_and(|period_s| {
            self.event_time
                .is_none_or(|time| period_s.contains(&time.as_second()))
        })
    }
}

#[derive(Debug, Default, PartialEq, Serialize)]
struct Recall {
    found_count: usize,
    intruder_count: usize,
}

/// What the alerts of one rule below level `medium` add.
#[derive(Debug, Default, Serialize)]
struct LowLevelAlerts {
    alert_count: usize,
    /// The alerts about an intruder, during its attack.
    intruder_alert_count: usize,
    /// Those about an intruder that no higher level finds.
    sole_alert_count: usize,
}

/// The quality of a pack's detections of level `medium` and above.
#[derive(Debug, Serialize)]
pub struct Report {
    day_count: usize,
    line_count: usize,
    recall_by_class: BTreeMap<&'static str, Recall>,
    /// Each entity counts once, under its cause and the rule of its first alert, or else of its first finding.
    false_entities_by_cause: BTreeMap<&'static str, BTreeMap<String, usize>>,
    false_watchlist_entity_count: usize,
    /// The intruders that only a finding shows.
    finding_intruder_count: usize,
    /// The missed intruders that meet a rule of level `high` or above on one source.
    watchlist_intruder_count: usize,
    low_level_alerts_by_rule: BTreeMap<String, LowLevelAlerts>,
    missed_intruders: Vec<Label>,
}

impl Report {
    /// Scores `detections`. An alert or finding about an intruder's entity is false if it precedes the attack,
    /// and neither false nor a detection if it follows it.
    pub fn new(dataset: &Dataset, detections: &[Detection]) -> Self {
        let mut labels_by_value = HashMap::<_, Vec<_>>::new();
        for (index, label) in dataset.labels.iter().enumerate() {
            for value in &label.values {
                labels_by_value
                    .entry(value)
                    .or_default()
                    .push((index, label));
            }
        }
        let mut report = Self {
            day_count: dataset.day_count,
            line_count: dataset.lines.values().map(Vec::len).sum(),
            recall_by_class: BTreeMap::new(),
            false_entities_by_cause: BTreeMap::new(),
            false_watchlist_entity_count: 0,
            finding_intruder_count: 0,
            watchlist_intruder_count: 0,
            low_level_alerts_by_rule: BTreeMap::new(),
            missed_intruders: Vec::new(),
        };
        let (mut found_indexes, mut false_entities) = (BTreeSet::new(), BTreeSet::new());
        let list_labels = |detection: &Detection| {
            let labels = (detection.entity.values()).filter_map(|value| labels_by_value.get(value));
            Vec::from_iter(
                labels
                    .flatten()
                    .filter(|(_, label)| detection.is_in_site_of(label)),
            )
        };
        let (scored, low_level): (Vec<_>, Vec<_>) = (detections.iter())
            .partition(|detection| matches!(&*detection.level, "medium" | "high" | "critical"));
        let (mut watchlist_indexes, mut alerted_indexes) = (BTreeSet::new(), BTreeSet::new());
        for detection in scored {
            let (mut is_false, mut cause) = (true, None);
            for (index, label) in list_labels(detection) {
                match &label.attack_period_s {
                    Some(period_s) => {
                        is_false &= detection
                            .event_time
                            .is_some_and(|time| time.as_second() < period_s.start)
                    }
                    None => cause = cause.or(Some(label.class)),
                }
                if label.class == EARLIER_HOP_CLASS {
                    continue;
                } else if detection.is_during_attack(label) && !detection.watchlist {
                    found_indexes.insert(*index);
                    alerted_indexes.extend((!detection.finding).then_some(*index));
                } else if detection.is_during_attack(label) && detection.level != "medium" {
                    watchlist_indexes.insert(*index);
                }
            }
            if !is_false || !false_entities.insert((&detection.entity, detection.watchlist)) {
                continue;
            }
            if detection.watchlist {
                report.false_watchlist_entity_count += 1;
            } else {
                let counts_by_rule = report
                    .false_entities_by_cause
                    .entry(cause.unwrap_or("other"))
                    .or_default();
                let suffix = if detection.finding { ", finding" } else { "" };
                *counts_by_rule
                    .entry(format!("{}{suffix}", detection.rule))
                    .or_default() += 1;
            }
        }
        report.finding_intruder_count = found_indexes.len() - alerted_indexes.len();
        report.watchlist_intruder_count = watchlist_indexes.difference(&found_indexes).count();
        for alert in low_level
            .into_iter()
            .filter(|detection| !detection.watchlist)
        {
            let mut intruders = list_labels(alert);
            intruders.retain(|(_, label)| {
                alert.is_during_attack(label) && label.class != EARLIER_HOP_CLASS
            });
            let counts = (report.low_level_alerts_by_rule.entry(alert.rule.clone())).or_default();
            counts.alert_count += 1;
            counts.intruder_alert_count += usize::from(!intruders.is_empty());
            counts.sole_alert_count += usize::from(
                intruders
                    .iter()
                    .any(|(index, _)| !found_indexes.contains(index)),
            );
        }
        for (index, label) in dataset.labels.iter().enumerate().filter(|(_, label)| {
            label.attack_period_s.is_some() && label.class != EARLIER_HOP_CLASS
        }) {
            let recall = report.recall_by_class.entry(label.class).or_default();
            recall.intruder_count += 1;
            if found_indexes.contains(&index) {
                recall.found_count += 1;
            } else {
                report.missed_intruders.push(label.clone());
            }
        }
        report
    }

    fn count_found_intruders(&self) -> usize {
        self.recall_by_class
            .values()
            .map(|recall| recall.found_count)
            .sum()
    }

    fn count_false_entities(&self) -> usize {
        self.false_entities_by_cause
            .values()
            .flat_map(BTreeMap::values)
            .sum()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{} lines in {} days; levels medium and above\n",
            self.line_count, self.day_count
        )?;
        let found_count = self.count_found_intruders();
        writeln!(
            formatter,
            "intruders found: {found_count} of {}; only by a finding: {}",
            found_count + self.missed_intruders.len(),
            self.finding_intruder_count
        )?;
        for (class, recall) in &self.recall_by_class {
            writeln!(
                formatter,
                "  {} of {}  {class}",
                recall.found_count, recall.intruder_count
            )?;
        }
        let false_count = self.count_false_entities();
        writeln!(
            formatter,
            "\nfalse entities: {false_count}, or {:.1} a day",
            false_count as f64 / self.day_count as f64
        )?;
        for (cause, counts_by_rule) in &self.false_entities_by_cause {
            for (rule, entity_count) in counts_by_rule {
                writeln!(formatter, "  {entity_count:6}  {cause} ({rule})")?;
            }
        }
        for (rule, counts) in &self.low_level_alerts_by_rule {
            writeln!(
                formatter,
                "\nlow-level alerts of {rule}: {}; about intruders: {}; about those otherwise missed: {}",
                counts.alert_count, counts.intruder_alert_count, counts.sole_alert_count
            )?;
        }
        write!(
            formatter,
            "\nmissed intruders on the watchlist at level high: {}\nfalse entities on the watchlist: {}",
            self.watchlist_intruder_count, self.false_watchlist_entity_count
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::detection::fleet::Site;

    /// The level of the detections that are findings.
    const FINDING_LEVEL: &str = "critical";

    /// Scores detections of 192.168.1.50, which attacks vessel-01 and is innocent on vessel-02.
    fn score_detections(detections: &[(&str, &str, i64, bool)]) -> (usize, usize) {
        let mut dataset = Dataset::new(1, 1);
        dataset.labels.push(Label {
            class: "intruder",
            values: vec!["192.168.1.50".into()],
            site: Some("vessel-01".into()),
            attack_period_s: Some(100..200),
        });
        dataset.label_noise("employee", Some(Site(16)), [192, 168, 1, 50].into(), &[]);
        let build_detection =
            |&(site, level, time_s, watchlist): &(&str, &str, i64, bool)| Detection {
                rule: "rule".into(),
                level: level.into(),
                entity: [
                    ("source.ip".into(), "192.168.1.50".into()),
                    (SITE_FIELD.into(), site.into()),
                ]
                .into(),
                event_time: Timestamp::from_second(time_s).ok(),
                watchlist,
                finding: level == FINDING_LEVEL,
            };
        let report = Report::new(
            &dataset,
            &detections.iter().map(build_detection).collect::<Vec<_>>(),
        );
        (
            report.count_found_intruders(),
            report.count_false_entities(),
        )
    }

    #[test]
    fn only_an_alert_in_the_attacked_site_and_period_finds_the_intruder() {
        assert_eq!(
            score_detections(&[("vessel-01", "high", 150, false)]),
            (1, 0)
        );
        assert_eq!(
            score_detections(&[("vessel-01", "high", 50, false)]),
            (0, 1)
        );
        assert_eq!(
            score_detections(&[("vessel-01", "high", 250, false)]),
            (0, 0)
        );
        assert_eq!(
            score_detections(&[("vessel-01", "low", 150, false)]),
            (0, 0)
        );
        assert_eq!(
            score_detections(&[("vessel-01", "high", 150, true)]),
            (0, 0)
        );
    }

    #[test]
    fn a_finding_counts_like_an_alert() {
        let findings = ["vessel-01", "vessel-02"].map(|site| (site, FINDING_LEVEL, 150, false));
        assert_eq!(score_detections(&findings), (1, 1));
        assert_eq!(
            score_detections(&[findings[1], ("vessel-02", "high", 900, false)]),
            (0, 1)
        );
    }

    #[test]
    fn a_false_entity_counts_once() {
        assert_eq!(
            score_detections(&[
                ("vessel-02", "high", 150, false),
                ("vessel-02", "medium", 900, false)
            ]),
            (0, 1)
        );
    }
}
