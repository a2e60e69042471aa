//! The rules as one list of conditional jumps, which runs without recursion.

use super::{HashMap, Matcher};
use crate::expression::Predicate;

/// Up to this many rules cost less to evaluate than to trigger.
const MAX_UNTRIGGERED_RULES: usize = 8;
/// A jump target that ends the rule with a match.
pub(super) const ACCEPT: usize = usize::MAX;
/// A jump target that ends the rule without a match.
const REJECT: usize = usize::MAX - 1;

/// An expression over atom indexes, with the cheapest operands first.
#[derive(Clone, Debug)]
pub(super) enum Operation {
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

/// Tests one atom.
#[derive(Debug)]
pub(super) struct Step {
    pub atom_index: usize,
    /// The field whose scan decides the atom, if that consists of literals.
    pub literal_field_index: Option<usize>,
    /// The next step if the atom does not hold, and if it holds.
    pub targets: [usize; 2],
}

/// The rules that may match some events, and their triggers. A *position* is an index into `rules`.
#[derive(Debug, Default)]
pub(super) struct Program {
    pub steps: Vec<Step>,
    /// The index of each rule, ascending, and its first step.
    pub rules: Vec<(usize, usize)>,
    /// The positions of the rules that are evaluated for every event.
    pub untriggered_rules: Vec<usize>,
    /// Each field with triggers, and the positions that any value triggers, because their trigger has no literal.
    pub trigger_fields: Vec<(usize, Vec<usize>)>,
    /// The positions that a literal atom triggers, by atom index.
    pub triggered_rules: HashMap<usize, Vec<usize>>,
}

impl Program {
    /// Compiles the rules of `matcher` for the events whose atoms have the results of `decide_atom`.
    pub fn compile(matcher: &Matcher, mut decide_atom: impl FnMut(usize) -> Option<bool>) -> Self {
        let (mut program, mut operations) = (Self::default(), Vec::new());
        for (rule_index, rule) in matcher.rules.iter().enumerate() {
            let operation = match simplify_operation(rule, &mut decide_atom) {
                Residual::Decided(false) => continue,
                Residual::Decided(true) => Operation::And([].into()),
                Residual::Open(operation) => operation,
            };
            let first_step = append_steps(&operation, [REJECT, ACCEPT], &mut program.steps);
            program.rules.push((rule_index, first_step));
            operations.push(operation);
        }
        for (position, operation) in operations.iter().enumerate() {
            let has_triggers = operations.len() > MAX_UNTRIGGERED_RULES;
            match has_triggers
                .then(|| choose_triggers(matcher, operation, true))
                .flatten()
            {
                Some(triggers) => (triggers.into_iter())
                    .for_each(|atom_index| program.add_trigger(matcher, atom_index, position)),
                None => program.untriggered_rules.push(position),
            }
        }
        program
    }

    fn add_trigger(&mut self, matcher: &Matcher, atom_index: usize, position: usize) {
        let (atom, fields) = (&matcher.atoms[atom_index], &mut self.trigger_fields);
        let index = (fields
            .iter()
            .position(|(index, _)| *index == atom.field_index))
        .unwrap_or_else(|| {
            fields.push((atom.field_index, Vec::new()));
            fields.len() - 1
        });
        match *atom.predicate {
            Predicate::AnyLiteral(_) => self.triggered_rules.entry(atom_index).or_default(),
            _ => &mut fields[index].1,
        }
        .push(position);
    }
}

/// What remains of an operation once some atoms are known.
enum Residual {
    Decided(bool),
    Open(Operation),
}

fn simplify_operation(
    operation: &Operation,
    decide_atom: &mut impl FnMut(usize) -> Option<bool>,
) -> Residual {
    let (operands, decisive, combine): (_, _, fn(_) -> _) = match operation {
        Operation::And(operands) => (operands, false, Operation::And),
        Operation::Or(operands) => (operands, true, Operation::Or),
        Operation::Not(operand) => {
            return match simplify_operation(operand, decide_atom) {
                Residual::Decided(value) => Residual::Decided(!value),
                Residual::Open(operand) => Residual::Open(Operation::Not(operand.into())),
            };
        }
        Operation::Literal { atom_index, .. } | Operation::Predicate { atom_index } => {
            return decide_atom(*atom_index)
                .map_or_else(|| Residual::Open(operation.clone()), Residual::Decided);
        }
    };
    let mut open = Vec::new();
    for operand in operands {
        match simplify_operation(operand, decide_atom) {
            Residual::Decided(value) if value == decisive => return Residual::Decided(value),
            Residual::Decided(_) => {}
            Residual::Open(operand) => open.push(operand),
        }
    }
    match open.is_empty() {
        true => Residual::Decided(!decisive),
        false => Residual::Open(combine(open.into())),
    }
}

/// Returns the cheapest atoms of which one holds whenever `operation` is `expected`.
fn choose_triggers(matcher: &Matcher, operation: &Operation, expected: bool) -> Option<Vec<usize>> {
    let (operands, needs_all) = match operation {
        Operation::Literal { atom_index, .. } => return expected.then(|| vec![*atom_index]),
        Operation::Predicate { atom_index } => {
            let predicate = &*matcher.atoms[*atom_index].predicate;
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
        Operation::Not(operand) => return choose_triggers(matcher, operand, !expected),
        Operation::And(operands) => (operands, expected),
        Operation::Or(operands) => (operands, !expected),
    };
    let choices = operands
        .iter()
        .map(|operand| choose_triggers(matcher, operand, expected));
    if !needs_all {
        return Some(choices.collect::<Option<Vec<_>>>()?.concat());
    }
    // Of equal choices the last wins, because a selection tends to name its broadest field first.
    choices.flatten().rev().min_by_key(|triggers| {
        triggers
            .iter()
            .map(|&index| matcher.atoms[index].trigger_cost)
            .sum::<usize>()
    })
}

/// Appends the steps of `operation`, which end at one of `targets`. Returns the first step to run.
fn append_steps(operation: &Operation, targets: [usize; 2], steps: &mut Vec<Step>) -> usize {
    let [on_false, on_true] = targets;
    let (atom_index, literal_field_index) = match operation {
        Operation::And(operands) => {
            return (operands.iter()).rfold(on_true, |next, operand| {
                append_steps(operand, [on_false, next], steps)
            });
        }
        Operation::Or(operands) => {
            return (operands.iter()).rfold(on_false, |next, operand| {
                append_steps(operand, [next, on_true], steps)
            });
        }
        Operation::Not(operand) => return append_steps(operand, [on_true, on_false], steps),
        Operation::Literal {
            atom_index,
            field_index,
        } => (*atom_index, Some(*field_index)),
        Operation::Predicate { atom_index } => (*atom_index, None),
    };
    steps.push(Step {
        atom_index,
        literal_field_index,
        targets,
    });
    steps.len() - 1
}
