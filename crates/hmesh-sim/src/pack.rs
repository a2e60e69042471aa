//! The rule packs that operators publish. Each is `rules.yml` with a set of changes.

use hmesh_correlate::{RuleSet, RuleSource};

use crate::RuleKind;
use crate::follower::{FOLLOWED_RULES, format_follower};

/// One difference from the first pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PackChange {
    /// The second detection rule has another name.
    RenameDetection,
    /// [`RuleKind::EventCount`] has another name.
    RenameCorrelation,
    /// The third detection rule matches more events.
    BroadenDetection,
    /// [`RuleKind::Raised`] needs six events.
    RaiseThreshold,
    /// [`RuleKind::Lowered`] needs four events.
    LowerThreshold,
    /// [`RuleKind::Lengthened`] spans two minutes.
    LengthenTimespan,
    /// The pack has [`RuleKind::Published`].
    AddRule,
    /// The pack lacks [`RuleKind::Removed`], so no node records the field of that rule.
    RemoveRule,
}

impl PackChange {
    pub(crate) const ALL: [Self; 8] = [
        Self::RenameDetection,
        Self::RenameCorrelation,
        Self::BroadenDetection,
        Self::RaiseThreshold,
        Self::LowerThreshold,
        Self::LengthenTimespan,
        Self::AddRule,
        Self::RemoveRule,
    ];

    fn list_replacements(self) -> &'static [(&'static str, &'static str)] {
        match self {
            Self::RenameDetection => &[
                ("name: step_1", "name: renamed"),
                (", step_1", ", renamed"),
                ("or step_1", "or renamed"),
            ],
            Self::RenameCorrelation => &[
                ("name: event_count", "name: renamed_count"),
                ("of: event_count", "of: renamed_count"),
            ],
            Self::BroadenDetection => &[("contains: step_2}", "contains: [step_2, added]}")],
            Self::RaiseThreshold => &[(
                "[raised]\n  timespan: 1m\n  condition: {gte: 4}",
                "[raised]\n  timespan: 1m\n  condition: {gte: 6}",
            )],
            Self::LowerThreshold => &[(
                "[lowered]\n  timespan: 1m\n  condition: {gte: 6}",
                "[lowered]\n  timespan: 1m\n  condition: {gte: 4}",
            )],
            Self::LengthenTimespan => &[(
                "[lengthened]\n  timespan: 30s",
                "[lengthened]\n  timespan: 2m",
            )],
            Self::AddRule | Self::RemoveRule => &[],
        }
    }
}

/// A set of changes. The default is the first pack, with which every process starts.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Pack(u8);

impl std::fmt::Debug for Pack {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter_changes()).finish()
    }
}

impl Pack {
    /// Returns this pack with `change`, or without it if it has that.
    pub fn toggle_change(self, change: PackChange) -> Self {
        Pack(self.0 ^ 1 << change as u8)
    }

    pub(crate) fn has_change(self, change: PackChange) -> bool {
        self.0 >> change as u8 & 1 == 1
    }

    fn iter_changes(self) -> impl Iterator<Item = PackChange> {
        (PackChange::ALL.into_iter()).filter(move |change| self.has_change(*change))
    }

    /// Returns the oracle's index of this pack's version of `rule`, if the pack has one.
    pub(crate) fn find_rule_index(self, rule: RuleKind) -> Option<usize> {
        let is_second_version = match rule {
            RuleKind::Published if !self.has_change(PackChange::AddRule) => return None,
            RuleKind::Removed if self.has_change(PackChange::RemoveRule) => return None,
            RuleKind::Raised => self.has_change(PackChange::RaiseThreshold),
            RuleKind::Lowered => self.has_change(PackChange::LowerThreshold),
            RuleKind::Lengthened => self.has_change(PackChange::LengthenTimespan),
            _ => false,
        };
        Some(if is_second_version {
            rule.get_second_index()
        } else {
            rule as usize
        })
    }

    /// Returns the rule directory, without the correlations in `omitted_rules`. Its one file is named
    /// after `publication_index`.
    pub(crate) fn build_sources(
        self,
        omitted_rules: &[RuleKind],
        has_followers: bool,
        publication_index: usize,
    ) -> Vec<RuleSource> {
        let followed = (FOLLOWED_RULES.into_iter())
            .filter(|rule| has_followers && !omitted_rules.contains(rule));
        let followers = Vec::from_iter(followed.map(format_follower));
        let mut documents = Vec::from_iter(include_str!("rules.yml").split("---\n"));
        documents.extend(followers.iter().map(String::as_str));
        for rule in RuleKind::ALL {
            if omitted_rules.contains(&rule) || self.find_rule_index(rule).is_none() {
                let name_line = format!("name: {}\n", rule.get_name());
                documents.retain(|document| !document.contains(&name_line));
            }
        }
        let replacements = self.iter_changes().flat_map(PackChange::list_replacements);
        vec![RuleSource {
            path: format!("{publication_index}.yml"),
            text: replacements.fold(documents.join("---\n"), |text, (former, replacement)| {
                text.replace(former, replacement)
            }),
        }]
    }
}

/// Returns the index in `History::publications` of the pack that `rules` was compiled from.
pub fn get_publication_index(rules: &RuleSet) -> usize {
    (rules.sources().iter())
        .find_map(|source| source.path.strip_suffix(".yml")?.parse().ok())
        .expect("every pack has the file of Pack::build_sources")
}
