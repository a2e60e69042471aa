//! Finds, in one pass over a value, every atom that one of a field's literals satisfies.

use std::collections::BTreeMap;

use aho_corasick::{AhoCorasick, AhoCorasickKind};
use hmesh_event::parse_ip_address;
use ipnet::IpNet;

use super::{HashMap, gram_filter::GramFilter};
use crate::{
    expression::{Literal, Position, get_number_bits, parse_number},
    pattern::fold_text,
};

/// A DFA takes about 256 bytes for each pattern byte. Larger sets get the slower, compact NFA.
const MAX_DFA_PATTERN_BYTES: usize = 16 << 10;

#[derive(Debug, Default)]
pub(super) struct LiteralIndex {
    whole_texts: HashMap<Box<str>, Vec<usize>>,
    numbers: HashMap<u64, Vec<usize>>,
    networks: HashMap<IpNet, Vec<usize>>,
    /// The distinct prefix lengths in `networks`, for IPv4 and for IPv6.
    prefix_lengths: [Vec<u8>; 2],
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
                Literal::Text(text, Position::Whole) => {
                    drop(index.whole_texts.insert(text.as_str().into(), atoms))
                }
                Literal::Text(text, position) => {
                    patterns.push(text);
                    index.substrings.push((*position, atoms));
                }
                Literal::Number(bits) => drop(index.numbers.insert(*bits, atoms)),
                Literal::Network(network) => {
                    let lengths = &mut index.prefix_lengths[usize::from(network.addr().is_ipv6())];
                    if !lengths.contains(&network.prefix_len()) {
                        lengths.push(network.prefix_len());
                    }
                    index.networks.insert(*network, atoms);
                }
            }
        }
        if !patterns.is_empty() {
            index.filter = GramFilter::build(&patterns);
            let pattern_bytes: usize = patterns.iter().map(|text| text.len()).sum();
            let kind = (pattern_bytes <= MAX_DFA_PATTERN_BYTES).then_some(AhoCorasickKind::DFA);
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
        if !self.whole_texts.is_empty() || self.automaton.is_some() {
            let text = fold_text(value, fold_buffer);
            if let Some(atoms) = self.whole_texts.get(text) {
                report_atoms(atoms);
            }
            // `is_match` has an unrolled loop, and most values contain no literal.
            if let Some(automaton) = &self.automaton
                && self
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
        if !self.numbers.is_empty()
            && let Some(atoms) =
                parse_number(value).and_then(|number| self.numbers.get(&get_number_bits(number)))
        {
            report_atoms(atoms);
        }
        if !self.networks.is_empty()
            && let Some(address) = parse_ip_address(value)
        {
            for &length in &self.prefix_lengths[usize::from(address.is_ipv6())] {
                if let Some(atoms) = self
                    .networks
                    .get(&IpNet::new_assert(address, length).trunc())
                {
                    report_atoms(atoms);
                }
            }
        }
    }
}
