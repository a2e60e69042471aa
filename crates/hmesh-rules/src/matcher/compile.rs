//! Builds a [`Matcher`]: merges equal atoms, orders operands and chooses triggers.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::program::{ACCEPT, Operation, REJECT, append_steps};
use super::{CompiledAtom, CompiledField, HashMap, LiteralIndex, Matcher, get_name_bit};
use crate::FieldName;
use crate::expression::{Atom, Expression, Literal, Position, Predicate};

// Estimated costs, in units of one hash lookup.
const LOOKUP_COST: usize = 1;
const SCAN_COST: usize = 6;
/// Evaluating a triggered rule that does not match.
const RULE_COST: usize = 6;
const PREDICATE_COST: usize = 100;
/// A keyword is searched in every field of an event.
const KEYWORD_COST_FACTOR: usize = 2 * MESSAGE_COST_FACTOR;
/// Every line has a `message`, which is many times as long as another value.
const MESSAGE_COST_FACTOR: usize = 50;
/// A network that a rule names usually holds for a large share of all events.
const NETWORK_SHARING_COUNT: usize = 64;
/// An atom without literals triggers its rule on every value of its field, so it is the last choice.
const UNINDEXED_SHARING_COUNT: usize = 1 << 16;

impl Matcher {
    /// Compiles one expression per rule.
    pub fn compile(expressions: &[Expression]) -> Self {
        let mut compiler = Compiler::default();
        let rules: Vec<_> = expressions
            .iter()
            .map(|expression| compiler.compile_expression(expression).0)
            .collect();
        compiler.build_literal_indexes();
        for (rule_index, rule) in rules.iter().enumerate() {
            match compiler.choose_triggers(rule, true) {
                Some(triggers) => triggers
                    .into_iter()
                    .for_each(|atom_index| compiler.add_trigger(atom_index, rule_index)),
                None => compiler.matcher.untriggered_rules.push(rule_index),
            }
        }
        let mut matcher = compiler.matcher;
        let compile_rule = |rule| append_steps(rule, [REJECT, ACCEPT], &mut matcher.steps);
        matcher.first_steps = rules.iter().map(compile_rule).collect();
        matcher
    }
}

#[derive(Default)]
struct Compiler<'a> {
    matcher: Matcher,
    field_indexes: HashMap<Option<&'a FieldName>, usize>,
    atom_indexes: HashMap<&'a Atom, usize>,
    /// Avoids hashing the long list of a filter again for each rule that it applies to.
    atom_indexes_by_address: HashMap<(usize, *const Predicate), usize>,
    /// By atom index.
    statistics: Vec<AtomStatistics>,
}

struct AtomStatistics {
    evaluation_cost: usize,
    use_count: usize,
    /// The number of uses of the atom's most used literal. A value that many rules test for is
    /// probably frequent in events, and would trigger all of those rules at once.
    sharing_count: usize,
}

impl<'a> Compiler<'a> {
    /// Returns the operation and its estimated cost.
    fn compile_expression(&mut self, expression: &'a Expression) -> (Operation, usize) {
        let (operands, combine): (_, fn(_) -> _) = match expression {
            Expression::And(operands) => (operands, Operation::And),
            Expression::Or(operands) => (operands, Operation::Or),
            Expression::Not(operand) => {
                let (operation, cost) = self.compile_expression(operand);
                return (Operation::Not(Box::new(operation)), cost);
            }
            Expression::Atom(atom) => {
                let field_index = self.intern_field(atom.field.as_ref());
                let atom_index = self.intern_atom(atom, field_index);
                let operation = match *atom.predicate {
                    Predicate::AnyLiteral(_) => Operation::Literal {
                        atom_index,
                        field_index,
                    },
                    _ => Operation::Predicate { atom_index },
                };
                self.statistics[atom_index].use_count += 1;
                return (operation, self.statistics[atom_index].evaluation_cost);
            }
        };
        let mut compiled: Vec<_> = operands
            .iter()
            .map(|operand| self.compile_expression(operand))
            .collect();
        // Negations are exceptions, which rarely decide a conjunction.
        compiled.sort_by_key(|(operation, cost)| {
            (
                matches!(
                    (expression, operation),
                    (Expression::And(_), Operation::Not(_))
                ),
                *cost,
            )
        });
        let cost = compiled.iter().map(|(_, cost)| cost).sum();
        (
            combine(
                compiled
                    .into_iter()
                    .map(|(operation, _)| operation)
                    .collect(),
            ),
            cost,
        )
    }

    fn intern_field(&mut self, field: Option<&'a FieldName>) -> usize {
        let Matcher {
            reads_derived_fields,
            name_indexes,
            trigger_fields,
            fields,
            ..
        } = &mut self.matcher;
        *self.field_indexes.entry(field).or_insert_with(|| {
            let intern_name = |name: &str| {
                *reads_derived_fields |= hmesh_event::is_derived_field(name);
                name_indexes.get(name).copied().unwrap_or_else(|| {
                    name_indexes.insert(name, trigger_fields.len());
                    trigger_fields.push(Vec::new());
                    trigger_fields.len() - 1
                })
            };
            let name_indexes: Vec<_> = field
                .into_iter()
                .flat_map(FieldName::candidates)
                .map(intern_name)
                .collect();
            fields.push(CompiledField {
                name_bits: (name_indexes.iter().copied().map(get_name_bit))
                    .reduce(|left, right| left | right)
                    .unwrap_or(u64::MAX),
                name_indexes,
                literals: LiteralIndex::default(),
                triggered_rules: Vec::new(),
            });
            fields.len() - 1
        })
    }

    fn intern_atom(&mut self, atom: &'a Atom, field_index: usize) -> usize {
        let other_field_index = match &*atom.predicate {
            Predicate::FieldReference { other, .. } => self.intern_field(Some(other)),
            _ => field_index,
        };
        let insert_atom = || {
            let object_fields = atom.field.iter().filter(|_| {
                matches!(
                    *atom.predicate,
                    Predicate::Exists
                        | Predicate::Null {
                            includes_objects: false
                        }
                )
            });
            self.matcher.atoms.push(CompiledAtom {
                field_index,
                predicate: atom.predicate.clone(),
                other_field_index,
                object_prefixes: object_fields
                    .flat_map(FieldName::candidates)
                    .map(|name| format!("{name}."))
                    .collect(),
                triggered_rules: Vec::new(),
            });
            self.statistics.push(AtomStatistics {
                evaluation_cost: estimate_cost(atom),
                use_count: 0,
                sharing_count: match *atom.predicate {
                    Predicate::AnyLiteral(ref literals)
                        if literals
                            .iter()
                            .any(|literal| matches!(literal, Literal::Network(_))) =>
                    {
                        NETWORK_SHARING_COUNT
                    }
                    Predicate::AnyLiteral(_) => 0,
                    _ => UNINDEXED_SHARING_COUNT,
                },
            });
            self.matcher.atoms.len() - 1
        };
        *self
            .atom_indexes_by_address
            .entry((field_index, Arc::as_ptr(&atom.predicate)))
            .or_insert_with(|| *self.atom_indexes.entry(atom).or_insert_with(insert_atom))
    }

    fn build_literal_indexes(&mut self) {
        let mut atoms_by_literal =
            vec![BTreeMap::<_, Vec<usize>>::new(); self.matcher.fields.len()];
        for (atom_index, atom) in self.matcher.atoms.iter().enumerate() {
            if let Predicate::AnyLiteral(literals) = &*atom.predicate {
                for literal in literals {
                    atoms_by_literal[atom.field_index]
                        .entry(literal)
                        .or_default()
                        .push(atom_index);
                }
            }
        }
        for (field, atom_indexes) in self.matcher.fields.iter_mut().zip(atoms_by_literal) {
            for atoms in atom_indexes.values() {
                let use_count = atoms
                    .iter()
                    .map(|&index| self.statistics[index].use_count)
                    .sum();
                for &index in atoms {
                    let sharing_count = &mut self.statistics[index].sharing_count;
                    *sharing_count = (*sharing_count).max(use_count);
                }
            }
            field.literals = LiteralIndex::build(atom_indexes);
        }
    }

    /// Returns the cheapest atoms of which one holds whenever `operation` is `expected`.
    fn choose_triggers(&self, operation: &Operation, expected: bool) -> Option<Vec<usize>> {
        let (operands, needs_all) = match operation {
            Operation::Literal { atom_index, .. } => return expected.then(|| vec![*atom_index]),
            Operation::Predicate { atom_index } => {
                let predicate = &*self.matcher.atoms[*atom_index].predicate;
                let needs_value = !matches!(
                    predicate,
                    Predicate::Null { .. }
                        | Predicate::Exists
                        | Predicate::Compare {
                            uses_event_time: true,
                            ..
                        }
                );
                return (expected && needs_value).then(|| vec![*atom_index]);
            }
            Operation::Not(operand) => return self.choose_triggers(operand, !expected),
            Operation::And(operands) => (operands, expected),
            Operation::Or(operands) => (operands, !expected),
        };
        let choices = operands
            .iter()
            .map(|operand| self.choose_triggers(operand, expected));
        if !needs_all {
            return Some(choices.collect::<Option<Vec<_>>>()?.concat());
        }
        // Of equal choices the last wins, because a selection tends to name its broadest field first.
        choices.flatten().rev().min_by_key(|triggers| {
            let statistics = triggers.iter().map(|&index| &self.statistics[index]);
            statistics
                .map(|atom| atom.evaluation_cost + atom.sharing_count * RULE_COST)
                .sum::<usize>()
        })
    }

    fn add_trigger(&mut self, atom_index: usize, rule_index: usize) {
        let atom = &mut self.matcher.atoms[atom_index];
        match *atom.predicate {
            Predicate::AnyLiteral(_) => atom.triggered_rules.push(rule_index),
            _ => self.matcher.fields[atom.field_index]
                .triggered_rules
                .push(rule_index),
        }
        let name_indexes = &self.matcher.fields[atom.field_index].name_indexes;
        if name_indexes.is_empty() {
            self.matcher.keyword_trigger_field = Some(atom.field_index);
        }
        for &name_index in name_indexes {
            let fields = &mut self.matcher.trigger_fields[name_index];
            if !fields.contains(&atom.field_index) {
                fields.push(atom.field_index);
            }
        }
    }
}

fn estimate_cost(atom: &Atom) -> usize {
    let is_lookup = |literal: &Literal| {
        matches!(
            literal,
            Literal::Text(_, Position::Whole) | Literal::Number(_)
        )
    };
    let cost = match &*atom.predicate {
        Predicate::Null { .. } => LOOKUP_COST,
        Predicate::AnyLiteral(literals) if literals.iter().all(is_lookup) => LOOKUP_COST,
        Predicate::AnyLiteral(_) | Predicate::Exists | Predicate::Compare { .. } => SCAN_COST,
        _ => PREDICATE_COST,
    };
    match &atom.field {
        None => cost * KEYWORD_COST_FACTOR,
        Some(field) if cost > LOOKUP_COST && field.name == "message" => cost * MESSAGE_COST_FACTOR,
        Some(_) => cost,
    }
}
