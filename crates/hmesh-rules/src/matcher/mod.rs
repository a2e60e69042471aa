//! Evaluates all detection rules on an event, in time that hardly depends on their number.
//!
//! Equal atoms of different rules are merged, and evaluated at most once per event. All literals
//! of one field form a [`LiteralIndex`], so one pass over a value decides all of their atoms.
//!
//! Each rule has *triggers*: atoms, one of which holds whenever the rule matches. Only the
//! fields with triggers are scanned for every event, and only triggered rules are evaluated, which
//! scans further fields on demand. Triggers are atoms of the rule itself, tested on decoded and
//! case-folded values, so they cannot miss a match.

mod compile;
mod evaluate;
mod gram_filter;
mod literal_index;

use std::sync::Arc;

use foldhash::fast::FixedState;

pub use evaluate::MatchState;
use literal_index::LiteralIndex;

use crate::expression::Predicate;

/// Only rules insert keys, so events cannot provoke collisions and the seed can be fixed.
type HashMap<K, V> = std::collections::HashMap<K, V, FixedState>;

#[derive(Debug, Default)]
pub(crate) struct Matcher {
    name_filter: NameFilter,
    /// Every event field that a rule reads, and its name index.
    name_indexes: HashMap<Box<str>, usize>,
    /// By name index: the fields with triggers that the name can supply.
    trigger_fields: Vec<Vec<usize>>,
    /// The keyword field, if it has triggers.
    keyword_trigger_field: Option<usize>,
    fields: Vec<CompiledField>,
    atoms: Vec<CompiledAtom>,
    rules: Vec<Operation>,
    /// The rules that are evaluated for every event.
    untriggered_rules: Vec<usize>,
}

#[derive(Debug)]
struct CompiledField {
    /// The first of these names that an event has supplies the values. Empty for keywords.
    name_indexes: Vec<usize>,
    literals: LiteralIndex,
    /// The rules that any value triggers, because their trigger has no literal.
    triggered_rules: Vec<usize>,
}

#[derive(Debug)]
struct CompiledAtom {
    field_index: usize,
    predicate: Arc<Predicate>,
    /// The other field of a `fieldref`; otherwise equal to `field_index`.
    other_field_index: usize,
    /// For `exists`: the prefixes of the flattened names that an object in this field gives.
    object_prefixes: Vec<String>,
    triggered_rules: Vec<usize>,
}

/// An expression over atom indexes, with the cheapest operands first.
#[derive(Debug)]
enum Operation {
    And(Box<[Operation]>),
    Or(Box<[Operation]>),
    Not(Box<Operation>),
    Literal {
        atom_index: usize,
        field_index: usize,
    },
    Predicate {
        atom_index: usize,
    },
}

/// Rejects most names that no rule reads, by length and last byte, before they are hashed.
#[derive(Debug, Default)]
struct NameFilter([u64; 32]);

impl NameFilter {
    #[inline]
    fn locate_bit(name: &str) -> (usize, u64) {
        (
            usize::from(name.bytes().next_back().unwrap_or(0) % 32),
            1 << (name.len() % 64),
        )
    }

    fn insert(&mut self, name: &str) {
        let (index, mask) = Self::locate_bit(name);
        self.0[index] |= mask;
    }

    #[inline]
    fn may_contain(&self, name: &str) -> bool {
        let (index, mask) = Self::locate_bit(name);
        self.0[index] & mask != 0
    }
}
