//! Runs a [`Matcher`] on one event.

use super::field_source::FieldSource;
use super::layout::{END_OF_LIST, Layout, LayoutCache};
use super::program::{ACCEPT, Program};
use super::shapes::ShapeCache;
use super::time_part::{extract_event_time_part, extract_time_part};
use super::{CompiledAtom, Matcher};
use crate::expression::{Position, Predicate, parse_number};
use crate::pattern::fold_text;

/// `fieldref` compares every pair of two arrays, so only this many elements of each take part.
const MAX_REFERENCE_VALUES: usize = 256;

/// Scratch memory for matching. Keep one per thread; it can be reused with any pack.
#[derive(Debug, Default)]
pub struct MatchState {
    /// Counts events. An entry in `results` is valid only if it carries the current generation, so
    /// nothing has to be cleared between events.
    generation: u64,
    layouts: LayoutCache,
    /// The current event's shape.
    shape: Vec<u64>,
    shapes: ShapeCache,
    results: Results,
}

#[derive(Debug, Default)]
struct Results {
    /// By field index: the generation in which its literals were scanned.
    scanned_fields: Vec<u64>,
    /// By atom index: twice the generation of its evaluation, plus 1 if it held.
    atoms: Vec<u64>,
    /// The positions of the triggered rules.
    positions: Vec<usize>,
    /// The rules that matched.
    rules: Vec<usize>,
    fold_buffer: String,
}

impl Matcher {
    pub fn match_event<'a>(
        &self,
        event: &(impl FieldSource + ?Sized),
        state: &'a mut MatchState,
    ) -> &'a [usize] {
        let MatchState {
            generation,
            layouts,
            shape,
            shapes,
            results,
        } = state;
        *generation += 1;
        let layout = layouts.find_layout(self, event);
        layout.encode_shape(event, shape);
        grow_vector(&mut results.scanned_fields, self.fields.len());
        grow_vector(&mut results.atoms, self.atoms.len());
        let context = Context {
            matcher: self,
            event,
            layout,
            generation: *generation,
        };
        let compile_program =
            || Program::compile(self, |atom_index| context.decide_atom(atom_index, results));
        let program = shapes.find_program(self.id, shape, compile_program);
        context.run_program(program.unwrap_or(&self.general_program), results);
        &results.rules
    }
}

#[inline]
fn grow_vector<T: Clone + Default>(vector: &mut Vec<T>, length: usize) {
    if vector.len() < length {
        vector.resize(length, T::default());
    }
}

struct Context<'a, E: ?Sized> {
    matcher: &'a Matcher,
    event: &'a E,
    layout: &'a Layout,
    generation: u64,
}

impl<'a, E: FieldSource + ?Sized> Context<'a, E> {
    /// Returns the event's entries for a field, nulls included, in no particular order.
    #[inline]
    fn get_entries(&self, field_index: usize) -> impl Iterator<Item = Option<&'a str>> {
        let name_indexes = &self.matcher.fields[field_index].name_indexes;
        let is_keyword = name_indexes.is_empty();
        let mut index = match self.find_supplier(name_indexes) {
            Some(name_index) => self.layout.heads[name_index],
            None if is_keyword => 0,
            None => END_OF_LIST,
        } as usize;
        let field_count = self.event.get_field_count();
        std::iter::from_fn(move || {
            let entry = (index < field_count).then(|| self.event.get_value(index))?;
            index = if is_keyword {
                index + 1
            } else {
                self.layout.next_entries[index] as usize
            };
            Some(entry)
        })
    }

    /// Returns the first of `name_indexes` that the event has.
    #[inline]
    fn find_supplier(&self, name_indexes: &[usize]) -> Option<usize> {
        (name_indexes.iter().copied()).find(|&index| self.layout.heads[index] != END_OF_LIST)
    }

    #[inline]
    fn get_values(&self, field_index: usize) -> impl Iterator<Item = &'a str> {
        self.get_entries(field_index).flatten()
    }

    #[inline]
    fn encode_result(&self, holds: bool) -> u64 {
        self.generation * 2 + u64::from(holds)
    }

    /// Returns the result of an atom if it is equal for all events of this one's shape.
    fn decide_atom(&self, atom_index: usize, results: &mut Results) -> Option<bool> {
        let atom = &self.matcher.atoms[atom_index];
        let name_indexes = &self.matcher.fields[atom.field_index].name_indexes;
        let supplier = self.find_supplier(name_indexes);
        let is_decided = match (&*atom.predicate, supplier) {
            _ if name_indexes.is_empty() => false,
            (
                Predicate::Compare {
                    time_part: Some(_), ..
                },
                _,
            ) => false,
            // The names of an object's members are not in the shape.
            (_, None) => atom.object_prefixes.is_empty(),
            (Predicate::Exists, _) => true,
            (Predicate::Null { .. }, _) => self
                .get_entries(atom.field_index)
                .all(|entry| entry.is_some()),
            (Predicate::FieldReference { .. }, _) => false,
            (_, Some(name_index)) => self.matcher.is_selector[name_index],
        };
        let is_literal = matches!(*atom.predicate, Predicate::AnyLiteral(_));
        is_decided.then(|| {
            self.evaluate_atom(atom_index, is_literal.then_some(atom.field_index), results)
        })
    }

    /// Sets `results.rules`. No trigger is on a field whose literals [`Self::decide_atom`] has scanned.
    #[inline]
    fn run_program(&self, program: &Program, results: &mut Results) {
        let mut positions = std::mem::take(&mut results.positions);
        let candidates = if program.trigger_fields.is_empty() {
            &program.untriggered_rules
        } else {
            positions.clone_from(&program.untriggered_rules);
            for (field_index, triggered_rules) in &program.trigger_fields {
                if self.may_have_field(*field_index)
                    && self.get_values(*field_index).next().is_some()
                {
                    positions.extend(triggered_rules.iter().copied());
                    self.scan_field(*field_index, results, |atom_index| {
                        positions.extend(
                            program
                                .triggered_rules
                                .get(&atom_index)
                                .into_iter()
                                .flatten(),
                        );
                    });
                }
            }
            positions.sort_unstable();
            positions.dedup();
            &positions
        };
        results.rules.clear();
        for &position in candidates {
            let (rule_index, mut step_index) = program.rules[position];
            while let Some(step) = program.steps.get(step_index) {
                let holds = self.evaluate_atom(step.atom_index, step.literal_field_index, results);
                step_index = step.targets[usize::from(holds)];
            }
            if step_index == ACCEPT {
                results.rules.push(rule_index);
            }
        }
        results.positions = positions;
    }

    /// Records the literal atoms of a field that hold, and calls `report_atom` once for each.
    #[inline(never)]
    fn scan_field(
        &self,
        field_index: usize,
        results: &mut Results,
        mut report_atom: impl FnMut(usize),
    ) {
        results.scanned_fields[field_index] = self.generation;
        let literals = &self.matcher.fields[field_index].literals;
        let holds = self.encode_result(true);
        for value in self.get_values(field_index) {
            literals.scan_value(value, &mut results.fold_buffer, |atom_indexes| {
                for &atom_index in atom_indexes {
                    if std::mem::replace(&mut results.atoms[atom_index], holds) != holds {
                        report_atom(atom_index);
                    }
                }
            });
        }
    }

    #[inline(always)]
    fn evaluate_atom(
        &self,
        atom_index: usize,
        literal_field_index: Option<usize>,
        results: &mut Results,
    ) -> bool {
        match literal_field_index {
            Some(field_index) if results.scanned_fields[field_index] != self.generation => {
                self.scan_field(field_index, results, drop)
            }
            None if results.atoms[atom_index] < self.encode_result(false) => {
                let holds = self.evaluate_predicate(&self.matcher.atoms[atom_index]);
                results.atoms[atom_index] = self.encode_result(holds);
            }
            _ => {}
        }
        results.atoms[atom_index] == self.encode_result(true)
    }

    #[inline]
    fn may_have_field(&self, field_index: usize) -> bool {
        let name_bits = self.matcher.fields[field_index].name_bits;
        name_bits & self.layout.present_name_bits != 0 || name_bits == u64::MAX
    }

    fn is_object(&self, atom: &CompiledAtom) -> bool {
        atom.object_prefixes
            .iter()
            .any(|prefix| (self.event.list_names()).any(|(name, _)| name.starts_with(prefix)))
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
