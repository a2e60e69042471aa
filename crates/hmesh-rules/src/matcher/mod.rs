//! Evaluates all detection rules on an event, in time that hardly depends on their number.
//!
//! Equal atoms of different rules are merged, and evaluated at most once per event. All literals
//! of one field form a [`LiteralIndex`], so one pass over a value decides all of their atoms.
//!
//! Each rule has *triggers*: atoms, one of which holds whenever the rule matches. Only the
//! fields with triggers are scanned for every event, and only triggered rules are evaluated, which
//! scans further fields on demand. Triggers are atoms of the rule itself, tested on decoded and
//! case-folded values, so they cannot miss a match.
//!
//! An event runs a program from which everything that its shape decides has been removed.

mod compile;
mod evaluate;
mod field_source;
mod gram_filter;
mod layout;
mod literal_index;
mod network_table;
mod program;
mod shapes;
mod text_table;
mod time_part;

use std::sync::Arc;

pub use evaluate::MatchState;
use foldhash::fast::FixedState;
use literal_index::LiteralIndex;
use text_table::TextTable;

use crate::expression::Predicate;

/// Only rules insert keys, so events cannot provoke collisions and the seed can be fixed.
type HashMap<K, V> = std::collections::HashMap<K, V, FixedState>;

#[derive(Debug, Default)]
pub(crate) struct Matcher {
    /// Unique in the process. 0 for the default, which has no rules.
    id: u64,
    /// Whether a rule reads a field that an event lists only on request.
    pub reads_derived_fields: bool,
    /// Every event field that a rule reads, and its name index.
    name_indexes: TextTable<usize>,
    /// By name index: whether it is one of [`shapes::SELECTOR_NAMES`].
    is_selector: Vec<bool>,
    fields: Vec<CompiledField>,
    atoms: Vec<CompiledAtom>,
    rules: Vec<program::Operation>,
    /// Serves an event of any shape.
    general_program: program::Program,
}

#[derive(Debug)]
struct CompiledField {
    /// The first of these names that an event has supplies the values. Empty for keywords.
    name_indexes: Vec<usize>,
    /// The union of [`get_name_bit`] over `name_indexes`. All bits for keywords.
    name_bits: u64,
    literals: LiteralIndex,
}

#[derive(Debug)]
struct CompiledAtom {
    field_index: usize,
    predicate: Arc<Predicate>,
    /// The other field of a `fieldref`; otherwise equal to `field_index`.
    other_field_index: usize,
    /// For `exists`: the prefixes of the flattened names that an object in this field gives.
    object_prefixes: Vec<String>,
    /// The estimated cost for each event of making this atom a trigger.
    trigger_cost: usize,
}

/// Returns the bit that stands for `name_index` in a set of names. Several names can share a bit.
#[inline]
fn get_name_bit(name_index: usize) -> u64 {
    1 << (name_index % 64)
}
