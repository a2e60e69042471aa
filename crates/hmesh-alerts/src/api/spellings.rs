//! The other names under which the events of a looked-up entity may be recorded.

use std::collections::BTreeSet;

use hmesh_api::{ScanLookup, SiteEvidence, SiteScan};

use crate::Indicator;
use crate::incident::Entity;

pub const USER_FIELD: &str = "user.name";
const HOST_FIELD: &str = "host.name";

/// Returns `entity` with an account without its domain, or with a domain name in ASCII.
pub fn list_other_spellings(entity: &Entity) -> Vec<Entity> {
    let respell_field = |(field, value): (&String, &String)| {
        let indicator = Indicator::recognise_text(value).ok()?;
        let (other_field, other_value) = match (field.as_str(), indicator.get_account()) {
            (USER_FIELD | ScanLookup::ANY_FIELD, Some(account)) => (USER_FIELD, account),
            (USER_FIELD, None) => return None,
            (field, _) => (field, indicator.get_ascii_name()?),
        };
        let mut spelling = entity.clone();
        spelling.remove(field);
        let replaced = spelling.insert(other_field.to_owned(), other_value);
        replaced.is_none().then_some(spelling)
    };
    // Each spelling costs every site a scan.
    entity.iter().filter_map(respell_field).take(2).collect()
}

/// Returns `entity` with `host.name` in place of any field, if an event in `answers` shows that its
/// value is a host's full name. Most events have only the first label of that name. Without such an
/// event, the label of `mail.evil.example` would match the fleet's own host `mail`.
pub fn find_host_spelling<'a>(
    entity: &Entity,
    answers: impl Iterator<Item = &'a SiteEvidence>,
) -> Option<Entity> {
    let mut spelling = entity.clone();
    let name = spelling.remove(ScanLookup::ANY_FIELD)?.to_lowercase();
    let mut events = answers.flat_map(|answer| answer.events.iter().chain(&answer.samples));
    let is_host = events.any(|event| {
        event.fields.get(HOST_FIELD) == Some(&name) && event.host.as_ref() != Some(&name)
    });
    (is_host && spelling.insert(HOST_FIELD.to_owned(), name).is_none()).then_some(spelling)
}

/// Returns the union of two scans of one site.
pub fn merge_scans(mut merged: SiteScan, mut other: SiteScan) -> SiteScan {
    let keys = BTreeSet::from_iter(merged.entries.iter().map(|entry| entry.0));
    let common_count = other
        .entries
        .extract_if(.., |entry| keys.contains(&entry.0))
        .count();
    merged.entries.extend(other.entries);
    merged.copy_keys.extend(other.copy_keys);
    merged.complete_since_ms = merged.complete_since_ms.max(other.complete_since_ms);
    let (evidence, other) = (&mut merged.evidence, other.evidence);
    evidence.event_count += other.event_count.saturating_sub(common_count as u64);
    evidence.is_partial |= other.is_partial;
    evidence.events.extend(other.events);
    evidence.samples.extend(other.samples);
    let facts = BTreeSet::from_iter(evidence.facts.drain(..).chain(other.facts));
    evidence.facts.extend(facts);
    merged
}
