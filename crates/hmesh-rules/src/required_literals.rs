//! Finds literals without which a regular expression cannot match, so that it can be indexed.
//!
//! `regex_syntax::hir::literal` extracts only prefixes and suffixes, and lists every case of them.

use regex_syntax::hir::{Class, Hir, HirKind};

use crate::pattern::fold_character;

/// Shorter literals occur in too many values to save work.
const MIN_LITERAL_BYTES: usize = 3;

/// Returns case-folded texts, one of which occurs in every case-folded match of `hir`.
pub(crate) fn find_required_literals(hir: &Hir) -> Option<Vec<String>> {
    let parts = match hir.kind() {
        HirKind::Capture(capture) => return find_required_literals(&capture.sub),
        HirKind::Repetition(repetition) if repetition.min > 0 => {
            return find_required_literals(&repetition.sub);
        }
        HirKind::Alternation(branches) => {
            let sets: Option<Vec<_>> = branches.iter().map(find_required_literals).collect();
            return Some(sets?.concat());
        }
        HirKind::Concat(parts) => parts,
        _ => {
            return Some(vec![
                get_fixed_text(hir).filter(|text| text.len() >= MIN_LITERAL_BYTES)?,
            ]);
        }
    };
    let (mut sets, mut run) = (Vec::new(), String::new());
    for part in parts {
        match get_fixed_text(part) {
            Some(text) => run.push_str(&text),
            None => {
                sets.push(vec![std::mem::take(&mut run)]);
                sets.extend(find_required_literals(part));
            }
        }
    }
    sets.push(vec![run]);
    let get_min_length = |set: &Vec<String>| set.iter().map(String::len).min();
    sets.into_iter()
        .max_by_key(get_min_length)
        .filter(|set| get_min_length(set) >= Some(MIN_LITERAL_BYTES))
}

/// Returns the text to which every match of `hir` folds, if there is one.
fn get_fixed_text(hir: &Hir) -> Option<String> {
    match hir.kind() {
        HirKind::Literal(literal) => Some(
            str::from_utf8(&literal.0)
                .ok()?
                .chars()
                .map(fold_character)
                .collect(),
        ),
        HirKind::Class(Class::Unicode(class)) => {
            let mut folded = class
                .iter()
                .flat_map(|range| range.start()..=range.end())
                .map(fold_character);
            let first = folded.next()?;
            folded
                .all(|character| character == first)
                .then(|| first.to_string())
        }
        _ => None,
    }
}
