//! Finds, in one pass over a value, every atom that one of a field's literals satisfies.

use std::collections::BTreeMap;

use aho_corasick::{AhoCorasick, AhoCorasickKind};
use hmesh_event::parse_ip_address;

use super::gram_filter::GramFilter;
use super::network_table::NetworkTable;
use super::{HashMap, TextTable};
use crate::expression::{Literal, Position, get_number_bits, parse_number};
use crate::pattern::fold_text;

/// A DFA takes about 256 bytes for each pattern byte. Larger sets get the slower, compact NFA.
const MAX_DFA_PATTERN_BYTES: usize = 16 << 10;
/// Bounds the lookups for a long value with many dots.
const MAX_DOMAIN_BYTES: usize = 254;

#[derive(Debug, Default)]
pub(super) struct LiteralIndex {
    whole_texts: TextTable<Vec<usize>>,
    /// The suffixes that start with a dot, as in a list of domains.
    domain_suffixes: TextTable<Vec<usize>>,
    numbers: HashMap<u64, Vec<usize>>,
    networks: NetworkTable,
    automaton: Option<AhoCorasick>,
    /// Precedes `automaton`.
    filter: Option<GramFilter>,
    /// By pattern of `automaton`.
    substrings: Vec<(Position, Vec<usize>)>,
}

impl LiteralIndex {
    /// `atom_indexes` maps each literal to the atoms that contain it.
    pub fn build(atom_indexes: BTreeMap<&Literal, Vec<usize>>) -> Self {
        let mut index = Self::default();
        let mut patterns = Vec::new();
        for (literal, atoms) in atom_indexes {
            match literal {
                Literal::Text(text, Position::Whole) => index.whole_texts.insert(text, atoms),
                Literal::Text(text, Position::Suffix)
                    if text.starts_with('.') && text.len() <= MAX_DOMAIN_BYTES =>
                {
                    index.domain_suffixes.insert(text, atoms)
                }
                Literal::Text(text, position) => {
                    patterns.push(text);
                    index.substrings.push((*position, atoms));
                }
                Literal::Number(bits) => drop(index.numbers.insert(*bits, atoms)),
                Literal::Network(network) => index.networks.insert(*network, atoms),
            }
        }
        if !patterns.is_empty() {
            let pattern_bytes: usize = patterns.iter().map(|text| text.len()).sum();
            let kind = (pattern_bytes <= MAX_DFA_PATTERN_BYTES).then_some(AhoCorasickKind::DFA);
            // A filter that has to test every offset is slower than a DFA.
            index.filter =
                GramFilter::build(&patterns).filter(|filter| filter.stride > 1 || kind.is_none());
            let automaton = AhoCorasick::builder()
                .kind(kind)
                .prefilter(false)
                .build(patterns);
            index.automaton = Some(automaton.expect("the literals of a field are below 2 GiB"));
        }
        index
    }

    /// Calls `report_atoms` for each literal that `value` satisfies, possibly more than once.
    #[inline]
    pub fn scan_value(
        &self,
        value: &str,
        fold_buffer: &mut String,
        mut report_atoms: impl FnMut(&[usize]),
    ) {
        if !self.whole_texts.is_empty()
            && let Some(atoms) = self.whole_texts.get_folded(value, fold_buffer)
        {
            report_atoms(atoms);
        }
        if !self.domain_suffixes.is_empty() {
            self.scan_domain_suffixes(fold_text(value, fold_buffer), &mut report_atoms);
        }
        if let Some(automaton) = &self.automaton {
            self.scan_substrings(automaton, fold_text(value, fold_buffer), &mut report_atoms);
        }
        if !self.numbers.is_empty()
            && let Some(atoms) =
                parse_number(value).and_then(|number| self.numbers.get(&get_number_bits(number)))
        {
            report_atoms(atoms);
        }
        if !self.networks.is_empty()
            && let Some(address) = parse_ip_address(value)
        {
            self.networks.find_networks(address, report_atoms);
        }
    }

    #[inline(never)]
    fn scan_domain_suffixes(&self, text: &str, mut report_atoms: impl FnMut(&[usize])) {
        let start = text.len().saturating_sub(MAX_DOMAIN_BYTES);
        for (offset, byte) in text.as_bytes()[start..].iter().enumerate() {
            if *byte == b'.'
                && let Some(atoms) = self.domain_suffixes.get(&text[start + offset..])
            {
                report_atoms(atoms);
            }
        }
    }

    #[inline(never)]
    fn scan_substrings(
        &self,
        automaton: &AhoCorasick,
        text: &str,
        mut report_atoms: impl FnMut(&[usize]),
    ) {
        // `is_match` has an unrolled loop, and most values contain no literal.
        if self
            .filter
            .as_ref()
            .is_none_or(|filter| filter.may_match(text))
            && automaton.is_match(text)
        {
            for found in automaton.find_overlapping_iter(text) {
                let (position, atoms) = &self.substrings[found.pattern().as_usize()];
                if (found.start() == 0 || position.allows_text_before())
                    && (found.end() == text.len() || position.allows_text_after())
                {
                    report_atoms(atoms);
                }
            }
        }
    }
}
