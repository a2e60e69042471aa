//! Runs a [`Matcher`] on one event.

use super::field_source::FieldSource;
use super::program::ACCEPT;
use super::time_part::{extract_event_time_part, extract_time_part};
use super::{CompiledAtom, CompiledField, Matcher, get_name_bit};
use crate::expression::{Position, Predicate, parse_number};
use crate::pattern::fold_text;

/// Ends a list in `ValueLists::next_values`.
const END_OF_LIST: usize = usize::MAX;
/// `fieldref` compares every pair of two arrays, so only this many elements of each take part.
const MAX_REFERENCE_VALUES: usize = 256;

/// Scratch memory for matching. Keep one per thread; it can be reused with any pack.
#[derive(Debug, Default)]
pub struct MatchState {
    values: ValueLists,
    results: Results,
}

/// The values of the current event, as one linked list per name index.
#[derive(Debug, Default)]
struct ValueLists {
    /// Counts events. An entry here or in `Results` is valid only if it carries the current
    /// generation, so nothing has to be cleared between events.
    generation: u64,
    /// By name index: a generation and an index into the event's fields.
    heads: Vec<(u64, usize)>,
    /// By index into the event's fields: the next value with the same name.
    next_values: Vec<usize>,
    present_names: Vec<usize>,
    /// The union of [`get_name_bit`] over `present_names`.
    present_name_bits: u64,
}

#[derive(Debug, Default)]
struct Results {
    /// By field index: the generation in which its literals were scanned.
    scanned_fields: Vec<u64>,
    /// By atom index: twice the generation of its evaluation, plus 1 if it held.
    atoms: Vec<u64>,
    /// The triggered rules, and in the end those that matched.
    rules: Vec<usize>,
    fold_buffer: String,
}

impl Matcher {
    pub fn match_event<'a>(
        &self,
        event: &(impl FieldSource + ?Sized),
        state: &'a mut MatchState,
    ) -> &'a [usize] {
        let MatchState { values, results } = state;
        values.load_event(self, event);
        grow_vector(&mut results.scanned_fields, self.fields.len());
        grow_vector(&mut results.atoms, self.atoms.len());
        results.rules.clear();
        results.rules.extend(self.untriggered_rules.iter().copied());

        let context = Context {
            matcher: self,
            event,
            values,
        };
        for &name_index in &values.present_names {
            for &field_index in &self.trigger_fields[name_index] {
                context.scan_field(field_index, results);
            }
        }
        if let Some(field_index) = self.keyword_trigger_field {
            context.scan_field(field_index, results);
        }
        // Every field with triggers is scanned or absent, so evaluation triggers no further rule.
        let mut rules = std::mem::take(&mut results.rules);
        rules.sort_unstable();
        rules.dedup();
        rules.retain(|&index| context.evaluate_rule(self.first_steps[index], results));
        results.rules = rules;
        &results.rules
    }
}

#[inline]
fn grow_vector<T: Clone + Default>(vector: &mut Vec<T>, length: usize) {
    if vector.len() < length {
        vector.resize(length, T::default());
    }
}

impl ValueLists {
    fn load_event(&mut self, matcher: &Matcher, event: &(impl FieldSource + ?Sized)) {
        self.generation += 1;
        self.present_names.clear();
        self.present_name_bits = 0;
        grow_vector(&mut self.heads, matcher.trigger_fields.len());
        grow_vector(&mut self.next_values, event.get_field_count());
        for index in 0..event.get_field_count() {
            let name = event.get_name(index);
            if let Some(&name_index) = matcher.name_indexes.get(name) {
                let (generation, previous) =
                    std::mem::replace(&mut self.heads[name_index], (self.generation, index));
                self.next_values[index] = if generation == self.generation {
                    previous
                } else {
                    self.present_names.push(name_index);
                    self.present_name_bits |= get_name_bit(name_index);
                    END_OF_LIST
                };
            }
        }
    }
}

struct Context<'a, E: ?Sized> {
    matcher: &'a Matcher,
    event: &'a E,
    values: &'a ValueLists,
}

impl<'a, E: FieldSource + ?Sized> Context<'a, E> {
    /// Returns the event's entries for a field, nulls included, in no particular order.
    #[inline]
    fn get_entries(&self, field_index: usize) -> impl Iterator<Item = Option<&'a str>> {
        let name_indexes = &self.matcher.fields[field_index].name_indexes;
        let is_keyword = name_indexes.is_empty();
        let mut heads = name_indexes
            .iter()
            .map(|&name_index| self.values.heads[name_index]);
        let mut index = match heads.find(|(generation, _)| *generation == self.values.generation) {
            Some((_, index)) => index,
            None if is_keyword => 0,
            None => END_OF_LIST,
        };
        let field_count = self.event.get_field_count();
        std::iter::from_fn(move || {
            let entry = (index < field_count).then(|| self.event.get_value(index))?;
            index = if is_keyword {
                index + 1
            } else {
                self.values.next_values[index]
            };
            Some(entry)
        })
    }

    #[inline]
    fn get_values(&self, field_index: usize) -> impl Iterator<Item = &'a str> {
        self.get_entries(field_index).flatten()
    }

    #[inline]
    fn encode_result(&self, holds: bool) -> u64 {
        self.values.generation * 2 + u64::from(holds)
    }

    /// Records the literal atoms of a field that hold, and the rules that they trigger.
    fn scan_field(&self, field_index: usize, results: &mut Results) {
        results.scanned_fields[field_index] = self.values.generation;
        let CompiledField {
            literals,
            triggered_rules,
            ..
        } = &self.matcher.fields[field_index];
        let mut triggered_rules = triggered_rules.iter().copied();
        let holds = self.encode_result(true);
        for value in self.get_values(field_index) {
            results.rules.extend(&mut triggered_rules);
            literals.scan_value(value, &mut results.fold_buffer, |atom_indexes| {
                for &atom_index in atom_indexes {
                    if std::mem::replace(&mut results.atoms[atom_index], holds) != holds {
                        results.rules.extend(
                            self.matcher.atoms[atom_index]
                                .triggered_rules
                                .iter()
                                .copied(),
                        );
                    }
                }
            });
        }
    }

    #[inline]
    fn evaluate_rule(&self, mut step_index: usize, results: &mut Results) -> bool {
        while let Some(step) = self.matcher.steps.get(step_index) {
            let atom_index = step.atom_index;
            match step.literal_field_index {
                Some(field_index)
                    if self.may_have_field(field_index)
                        && results.scanned_fields[field_index] != self.values.generation =>
                {
                    self.scan_field(field_index, results)
                }
                None if results.atoms[atom_index] < self.encode_result(false) => {
                    let holds = self.evaluate_predicate(&self.matcher.atoms[atom_index]);
                    results.atoms[atom_index] = self.encode_result(holds);
                }
                _ => {}
            }
            step_index =
                step.targets[usize::from(results.atoms[atom_index] == self.encode_result(true))];
        }
        step_index == ACCEPT
    }

    #[inline]
    fn may_have_field(&self, field_index: usize) -> bool {
        let name_bits = self.matcher.fields[field_index].name_bits;
        name_bits & self.values.present_name_bits != 0 || name_bits == u64::MAX
    }

    fn is_object(&self, atom: &CompiledAtom) -> bool {
        atom.object_prefixes.iter().any(|prefix| {
            (0..self.event.get_field_count())
                .any(|index| self.event.get_name(index).starts_with(prefix))
        })
    }

    #[inline(never)]
    fn evaluate_predicate(&self, atom: &CompiledAtom) -> bool {
        let mut values = self.get_values(atom.field_index);
        match &*atom.predicate {
            Predicate::AnyLiteral(_) => unreachable!("literals compile to Operation::Literal"),
            Predicate::Wildcard { pattern, is_cased } => {
                values.any(|value| pattern.matches(value, *is_cased))
            }
            Predicate::Regex(regex) => values.any(|value| regex.0.is_match(value)),
            Predicate::Null { .. } => values.next().is_none() && !self.is_object(atom),
            Predicate::Exists => {
                self.get_entries(atom.field_index).next().is_some() || self.is_object(atom)
            }
            Predicate::Compare {
                time_part,
                uses_event_time,
                orderings,
                bound_bits,
            } => {
                let compare_number = |number: Option<f64>| {
                    number
                        .and_then(|number| number.partial_cmp(&f64::from_bits(*bound_bits)))
                        .is_some_and(|ordering| orderings.contains(&ordering))
                };
                match (time_part, self.event.get_time_ms()) {
                    (None, _) => values.any(|value| compare_number(parse_number(value))),
                    (Some(part), Some(time_ms)) if *uses_event_time => {
                        compare_number(extract_event_time_part(time_ms, values.next(), *part))
                    }
                    (Some(part), time_ms) => values.any(|value| {
                        compare_number(extract_time_part(value, time_ms.unwrap_or(0), *part))
                    }),
                }
            }
            Predicate::FieldReference {
                position, is_cased, ..
            } => values.take(MAX_REFERENCE_VALUES).any(|value| {
                self.get_values(atom.other_field_index)
                    .take(MAX_REFERENCE_VALUES)
                    .any(|other| contains_at(value, other, *position, *is_cased))
            }),
        }
    }
}

fn contains_at(value: &str, text: &str, position: Position, is_cased: bool) -> bool {
    if !is_cased {
        return contains_at(
            fold_text(value, &mut String::new()),
            fold_text(text, &mut String::new()),
            position,
            true,
        );
    }
    match position {
        Position::Whole => value == text,
        Position::Prefix => value.starts_with(text),
        Position::Suffix => value.ends_with(text),
        Position::Anywhere => value.contains(text),
    }
}
