//! Builds a [`Matcher`]: merges equal atoms, orders operands and estimates costs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::program::{Operation, Program};
use super::shapes::SELECTOR_NAMES;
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

static NEXT_MATCHER_ID: AtomicU64 = AtomicU64::new(1);

impl Matcher {
    /// Compiles one expression per rule.
    pub fn compile(expressions: &[Expression]) -> Self {
        let mut compiler = Compiler::default();
        let rules: Vec<_> = expressions
            .iter()
            .map(|expression| compiler.compile_expression(expression).0)
            .collect();
        compiler.build_literal_indexes();
        let mut matcher = compiler.matcher;
        for (atom, statistics) in matcher.atoms.iter_mut().zip(compiler.statistics) {
            atom.trigger_cost = statistics.evaluation_cost + statistics.sharing_count * RULE_COST;
        }
        matcher.id = NEXT_MATCHER_ID.fetch_add(1, Ordering::Relaxed);
        matcher.rules = rules;
        matcher.general_program = Program::compile(&matcher, |_| None);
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
            is_selector,
            fields,
            ..
        } = &mut self.matcher;
        *self.field_indexes.entry(field).or_insert_with(|| {
            let intern_name = |name: &str| {
                *reads_derived_fields |= hmesh_event::is_derived_field(name);
                name_indexes.get(name).copied().unwrap_or_else(|| {
                    name_indexes.insert(name, is_selector.len());
                    is_selector.push(SELECTOR_NAMES.contains(&name));
                    is_selector.len() - 1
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
                trigger_cost: 0,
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
