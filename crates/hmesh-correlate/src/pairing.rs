//! Pairs the events that release 0.1 and a later release acknowledged in one second, for an ordered rule.
//!
//! [`crate::versions`] finds repeats for each listed rule separately. That keeps sums right, but lets
//! two copies of one event serve a step each. Here whole events are paired: those with equal
//! signatures, and otherwise one whose signature is a subset of the other's, as when a later pack added
//! a step. A pair counts once, and each listed rule keeps at least its larger group.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::evaluator::{KeyFact, split_by_event};
use crate::versions::round_down_to_second;

/// The sorted hashes of an event's leaves and values.
type Signature = SmallVec<[u64; 2]>;

fn hash_entry(entry: &KeyFact) -> u64 {
    xxh3_64_with_seed(&entry.value, xxh3_64_with_seed(&[], entry.leaf.into()))
}

fn compute_signature(event: &[KeyFact]) -> Signature {
    let entries = event.iter().filter(|entry| !entry.is_flood_marker());
    let mut signature = Signature::from_iter(entries.map(hash_entry));
    signature.sort_unstable();
    signature.dedup();
    signature
}

/// The counted events of one version and signature that have no equal in the other version.
#[derive(Clone, Debug, Default)]
struct Surplus {
    unpaired_count: usize,
    /// For each of the others, the smaller signature of its partner, which does not count.
    partners: Vec<Signature>,
}

/// By the signature's length and the signature.
type Surpluses = BTreeMap<(usize, Signature), Surplus>;

#[derive(Clone, Debug, Default)]
pub(crate) struct EventPairing {
    /// The start of the current second, and whether its first event is of release 0.1.
    second: Option<(i64, bool)>,
    /// The events of the current second, while they all have one version.
    signatures: Vec<Signature>,
    /// For the version of the second's first event, and for the other.
    surpluses: Option<Box<[Surpluses; 2]>>,
}

impl EventPairing {
    /// Adds all the sorted `entries` of the next millisecond. Returns those that count, or `None` if all do.
    pub fn add_entries(&mut self, entries: &[KeyFact]) -> Option<Vec<KeyFact>> {
        let start_ms = round_down_to_second(entries[0].time_ms);
        if self.second.is_none_or(|second| second.0 != start_ms) {
            self.second = Some((start_ms, entries[0].provenance.is_version_1()));
            self.signatures.clear();
            self.surpluses = None;
        }
        let is_other =
            |entry: &KeyFact| self.second != Some((start_ms, entry.provenance.is_version_1()));
        if self.surpluses.is_none() && !entries.iter().any(is_other) {
            (self.signatures).extend(split_by_event(entries).map(compute_signature));
            return None;
        }
        let [first, second] = &mut **self.surpluses.get_or_insert_default();
        for signature in self.signatures.drain(..) {
            let surplus = first.entry((signature.len(), signature)).or_default();
            surplus.unpaired_count += 1;
        }
        let events = split_by_event(entries).map(|event| (compute_signature(event), event));
        let mut events = Vec::from_iter(events);
        events.sort_by_key(|(signature, _)| Reverse(signature.len()));
        let mut counted = Vec::new();
        for (signature, event) in events {
            let hashes = match is_other(&event[0]) {
                _ if signature.is_empty() => signature,
                true => add_event(signature, second, first),
                false => add_event(signature, first, second),
            };
            let is_counted = |entry: &&KeyFact| hashes.contains(&hash_entry(entry));
            counted.extend(event.iter().filter(is_counted).cloned());
        }
        counted.sort_unstable();
        Some(counted)
    }

    pub fn get_heap_bytes(&self) -> usize {
        let surpluses = self.surpluses.iter().flat_map(|surpluses| surpluses.iter());
        let surplus_count: usize = surpluses.map(BTreeMap::len).sum();
        self.signatures.capacity() * size_of::<Signature>()
            + 2 * surplus_count * size_of::<(usize, Signature, Surplus)>()
    }
}

/// Adds an event of the version of `own`, and returns the part of `signature` that counts.
fn add_event(signature: Signature, own: &mut Surpluses, other: &mut Surpluses) -> Signature {
    let add_unpaired = |own: &mut Surpluses, signature: Signature| {
        let surplus = own.entry((signature.len(), signature.clone())).or_default();
        surplus.unpaired_count += 1;
        signature
    };
    if let Some(equal) = other.get_mut(&(signature.len(), signature.clone())) {
        if equal.unpaired_count > 0 {
            equal.unpaired_count -= 1;
            return Signature::new();
        }
        // This event replaces a partner, which is therefore another event, and counts now.
        if let Some(partner) = equal.partners.pop() {
            return add_unpaired(own, partner);
        }
    }
    let longer = (signature.len() + 1, Signature::new())..;
    for (_, surplus) in own.range_mut(longer.clone()) {
        // This event is the equal of a partner, which has not counted yet.
        if let Some(index) = surplus.partners.iter().position(|one| *one == signature) {
            surplus.partners.swap_remove(index);
            surplus.unpaired_count += 1;
            return signature;
        }
    }
    for ((_, superset), surplus) in other.range_mut(longer) {
        if surplus.unpaired_count > 0 && signature.iter().all(|hash| superset.contains(hash)) {
            surplus.unpaired_count -= 1;
            surplus.partners.push(signature);
            return Signature::new();
        }
    }
    add_unpaired(own, signature)
}
