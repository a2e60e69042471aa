//! Looks one value up under all rules that group by a single field.

use std::collections::BTreeSet;
use std::ops::Range;

use super::Engine;
use crate::derivation::SITE_FIELD;
use crate::{Direction, Rule, Selection, Source, VALID_TIMES_MS};

/// Most pages end the search with their first posting.
const PAGE_SIZE: usize = 4;

impl Rule {
    /// Returns the field of `group-by`, if that has exactly one besides `hmesh.site`.
    pub fn get_sole_group_field(&self) -> Option<&str> {
        let mut fields = self.group_by().iter().filter(|name| *name != SITE_FIELD);
        let field = fields.next()?;
        fields.next().is_none().then_some(field)
    }
}

impl Engine {
    /// Returns the time and the entry of the newest valid event in `times` that counts for the entity
    /// `value` in `site_name`, under any rule with a [`Rule::get_sole_group_field`].
    pub fn find_newest_entry(
        &mut self,
        value: &str,
        site_name: &str,
        times: Range<i64>,
        is_valid: impl Fn(Source) -> bool,
    ) -> Option<(i64, Source)> {
        let rule_set = self.store.rules.clone();
        let rules = (rule_set.rules().iter()).filter(|rule| rule.get_sole_group_field().is_some());
        // Rules that agree in these build the same entities.
        let mut shapes = BTreeSet::new();
        let distinct =
            (rules.clone()).filter(|&rule| shapes.insert((rule.group_by(), rule.has_site_keys())));
        let keys = distinct.flat_map(|rule| {
            let values = (rule.group_by().iter()).map(|field| {
                if field == SITE_FIELD {
                    site_name
                } else {
                    value
                }
            });
            (rule.build_site_keys(&Vec::from_iter(values), site_name)).unwrap_or_default()
        });
        let times = times.start.max(VALID_TIMES_MS.start)..times.end.min(VALID_TIMES_MS.end);
        let mut newest = None;
        for entity in BTreeSet::from_iter(keys.map(|key| key.entity)) {
            let (ids, hash) = (
                rules.clone().map(|rule| rule.id()),
                crate::hash_entity(&entity),
            );
            let mut unread = Selection::for_rules(ids, hash..=hash, times.clone());
            let mut found = None;
            while found.is_none() && !unread.is_empty() {
                (self.store).read_page(&mut unread, Direction::Descending, PAGE_SIZE, |_, fact| {
                    let contribution = &fact.contribution;
                    // An alert's evidence is logged again, possibly in another site than its own.
                    let is_event = (rule_set.get_rule(contribution.key.rule))
                        .is_some_and(|rule| !rule.is_alert_evidence(contribution))
                        && !contribution.is_mark()
                        && !contribution.is_flood_marker();
                    if is_event && contribution.key.entity == entity && is_valid(fact.source) {
                        found = found.max(Some((contribution.time_ms, fact.source)));
                    }
                });
            }
            newest = newest.max(found);
        }
        newest
    }
}
