//! Routing by `logsource`, and the mapping of Sigma's standard field names to ECS.
//!
//! For a rule with a known `logsource`, an event is in one of three classes:
//!
//! - It is from that source: the rule applies, and its field names are mapped.
//! - It is from another known source: the rule does not apply.
//! - It does not name its source, like most JSON that applications write: the rule applies with
//!   its field names as written, unless it would match an event that has none of them.

mod routes;
mod windows;

use crate::FieldName;
use crate::error::LineError;
use crate::expression::{Atom, Expression, Position, Predicate};
use crate::pattern::Pattern;
use crate::sigma::yaml::Node;

/// The `product`, `category` and `service` in lower case, each empty if absent.
#[derive(Default)]
pub(crate) struct LogSource([String; 3]);

impl LogSource {
    pub fn parse(root: &Node) -> Result<Self, LineError> {
        let Some(node) = root.get("logsource") else {
            return Ok(Self::default());
        };
        node.as_mapping("logsource")?;
        let get_value = |key| Ok(node.get_text(key)?.unwrap_or_default().to_lowercase());
        Ok(Self([
            get_value("product")?,
            get_value("category")?,
            get_value("service")?,
        ]))
    }

    /// Returns whether `other` has every attribute that `self` has.
    pub fn includes(&self, other: &Self) -> bool {
        self.0
            .iter()
            .zip(&other.0)
            .all(|(own, other)| own.is_empty() || own == other)
    }

    pub fn find_route(&self) -> Option<Route> {
        let [product, category, service] = &self.0;
        routes::find_route(product, category, service)
    }
}

/// Pairs of a Sigma field name and an ECS equivalent. A name may have several pairs.
type FieldTable = &'static [(&'static str, &'static str)];

/// What is known about the events of one log source.
pub(crate) struct Route {
    /// Holds for events from this source.
    selector: Expression,
    /// Fields that name an event's source, besides `event.dataset`.
    discriminators: &'static [&'static str],
    field_tables: Vec<FieldTable>,
    /// The prefix under which events keep their original fields, if they keep them.
    native_prefix: Option<&'static str>,
    /// The `event.dataset` of the events that may be from this source, but do not name it.
    unlabelled_dataset: Option<&'static str>,
}

impl Route {
    /// Restricts `expression` to this source, as the module documentation describes.
    pub fn apply(&self, expression: Expression) -> Expression {
        let map_fields = |mut expression: Expression| {
            expression.map_fields(&|name| self.map_field(name));
            expression
        };
        let selector = map_fields(self.selector.clone());
        let mut mapped = map_fields(expression.clone());
        widen_fields(&mut mapped);
        if expression.matches_empty_event() {
            return Expression::all_of([selector, mapped]);
        }
        let mut known_dataset = match_field("event.dataset", routes::KNOWN_DATASETS);
        if let Some(dataset) = self.unlabelled_dataset {
            known_dataset =
                Expression::all_of([known_dataset, !match_field("event.dataset", &[dataset])]);
        }
        let mut source_markers = vec![known_dataset];
        source_markers.extend(self.discriminators.iter().map(|name| require_field(name)));
        // Keywords alone would also match the syslog lines of every unrecognized program.
        if expression
            .evaluate(&|atom| atom.field.as_ref().map(|_| atom.matches_missing_field()))
            .is_none()
        {
            source_markers.push(require_field("process.name"));
        }
        let is_unlabelled = !map_fields(Expression::any_of(source_markers));
        if mapped == expression {
            return Expression::all_of([expression, Expression::any_of([selector, is_unlabelled])]);
        }
        Expression::any_of([
            Expression::all_of([selector.clone(), mapped]),
            Expression::all_of([expression, !selector, is_unlabelled]),
        ])
    }

    /// Returns whether events from this source can have the field `name`.
    pub fn provides_field(&self, name: &str) -> bool {
        self.native_prefix.is_some() || self.get_equivalents(name).next().is_some()
    }

    /// Maps a field that a detection compares. The original value has precedence, because rules
    /// test for its placeholders (`IpAddress: '-'`).
    fn map_field(&self, name: &str) -> FieldName {
        let prefix = self
            .native_prefix
            .filter(|prefix| !prefix.is_empty() && !name.contains('.'));
        let native_name = prefix.map(|prefix| format!("{prefix}{name}"));
        FieldName {
            name: name.to_owned(),
            fallbacks: native_name
                .into_iter()
                .chain(self.get_equivalents(name))
                .collect(),
            constants: Vec::new(),
        }
    }

    /// Maps a field that a correlation groups by or counts. An ECS equivalent replaces the
    /// original value, because it is normalized and never a placeholder.
    pub fn map_entity_field(&self, name: &str) -> FieldName {
        let mut field = self.map_field(name);
        if field
            .fallbacks
            .iter()
            .any(|name| name == "source.ip" || name == "user.name")
        {
            field.fallbacks = self.get_equivalents(name).collect();
        }
        // A rule for several formats needs the one spelling that they share.
        if let [equivalent] = &mut field.fallbacks[..]
            && self.native_prefix.is_none()
            && routes::NORMALIZED_FIELDS.contains(&equivalent.as_str())
        {
            std::mem::swap(&mut field.name, equivalent);
        }
        field
    }

    fn get_equivalents(&self, name: &str) -> impl Iterator<Item = String> {
        let pairs = self.field_tables.iter().copied().flatten();
        pairs
            .filter(move |(sigma_name, _)| sigma_name.eq_ignore_ascii_case(name))
            .map(|(_, ecs_name)| (*ecs_name).to_owned())
    }
}

/// Returns the second field in which a comparison with `field` may hold.
fn find_alternative_field(field: &FieldName) -> Option<&str> {
    match &field.fallbacks[..] {
        // Many published rules put a path in `cs-uri-query`.
        [name] if name == "url.query" => Some("url.original"),
        [.., name] if routes::NORMALIZED_FIELDS.contains(&name.as_str()) => Some(name),
        _ => None,
    }
}

/// Lets each comparison hold for its alternative field too. Tests for a missing field keep their meaning.
fn widen_fields(expression: &mut Expression) {
    match expression {
        Expression::And(operands) | Expression::Or(operands) => {
            operands.iter_mut().for_each(widen_fields)
        }
        Expression::Not(operand) => widen_fields(operand),
        Expression::Atom(atom) => {
            if let Some(name) = atom.field.as_ref().and_then(find_alternative_field)
                && !matches!(*atom.predicate, Predicate::Null { .. } | Predicate::Exists)
            {
                let alternative = Atom {
                    field: Some(name.into()),
                    ..atom.clone()
                };
                *expression = Expression::any_of([atom.clone(), alternative].map(Expression::Atom));
            }
        }
    }
}

/// Returns an expression that holds if `field` matches one of the Sigma strings `patterns`.
fn match_field(field: &str, patterns: &[&str]) -> Expression {
    let operands = patterns
        .iter()
        .map(|text| Pattern::parse(text).into_expression(Some(field), Position::Whole, false));
    Expression::any_value_of(Some(field), operands.collect())
}

/// Returns an expression that holds if `field` has a value.
fn require_field(field: &str) -> Expression {
    !Expression::from_predicate(
        Some(field),
        Predicate::Null {
            includes_objects: true,
        },
    )
}
