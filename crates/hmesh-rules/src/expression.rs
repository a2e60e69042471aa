//! Boolean expressions over the fields of an event: what a detection rule is parsed into.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use ipnet::IpNet;

use crate::FieldName;
use crate::pattern::Pattern;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Expression {
    /// True if empty.
    And(Vec<Expression>),
    /// False if empty.
    Or(Vec<Expression>),
    Not(Box<Expression>),
    Atom(Atom),
}

/// A predicate on one field. It holds if any of the field's values satisfies it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Atom {
    /// `None` for a keyword, which is searched in every field.
    pub field: Option<FieldName>,
    pub predicate: Arc<Predicate>,
}

#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) enum Predicate {
    /// The only predicate that the matcher indexes.
    AnyLiteral(Vec<Literal>),
    Wildcard {
        pattern: Pattern,
        is_cased: bool,
    },
    Regex(ComparableRegex),
    Exists,
    /// The field is null or missing.
    Null {
        /// Whether it holds for an object too, which saves a scan of the event's field names.
        includes_objects: bool,
    },
    /// The value, or a part of it as a timestamp, compares with the bound as one of `orderings`.
    Compare {
        time_part: Option<TimePart>,
        /// Whether the field only gives the zone of the event's time. A raw log line has no
        /// `@timestamp` field, or that of the envelope in which a shipper sent it.
        uses_event_time: bool,
        orderings: &'static [Ordering],
        bound_bits: u64,
    },
    FieldReference {
        other: FieldName,
        position: Position,
        is_cased: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Literal {
    /// Case-folded text. Empty only with `Position::Whole`.
    Text(String, Position),
    /// The result of [`get_number_bits`].
    Number(u64),
    Network(IpNet),
}

/// Where in a value a text has to occur.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Position {
    Whole,
    Prefix,
    Suffix,
    Anywhere,
}

impl Position {
    pub fn allows_text_before(self) -> bool {
        matches!(self, Self::Suffix | Self::Anywhere)
    }

    pub fn allows_text_after(self) -> bool {
        matches!(self, Self::Prefix | Self::Anywhere)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum TimePart {
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Year,
}

/// A regular expression that is compared by its source text, so that rules can share it.
#[derive(Debug)]
pub(crate) struct ComparableRegex(pub regex::Regex);

impl PartialEq for ComparableRegex {
    fn eq(&self, other: &Self) -> bool {
        self.0.as_str() == other.0.as_str()
    }
}

impl Eq for ComparableRegex {}

impl Hash for ComparableRegex {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.as_str().hash(hasher);
    }
}

/// Parses a finite decimal number.
pub(crate) fn parse_number(text: &str) -> Option<f64> {
    // Ports and status codes are several times faster to read as integers.
    (text.parse::<u32>().ok().map(f64::from))
        .or_else(|| text.parse().ok().filter(|number: &f64| number.is_finite()))
}

/// Returns a hashable form of `number`. Adding zero turns -0 into 0.
pub(crate) fn get_number_bits(number: f64) -> u64 {
    (number + 0.0).to_bits()
}

impl Atom {
    /// Returns the atom's result for an event that lacks its field.
    pub fn matches_missing_field(&self) -> bool {
        matches!(*self.predicate, Predicate::Null { .. })
    }
}

impl std::ops::Not for Expression {
    type Output = Self;

    fn not(self) -> Self {
        match self {
            Self::Not(operand) => *operand,
            other => Self::Not(Box::new(other)),
        }
    }
}

impl Expression {
    pub fn from_predicate(field: Option<&str>, predicate: Predicate) -> Self {
        Self::Atom(Atom {
            field: field.map(FieldName::from),
            predicate: Arc::new(predicate),
        })
    }

    pub fn all_of(operands: impl IntoIterator<Item = Self>) -> Self {
        let flattened = operands.into_iter().flat_map(|operand| match operand {
            Self::And(nested) => nested,
            other => vec![other],
        });
        Self::unwrap_single(flattened.collect(), Self::And)
    }

    /// Whether it matches only events whose `field` equals `text`, which is in lower case.
    pub fn requires_text(&self, field: &str, text: &str) -> bool {
        let requires_text = |operand: &Self| operand.requires_text(field, text);
        match self {
            Self::And(operands) => operands.iter().any(requires_text),
            Self::Or(operands) => operands.iter().all(requires_text),
            Self::Not(_) => false,
            Self::Atom(atom) => {
                (atom.field.as_ref()).is_some_and(|name| name.name == field)
                    && matches!(&*atom.predicate, Predicate::AnyLiteral(literals)
                        if *literals == [Literal::Text(text.to_owned(), Position::Whole)])
            }
        }
    }

    pub fn any_of(operands: impl IntoIterator<Item = Self>) -> Self {
        let flattened = operands.into_iter().flat_map(|operand| match operand {
            Self::Or(nested) => nested,
            other => vec![other],
        });
        Self::unwrap_single(flattened.collect(), Self::Or)
    }

    /// Like `any_of` for operands that all test `field`, whose literals become one atom.
    pub fn any_value_of(field: Option<&str>, mut operands: Vec<Self>) -> Self {
        let mut literals = Vec::new();
        operands.retain(|operand| {
            let Self::Atom(atom) = operand else {
                return true;
            };
            let Predicate::AnyLiteral(own_literals) = &*atom.predicate else {
                return true;
            };
            literals.extend_from_slice(own_literals);
            false
        });
        if !literals.is_empty() {
            literals.sort();
            literals.dedup();
            operands.push(Self::from_predicate(field, Predicate::AnyLiteral(literals)));
        }
        Self::any_of(operands)
    }

    fn unwrap_single(operands: Vec<Self>, combine: fn(Vec<Self>) -> Self) -> Self {
        <[Self; 1]>::try_from(operands).map_or_else(combine, |[operand]| operand)
    }

    /// Evaluates in three-valued logic, where `None` is unknown.
    pub fn evaluate(&self, evaluate_atom: &impl Fn(&Atom) -> Option<bool>) -> Option<bool> {
        let (operands, decisive) = match self {
            Self::Atom(atom) => return evaluate_atom(atom),
            Self::Not(operand) => return operand.evaluate(evaluate_atom).map(|value| !value),
            Self::And(operands) => (operands, false),
            Self::Or(operands) => (operands, true),
        };
        let mut result = Some(!decisive);
        for operand in operands {
            match operand.evaluate(evaluate_atom) {
                Some(value) if value == decisive => return Some(decisive),
                Some(_) => {}
                None => result = None,
            }
        }
        result
    }

    /// Returns whether an event with none of the fields and keywords matches.
    pub fn matches_empty_event(&self) -> bool {
        self.evaluate(&|atom| Some(atom.matches_missing_field())) == Some(true)
    }

    pub fn collect_atoms(&self) -> Vec<&Atom> {
        match self {
            Self::Atom(atom) => vec![atom],
            Self::Not(operand) => operand.collect_atoms(),
            Self::And(operands) | Self::Or(operands) => {
                operands.iter().flat_map(Self::collect_atoms).collect()
            }
        }
    }

    /// Replaces every field name with the result of `map_field`.
    pub fn map_fields(&mut self, map_field: &impl Fn(&str) -> FieldName) {
        match self {
            Self::Atom(atom) => {
                atom.field = atom.field.as_ref().map(|field| map_field(&field.name));
                if let &Predicate::FieldReference {
                    ref other,
                    position,
                    is_cased,
                } = &*atom.predicate
                {
                    let other = map_field(&other.name);
                    atom.predicate = Arc::new(Predicate::FieldReference {
                        other,
                        position,
                        is_cased,
                    });
                }
            }
            Self::Not(operand) => operand.map_fields(map_field),
            Self::And(operands) | Self::Or(operands) => {
                operands
                    .iter_mut()
                    .for_each(|operand| operand.map_fields(map_field));
            }
        }
    }
}
